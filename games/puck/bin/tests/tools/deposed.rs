//! Servers that are cut off together with PostgreSQL's primary.

use crate::site::{Site, doors};
use crate::studio::wait_until;

#[test]
fn without_the_coordinator_facts_are_served_only_from_a_primary_that_commits() {
    let site = Site::postgres();
    let standby = site.database.as_ref().unwrap().add_standby();
    site.put(&doors([("door", 0, 1)]));
    std::fs::rename(site.studio.path("coordinator"), site.studio.path("cut off")).unwrap();
    let is_cut_off = || site.admin().status().is_ok_and(|it| it.coordinator_trouble.is_some());
    wait_until("the coordinator is away", is_cut_off);
    assert_eq!(site.doors(), doors([("door", 0, 1)]));
    standby.sql("select pg_promote()");
    assert_eq!(site.listed(), None);
}
