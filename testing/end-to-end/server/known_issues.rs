//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use crate::going_back::restore_after_a_failover_without_the_store;

/// To the old leader, this is how it looks if its sole follower has crashed.
#[test]
#[should_panic(expected = "unseen-restore")]
fn a_restored_coordinator_shows_no_old_state_after_a_sole_follower_took_over_without_the_store() {
    restore_after_a_failover_without_the_store(1);
}
