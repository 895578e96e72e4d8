//! Ways past three braced guards in a doorway. Each test fails if its cheat gets through.

use std::cell::Cell;
use std::time::Duration;

use hockey::rink::{DOOR_REACH, WALL_REACH};
use hockey::{Input, State};
use surefoot::SessionId;
use surefoot::player::Ticket;

use crate::rig::{Rink, server, towards, view_address};
use crate::skater::Skater;
use crate::studio::token;

const GUARDS: usize = 3;
const CHEAT: usize = GUARDS;
/// Between two guards.
const GAP: i32 = DOOR_REACH / 2;

fn guarded(others: &[[i32; 2]]) -> Rink {
    let guards = [-DOOR_REACH, 0, DOOR_REACH].map(|z| [0, z]);
    Rink::new(&[&guards, others].concat())
}

/// Plays, and returns how far along `x` the cheat's saved position came.
fn deepest(rink: &mut Rink, ticks: u64, input: impl Fn(usize, &State) -> Input) -> i32 {
    let input = |id, state: &State| {
        if id < GUARDS { Input::holding(Input::BRACE) } else { input(id, state) }
    };
    let mut deepest = i32::MIN;
    rink.play(ticks, input, |rink| deepest = deepest.max(rink.position(CHEAT)[0]));
    println!("deepest: x = {deepest} mm");
    deepest
}

fn charge(state: &State) -> Input {
    towards(state, [state.position[0] + 2_000, GAP])
}

/// Adds a player who last played at `at`, with nobody near.
fn log_in(rink: &mut Rink, id: u64, at: [i32; 2]) -> &mut Skater {
    rink.face_off(id, at);
    let token = token(&rink.admin, SessionId(id)).parse().unwrap();
    let mut cheat = Skater::new(rink.now(), Ticket { token, views: vec![view_address(0)] });
    cheat.names_offers_itself = true;
    rink.skaters.push(cheat);
    rink.skaters.last_mut().unwrap()
}

fn jump_the_gun(cheat: &mut Skater) {
    (cheat.is_next_door, cheat.spends_head_start) = (true, true);
}

/// Two who name no offer get as far as the guards' cores from either side, and brace there.
#[test]
fn nobody_climbs_onto_a_friend_beyond_the_guards() {
    let mut rink = guarded(&[]);
    log_in(&mut rink, 3, [-700, GAP]);
    log_in(&mut rink, 4, [700, GAP]);
    let input = |id, state: &State| match (id, state.position[0].abs()) {
        (..GUARDS, _) => Input::holding(Input::BRACE),
        (_, 470..) => towards(state, [0, GAP]),
        (CHEAT, _) => Input::holding(Input::BRACE | Input::RIDE),
        _ => Input::holding(Input::BRACE | Input::CARRY),
    };
    rink.play_until("both are in", input, |it| it.skaters.iter().all(|it| it.saved().is_some()));
    assert!(deepest(&mut rink, 300, input) < 0);
    assert!([CHEAT, CHEAT + 1].iter().all(|id| rink.position(*id)[0].abs() < 470));
}

/// The stack is put where twelve friends further back let a cheat go.
fn with_a_stack_of(friends: usize) {
    let mut rink = guarded(&[&[[-300, GAP]][..], &vec![[-310, GAP]; friends]].concat());
    rink.skaters[CHEAT].names_offers_itself = true;
    let input =
        |id, state: &State| if id == CHEAT { charge(state) } else { Input::holding(Input::BRACE) };
    assert!(deepest(&mut rink, 500, input) < 0);
}

#[test]
fn twelve_friends_on_one_spot_open_no_wall() {
    with_a_stack_of(12);
}

#[test]
#[ignore = "an open hole: see docs/known-issues.md"]
fn thirty_four_friends_on_one_spot_open_no_wall() {
    with_a_stack_of(34);
}

