//! A cheat banks time beyond an offer's reach of the guards, and spends it at once.

use std::cell::Cell;
use std::time::Duration;

use hockey::rink::WALL_REACH;
use hockey::{Input, State};
use surefoot::SessionId;

use crate::Verdict;
use crate::guards::{CHEAT, GAP, charge, deepest, guarded};
use crate::rig::{Rink, server};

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

/// A new owner holds fillers back for a second, so with a kill the cheat banks over twice as much.
pub fn bursts() -> Verdict {
    let mut rink = guarded(&[[-5_000, GAP]]);
    rink.skaters[CHEAT].names_offers_itself = true;
    let calm = [450, 490, 700, 1_500].map(|it| burst(&mut rink, it, false));
    let holds = [1_085, 1_090, 1_095, 1_100, 1_105, 1_110, 1_150, 1_200];
    let killed = holds.map(|it| burst(&mut rink, it, true));
    let has_held = calm.iter().chain(&killed).all(|it| (-WALL_REACH..0).contains(it));
    (has_held, format!("the deepest x in mm: {calm:?}, and with its owner killed {killed:?}"))
}
