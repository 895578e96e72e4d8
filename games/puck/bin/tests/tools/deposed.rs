//! Servers that are cut off together with PostgreSQL's primary.

use serde_json::json;
use surefoot::server::Secrets;
use surefoot::server::api::FactRequest;

use crate::site::{Site, door, doors};
use crate::studio::wait_until;

/// Runs `before` once the servers have lost the coordinator, and `after` once the standby is promoted.
fn around_a_promotion(before: fn(&Site), after: fn(&Site)) {
    let site = Site::postgres();
    let standby = site.database.as_ref().unwrap().add_standby();
    site.put(&doors([("door", 0, 1)]));
    std::fs::rename(site.studio.path("coordinator"), site.studio.path("cut off")).unwrap();
    let is_cut_off = || site.admin().status().is_ok_and(|it| it.coordinator_trouble.is_some());
    wait_until("the coordinator is away", is_cut_off);
    before(&site);
    standby.sql("select pg_promote()");
    after(&site);
}

#[test]
fn without_the_coordinator_facts_are_served_only_from_a_primary_that_commits() {
    around_a_promotion(
        |site| assert_eq!(site.doors(), doors([("door", 0, 1)])),
        |site| assert_eq!(site.listed(), None),
    );
}

/// The status of a change that has no key, and names a revision that these servers do not have.
fn put_by_another_revision(site: &Site) -> u16 {
    let address = site.admin().status().unwrap().servers[0].member.admin;
    let secrets = Secrets::load(Some(&site.studio.path("secrets.toml"))).unwrap();
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let put = FactRequest { if_revision: Some(u64::MAX >> 12), ..door((0, 2)).unwrap() };
    let request = http.put(format!("http://{address}/v1/facts/door")).json(&json!(put));
    request.bearer_auth(secrets.admin[0].reveal()).send().unwrap().status().as_u16()
}

#[test]
fn without_the_coordinator_no_change_is_refused_by_the_facts_of_a_deposed_primary() {
    around_a_promotion(
        |site| wait_until("it is refused", || put_by_another_revision(site) == 412),
        |site| assert_eq!(put_by_another_revision(site), 503),
    );
}
