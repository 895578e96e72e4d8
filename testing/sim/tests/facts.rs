//! The story `facts`: the real keepers, against a store that goes back.

use surefoot_sim::{run_facts, sweep};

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
