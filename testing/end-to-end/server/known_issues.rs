//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use surefoot_node::status::StoreHealth;

use crate::going_back::restore_after_a_failover_without_the_store;
use crate::rig::Rig;
use crate::store::{
    copy_dir, run_with_config, swap_store, wait_for_health, with_an_old_copy, write_in_clone,
};

/// To the old leader, this is how it looks if its sole follower has crashed.
#[test]
#[should_panic(expected = "unseen-restore")]
fn a_restored_coordinator_shows_no_old_state_after_a_sole_follower_took_over_without_the_store() {
    restore_after_a_failover_without_the_store(1);
}

#[test]
#[should_panic(expected = "merged-clone")]
fn a_shard_that_is_behind_takes_no_copy_from_a_clone() {
    let mut rig = Rig::started(3);
    let (sessions, _) = with_an_old_copy(&mut rig);
    swap_store(&mut rig, |rig| copy_dir(rig, "old", "store"));
    wait_for_health(&rig, StoreHealth::Behind);
    rig.with_other_store("old", |url| {
        write_in_clone(&rig, url, sessions[0], 0);
        _ = run_with_config(&rig, 0, "merge-store", &["--from", url, "--yes"]);
    });
    let behind = rig.admin(0).preview_store_loss().unwrap().behind;
    assert!(!behind.is_empty(), "merged-clone: a copy that lacks the lost write is believed");
}
