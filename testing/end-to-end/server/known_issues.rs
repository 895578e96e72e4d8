//! Bugs that are still open and that need real processes, by their names in the README. Each test
//! asserts the right behaviour, and is expected to fail with its own message. Once it passes, move
//! it to its subject's file.

use std::io::Write;
use std::panic::{catch_unwind, resume_unwind};
use std::time::Duration;

use crate::brittle_game::brittle;
use crate::crowd::Crowd;

const LIMIT: Duration = Duration::from_secs(2);

/// `#[should_panic]` for a bug that depends on timing. A run in which it does not show says so.
fn fails_in_most_runs(bug: &str, test: fn()) {
    let outcome = match catch_unwind(test) {
        Ok(()) => "did not show. If it never does, it is mended",
        Err(panic) if panic.downcast_ref::<String>().is_some_and(|it| it.contains(bug)) => return,
        Err(panic) => resume_unwind(panic),
    };
    // Unlike `eprintln!`, this is not hidden when the test passes.
    std::io::stderr().write_all(format!("\nknown issue {bug} {outcome}\n").as_bytes()).unwrap();
}

#[test]
fn two_servers_of_six_that_lose_their_players_both_hand_over() {
    fails_in_most_runs("two-lose-players", || {
        let rig = brittle(6);
        let mut crowd = Crowd::playing(&rig.admin(0), 0..100);
        let before = crowd.play(2, |_| {});
        crowd.unreachable = [0, 3].map(|server| rig.configs[server].players.bind.ip()).into();
        let pause = crowd.play(6, |_| {});
        assert!(pause <= LIMIT || before > LIMIT, "two-lose-players: a pause of {pause:?}");
    });
}
