//! A store that has every player's write, but lacks a confirmed change of facts.

use crate::site::{Site, doors};
use crate::studio::wait_until;

on_both_stores!(
    the_status_and_the_preview_tell_of_lost_facts_and_only_a_flag_gives_them_up,
    a_restore_gives_up_no_lost_fact,
    disks_tell_of_lost_facts_before_and_after_an_adoption,
    disks_take_a_store_with_every_fact_for_the_latest,
);

const SAVE_DISKS: &str = "save-disks old-0 old-1 old-2 old-3";
const ADOPT: &str = "adopt-store --yes --absent-are-stopped";

/// Leaves the servers stopped.
fn lose_the_castle(site: &mut Site) {
    site.put(&doors([("gate", 1, 1)]));
    site.cli("backup saved", 0);
    site.copy_store();
    site.put(&doors([("castle", 2, 1)]));
    site.stop_and_take_store_back();
}

fn the_status_and_the_preview_tell_of_lost_facts_and_only_a_flag_gives_them_up(mut site: Site) {
    lose_the_castle(&mut site);
    site.serve();
    let in_doubt = || site.admin().metrics().unwrap().sum("surefoot_facts_in_doubt", &[]);
    let status = site.cli("status", 5);
    assert!(status.contains("facts are in doubt") && !status.contains("is ready"), "{status}");
    for (words, code) in
        [("accept-store-loss", 1), ("accept-store-loss --facts", 1), ("accept-store-loss --yes", 0)]
    {
        let said = site.cli(words, code);
        assert!(
            said.contains("has lost changes of the world's facts") && !said.contains("every write"),
            "{said}"
        );
    }
    assert!(site.listed().is_none() && in_doubt() == 1.0);

    site.cli("accept-store-loss --facts --yes", 0);
    assert_eq!(site.doors(), doors([("gate", 1, 1)]));
    wait_until("the metric says so", || in_doubt() == 0.0);
    site.cli("status", 0);
    assert!(site.cli("accept-store-loss", 0).contains("has every write"));
}

fn a_restore_gives_up_no_lost_fact(mut site: Site) {
    lose_the_castle(&mut site);
    site.serve();
    let era = site.era();
    assert!(
        site.cli("restore saved", 1).contains("nothing was done: cannot read the cluster's facts")
    );
    assert!(site.listed().is_none() && site.era() == era);
}

fn disks_tell_of_lost_facts_before_and_after_an_adoption(mut site: Site) {
    lose_the_castle(&mut site);
    site.lose_coordinator();
    for _ in 0..2 {
        let said = site.configured(SAVE_DISKS, 1);
        assert!(said.contains("an old copy, and the world's facts would go back"), "{said}");
        site.configured(ADOPT, 0);
    }
    site.configured(&format!("{SAVE_DISKS} --accept-store-loss"), 0);
}

fn disks_take_a_store_with_every_fact_for_the_latest(mut site: Site) {
    site.put(&doors([("gate", 1, 1)]));
    site.stop();
    site.lose_coordinator();
    assert!(site.configured(SAVE_DISKS, 1).contains("has every write"));
    site.configured(ADOPT, 0);
    site.configured(SAVE_DISKS, 0);
}