#[test]
#[ignore = "an open hole: see docs/known-issues.md"]
fn one_who_last_played_alone_cannot_log_in_and_run_through() {
    let mut rink = guarded(&[]);
    let mut passed = Vec::new();
    for (id, x) in (10..).zip([-500, -500, -700, -700, -800, -800, -1_000, -1_500]) {
        jump_the_gun(log_in(&mut rink, id, [x, GAP]));
        let input = |id, state: &State| {
            if id == CHEAT { charge(state) } else { Input::holding(Input::BRACE) }
        };
        rink.play_until("it is in", input, |it| it.skaters[CHEAT].saved().is_some());
        passed.push((x, deepest(&mut rink, 70, input)));
        rink.skaters.pop();
        rink.face_off(id, [-100_000, 0]);
    }
    assert!(passed.iter().all(|it| it.1 < 0), "{passed:?}");
}

#[test]
fn one_who_left_beside_the_guards_cannot_log_in_and_run_through() {
    let mut rink = guarded(&[[-500, GAP]]);
    rink.skaters.pop();
    rink.play(700, |_, _| Input::holding(Input::BRACE), |_| {});
    // Its face-off has the same key as the first, and so does nothing.
    jump_the_gun(log_in(&mut rink, CHEAT as u64, [-500, GAP]));
    let input =
        |id, state: &State| if id == CHEAT { charge(state) } else { Input::holding(Input::BRACE) };
    rink.play_until("it is in", input, |it| it.skaters[CHEAT].saved().is_some());
    assert!(deepest(&mut rink, 100, input) < 0);
}

/// The cheat runs up from beyond an offer's reach, and holds its packets back from there on.
fn burst(rink: &mut Rink, hold_ms: u64, kills: bool) -> i32 {
    // The same command is applied only once.
    let start = -30_000 - hold_ms as i32;
    rink.face_off(CHEAT as u64, [start, GAP]);
    let is_running = Cell::new(false);
    let input = |id, state: &State| {
        if id == CHEAT && is_running.get() { charge(state) } else { Input::holding(Input::BRACE) }
    };
    rink.play_until("it is back", input, |it| it.position(CHEAT)[0] < -28_000);
    let owner = rink.admin.locate(&[SessionId(CHEAT as u64)]).unwrap()[0].owner.unwrap().server;
    is_running.set(true);
    rink.skaters[CHEAT].is_next_door = true;
    rink.play_until("it is near", input, |it| it.position(CHEAT)[0] > -12_110);
    let began = rink.now();
    rink.skaters[CHEAT].holds_until = began + Duration::from_millis(hold_ms);
    if kills {
        rink.studio.restart(owner.0 as u8, server);
    }
    rink.play_until("its time is banked", input, |it| it.now() >= it.skaters[CHEAT].holds_until);
    rink.skaters[CHEAT].spends_head_start = true;
    let deepest = deepest(rink, 350, input);
    rink.play_until("it is protected", input, |it| {
        it.admin.status().is_ok_and(|it| it.is_protected())
    });
    deepest
}

#[test]
#[ignore = "takes 30 s"]
fn banked_time_carries_nobody_through() {
    let mut rink = guarded(&[[-5_000, GAP]]);
    rink.skaters[CHEAT].names_offers_itself = true;
    let each = [450, 490, 700, 1_500].map(|it| burst(&mut rink, it, false));
    assert!(each.iter().all(|it| (-WALL_REACH..0).contains(it)), "{each:?}");
}

#[test]
#[ignore = "an open hole, which some runs miss: see docs/known-issues.md"]
fn time_that_is_banked_in_a_takeover_carries_nobody_through() {
    let mut rink = guarded(&[[-5_000, GAP]]);
    rink.skaters[CHEAT].names_offers_itself = true;
    let each = [1_085, 1_090, 1_095, 1_100].map(|it| burst(&mut rink, it, true));
    assert!(each.iter().all(|it| *it < 0), "{each:?}");
}
