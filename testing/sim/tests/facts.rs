//! The story `facts`: the real keepers, against a store that goes back.

use surefoot_sim::{KnownIssue, run_facts, run_facts_with, sweep};

#[test]
fn no_change_of_facts_is_half_made_or_lost_in_silence_and_changes_go_on() {
    let summary = sweep(0..1_000, 1, run_facts);
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
    assert!(summary.facts_confirmed > 50_000);
}

#[test]
fn a_seed_gives_the_same_run_again() {
    let [first, again] = [(); 2].map(|()| run_facts(0));
    assert!(first.facts_confirmed > 0 && first.fingerprint == again.fingerprint);
}

/// In how many of 20 runs a read lacks a confirmed change.
fn old_reads(known: KnownIssue) -> usize {
    let breaches = (0..20).filter_map(|seed| run_facts_with(seed, Some(known)).breach);
    breaches.filter(|it| it.promise == "an old read").count()
}

/// About two thirds of the seeds show it.
#[test]
#[should_panic(expected = "two-stores-old-facts")]
fn a_server_on_another_copy_of_the_store_gives_no_old_facts() {
    assert_eq!(old_reads(KnownIssue::TwoStores), 0, "two-stores-old-facts");
}

#[test]
fn servers_that_have_lost_their_disks_give_no_facts_of_an_old_store() {
    let known = Some(KnownIssue::OldStore { old_disks: false });
    let summary = sweep(0..20, 1, |seed| run_facts_with(seed, known));
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
}

#[test]
#[should_panic(expected = "facts-go-back")]
fn servers_on_old_disks_give_no_facts_of_an_old_store() {
    assert_eq!(old_reads(KnownIssue::OldStore { old_disks: true }), 0, "facts-go-back");
}
