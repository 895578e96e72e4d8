//! The story `facts`: the real keepers, against a store that goes back.

use surefoot_sim::run_facts;

#[track_caller]
fn check(bug: &str, seed: u64) {
    let outcome = run_facts(seed);
    assert!(outcome.breach.is_none(), "{bug}: {outcome}");
}

#[test]
fn a_seed_gives_the_same_run_again() {
    let [first, again] = [(); 2].map(|()| run_facts(0));
    assert!(first.facts_confirmed > 0 && first.fingerprint == again.fingerprint);
}

#[test]
#[should_panic(expected = "new-zone-outruns-witnesses")]
fn a_new_zone_hides_no_loss() {
    check("new-zone-outruns-witnesses", 2_326_340);
}

#[test]
#[should_panic(expected = "unconfirmed-change-stalls-facts")]
fn an_unconfirmed_change_stalls_nothing() {
    check("unconfirmed-change-stalls-facts", 1_775_964);
}

#[test]
#[should_panic(expected = "reader-makes-half-a-change")]
fn a_server_that_has_read_an_unconfirmed_change_makes_no_half_of_it() {
    check("reader-makes-half-a-change", 829_725);
}

#[test]
#[should_panic(expected = "writer-makes-half-a-change")]
fn nor_does_its_writer_if_the_store_goes_back_twice() {
    check("writer-makes-half-a-change", 808_495);
}

#[test]
#[should_panic(expected = "broke half a change")]
fn nor_does_a_later_copy() {
    check("later-copy-makes-half-a-change", 2_386_063);
}
