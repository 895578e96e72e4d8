//! Shots. A step only tells the backend of one, and the backend judges it by what the shooter saw.

use bytemuck::{Pod, Zeroable};

use crate::{Event, State};

/// A shot hits a puck whose middle is this close.
pub const PUCK_RADIUS: u64 = 1_000;
/// Along each axis.
const RANGE: u32 = 25_000;
const RELOAD_TICKS: u32 = 50;
/// Nobody is hit where it was more than a second ago.
const MOST_TICKS_AGO: i16 = 100;

/// The part of an input that fires, unless it is all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Shot {
    /// The point that is aimed at, in centimetres.
    pub at_cm: [i16; 2],
    /// The low bits of the world time at which the target was drawn.
    pub drawn: u16,
}

impl Shot {
    /// At a point in millimetres. `drawn` is the `tick` of the neighbour who is aimed at.
    pub fn at([x, _, z]: [f64; 3], drawn: f64) -> Shot {
        Shot { at_cm: [x, z].map(|mm| (mm / 10.0) as i16), drawn: drawn.round() as u64 as u16 }
    }
}

/// Fires, if the puck has reloaded and the point is in range.
pub(crate) fn step(state: &mut State, shot: Shot) {
    state.reload = state.reload.saturating_sub(1);
    let at = shot.at_cm.map(|cm| 10 * i32::from(cm));
    let is_in_range = (0..2).all(|axis| at[axis].abs_diff(state.position[axis]) <= RANGE);
    if shot != Shot::default() && state.reload == 0 && is_in_range {
        // A cheater can name any moment, so the shooter's own time sets the bounds.
        let claimed = (state.world.now().0 as u16).wrapping_sub(shot.drawn).cast_signed();
        let ticks_ago = claimed.clamp(0, MOST_TICKS_AGO) as u32;
        state.events.emit(Event { kind: Event::SHOT_FIRED, at, ticks_ago });
        state.reload = RELOAD_TICKS;
    }
}

#[test]
fn a_cheater_fires_no_faster_no_further_and_no_further_back() {
    let mut state = State::zeroed();
    (0..100).for_each(|_| step(&mut state, Shot { at_cm: [2_501, 0], drawn: 0 }));
    assert_eq!(state.events.count(), 0);

    let mut expected = state.events;
    (0..2).for_each(|_| {
        expected.emit(Event { kind: Event::SHOT_FIRED, at: [10, 0], ticks_ago: 100 })
    });
    (0..100).for_each(|_| step(&mut state, Shot { at_cm: [1, 0], drawn: 60_000 }));
    assert_eq!(bytemuck::bytes_of(&state.events), bytemuck::bytes_of(&expected));
}
