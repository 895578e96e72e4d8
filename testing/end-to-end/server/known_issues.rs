//! Bugs that are still open and that need real processes, by their names in the README. Each test
//! asserts the right behaviour, and is expected to fail with its own message. Once it passes, move
//! it to its subject's file.

use std::io::Write;
use std::panic::{catch_unwind, resume_unwind};
use std::process::Stdio;
use std::time::Duration;

use surefoot_game::SessionId;
use surefoot_server::api::TokenRequest;

use crate::brittle::*;
use crate::crowd::Crowd;
use crate::rig::Rig;
use crate::views::{Running, view_of};
use crate::wait_until;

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

fn brittle(servers: u16) -> Rig {
    let mut rig = Rig::new(servers);
    rig.program = env!("CARGO_BIN_EXE_surefoot-brittle");
    rig.configs.iter_mut().for_each(|config| config.workers = 1);
    rig.start_all();
    rig
}

/// Starts each server that has ended again, with its disk, and returns how many there were.
fn supervise(rig: &mut Rig) -> usize {
    rig.ended().into_iter().map(|server| rig.start(server)).count()
}

#[test]
fn a_player_whose_step_is_slow_pauses_nobody_else() {
    fails_in_most_runs("slow-step", || {
        let mut rig = brittle(4);
        let mut crowd = Crowd::playing(&rig.admin(0), 0..40);
        crowd.members[0].input = SLEEPS_15_MS;
        let pause = crowd.play(30, |_| _ = supervise(&mut rig));
        assert!(pause <= LIMIT, "slow-step: others paused for {pause:?}");
    });
}

#[test]
fn a_crash_pauses_a_game_with_a_costly_step_no_longer_than_any_other() {
    fails_in_most_runs("costly-step", || {
        let mut rig = brittle(3);
        let mut crowd = Crowd::playing(&rig.admin(0), 0..9);
        crowd.members.iter_mut().for_each(|it| it.input = WORKS_1_MS);
        let before = crowd.play(6, |_| {});
        let victim = rig.owner(SessionId(1));
        rig.kill(victim);
        let pause = crowd.play(10, |_| {});
        assert!(pause <= LIMIT || before > LIMIT, "costly-step: a pause of {pause:?}");
    });
}

#[test]
#[should_panic(expected = "silent-exit")]
fn a_step_that_ends_the_process_without_a_signal_costs_one_server() {
    let mut rig = brittle(4);
    let (mut crowd, mut ends) = (Crowd::playing(&rig.admin(0), 0..1), 0);
    crowd.members[0].input = ENDS_SILENTLY;
    crowd.play(20, |_| {
        ends += supervise(&mut rig);
        assert!(ends <= 1, "silent-exit: one player has ended {ends} servers");
    });
}

#[test]
#[should_panic(expected = "json-view")]
fn reading_a_player_whose_json_crashes_costs_one_server() {
    let mut rig = brittle(4);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..1);
    crowd.members[0].input = CRASHES_JSON;
    wait_until("the trap is saved", || {
        crowd.play(1, |_| {});
        crowd.members[0].player.client().confirmed().is_some_and(|it| it.1.0 == CRASHES_JSON)
    });
    let admins = [0, 1].map(|server| rig.admin(server));
    let mut ends = 0;
    for admin in admins {
        // A backend tries the next server.
        let read = std::thread::spawn(move || admin.player(SessionId(0)).is_ok());
        while !read.is_finished() {
            crowd.play(1, |_| {});
        }
        crowd.play(1, |_| {});
        ends += supervise(&mut rig);
    }
    assert!(ends <= 1, "json-view: reading one player has ended {ends} servers");
}

#[test]
#[should_panic(expected = "may-see")]
fn a_player_on_whom_may_see_crashes_costs_one_view_server() {
    let rig = brittle(3);
    let start = |number| {
        let mut command = view_of(rig.program, &rig, number, &rig.secrets.views[0]);
        Running(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let mut views = [0, 1, 2].map(start);
    let request = TokenRequest { session: SessionId(0), valid_s: None, relayed: false };
    wait_until("tokens name all", || rig.admin(0).token(&request).unwrap().views.len() == 3);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..2);
    crowd.members[0].input = CRASHES_MAY_SEE;
    for _ in 0..30 {
        crowd.play(1, |_| {});
        let ends = views.iter_mut().flat_map(|it| it.0.try_wait().unwrap()).count();
        assert!(ends <= 1, "may-see: one player has ended {ends} view servers");
    }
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
