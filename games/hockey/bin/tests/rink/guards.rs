//! Three braced guards in a doorway, and a cheat who wants to get past them.

use hockey::rink::DOOR_REACH;
use hockey::{Input, State};

use crate::rig::{Rink, towards};

pub const GUARDS: usize = 3;
pub const CHEAT: usize = GUARDS;
/// Between two guards.
pub const GAP: i32 = DOOR_REACH / 2;

pub fn guarded(others: &[[i32; 2]]) -> Rink {
    let guards = [-DOOR_REACH, 0, DOOR_REACH].map(|z| [0, z]);
    Rink::new(&[&guards, others].concat())
}

/// Plays, and returns how far along `x` the cheat's saved position came.
pub fn deepest(rink: &mut Rink, ticks: u64, input: impl Fn(usize, &State) -> Input) -> i32 {
    let input = |id, state: &State| {
        if id < GUARDS { Input::holding(Input::BRACE) } else { input(id, state) }
    };
    let mut deepest = i32::MIN;
    rink.play(ticks, input, |rink| deepest = deepest.max(rink.position(CHEAT)[0]));
    println!("deepest: x = {deepest} mm");
    deepest
}

pub fn charge(state: &State) -> Input {
    towards(state, [state.position[0] + 2_000, GAP])
}
