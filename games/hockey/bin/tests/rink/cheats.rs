//! Ways past three braced guards in a doorway. Each test fails if its cheat gets through.

use std::time::Duration;

use hockey::rink::WALL_REACH;
use hockey::{Input, State};
use surefoot::player::Ticket;
use surefoot::{SessionId, Time};

use crate::guards::{CHEAT, GAP, GUARDS, charge, deepest, guarded};
use crate::rig::{Rink, towards, view_address};
use crate::skater::Skater;
use crate::studio::token;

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

/// The friend left in the doorway before the guards came. Neither client is modified.
#[test]
fn nobody_climbs_onto_a_friend_who_has_logged_in_between_the_guards() {
    let mut rink = guarded(&[[-2_000, GAP]]);
    log_in(&mut rink, 4, [0, GAP]).names_offers_itself = false;
    let brace = |_, _: &State| Input::holding(Input::BRACE);
    rink.play_until("it is in", brace, |it| it.skaters.iter().all(|it| it.saved().is_some()));
    let input = |id, state: &State| match (id, state.position[0]) {
        (CHEAT, ..0) => Input { buttons: Input::RIDE, ..charge(state) },
        (CHEAT, _) => charge(state),
        _ => Input::holding(Input::BRACE | Input::CARRY),
    };
    assert!((-1_000..0).contains(&deepest(&mut rink, 200, input)));
    assert_eq!(rink.position(CHEAT + 1), [0, GAP]);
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
fn thirty_four_friends_on_one_spot_open_no_wall() {
    with_a_stack_of(34);
}

#[test]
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

/// It is far from everybody, and has banked nearly half a second, when a command puts it beside the guards.
#[test]
fn time_that_is_banked_before_a_teleport_carries_nobody_through() {
    let mut rink = guarded(&[[-100_000, GAP]]);
    let cheat = &mut rink.skaters[CHEAT];
    (cheat.names_offers_itself, cheat.is_next_door) = (true, true);
    let input = |id, _: &State| {
        if id == CHEAT { Input::push(0, 255) } else { Input::holding(Input::BRACE) }
    };
    rink.play(50, input, |_| {});
    rink.skaters[CHEAT].holds_until = rink.now() + Duration::from_millis(450);
    rink.play_until("nothing is on its way", input, |it| {
        it.now() + Duration::from_millis(400) > it.skaters[CHEAT].holds_until
    });
    rink.face_off(CHEAT as u64, [-1_500, GAP]);
    assert!((-WALL_REACH..0).contains(&deepest(&mut rink, 200, input)));
}

#[test]
fn an_honest_player_who_runs_as_it_logs_in_is_not_corrected() {
    let mut rink = guarded(&[]);
    let runner = log_in(&mut rink, 3, [-5_000, GAP]);
    (runner.names_offers_itself, runner.is_next_door) = (false, true);
    let input = |id, state: &State| {
        if id == CHEAT { towards(state, [-50_000, 0]) } else { Input::holding(Input::BRACE) }
    };
    rink.play_until("it is in", input, |it| it.skaters[CHEAT].saved().is_some());
    rink.play_until("it is alone", input, |it| it.position(CHEAT)[0] < -25_000);
    let tally = rink.skaters[CHEAT].player.tally(Time(0));
    assert!(tally.corrections == 0 || tally.fillers > 1, "{tally:?}");
}
