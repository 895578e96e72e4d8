//! Pushes and shoves. A step changes only its own skater, so each works out what the others do to it.

use bytemuck::{Pod, Zeroable};
use surefoot::fixed::ONE;
use surefoot::{Near, NearBody, OfferedBody, WorldTime};

use crate::{Input, State, TOP_SPEED, along, dot, length};

/// Bodies press on each other across a gap of up to this.
const PRESSES_WITHIN: i64 = 50;
/// The fastest that two who overlap are parted.
const PARTING_SPEED: i64 = 60;
/// From the shover's middle to its victim's.
const ARMS_LENGTH: i64 = 1_400;
const SHOVE_SPEED: i64 = 80;
const REEL_TICKS: u64 = 30;
/// A body tells of its shove for so long, which is several rounds of offers.
const SHOVE_LASTS_TICKS: u64 = 25;

/// A body's six bytes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Stance {
    heading: u8,
    thrust: u8,
    pub buttons: u8,
    /// How many more ticks its shove lasts.
    shove_left: u8,
    unused: [u8; 2],
}

impl State {
    /// The buttons that others see. A shove shows for as long as it acts, whatever is held.
    pub fn shown_buttons(&self) -> u8 {
        let shoves = Stance::of(self).shove_left > 0;
        self.buttons & !Input::SHOVE | if shoves { Input::SHOVE } else { 0 }
    }
}

impl Stance {
    pub fn of(state: &State) -> Stance {
        let State { heading, thrust, buttons, .. } = *state;
        let left = (state.shoved_at + SHOVE_LASTS_TICKS).0.saturating_sub(state.world.now().0);
        let shove_left = if state.shoved_at.0 == 0 { 0 } else { left.min(SHOVE_LASTS_TICKS) as u8 };
        Stance { heading, thrust, buttons, shove_left, unused: [0; 2] }
    }

    pub fn read(other: &OfferedBody) -> Stance {
        bytemuck::cast(other.body.data)
    }

    /// The velocity that the skater is trying for.
    pub fn wish(self) -> [i64; 2] {
        along(self.heading, TOP_SPEED * i64::from(self.thrust) / 255)
    }

    pub fn is_braced(self) -> bool {
        self.buttons & Input::BRACE != 0
    }
}

/// The velocity at which the bodies that touch this skater move it.
pub(crate) fn push_on(
    state: &State,
    close: &[NearBody],
    is_fellow: impl Fn(&NearBody) -> bool,
) -> [i64; 2] {
    let (mut push, is_braced) = ([0; 2], Stance::of(state).is_braced());
    let touching = close.iter().filter(|it| it.gap_mm() < PRESSES_WITHIN);
    for other in touching.filter(|_| !is_braced) {
        let (theirs, away) = (Stance::read(other.saved), other.away());
        let pressing = if is_fellow(other) { 0 } else { dot(theirs.wish(), away) / ONE };
        let speed = pressing.max(0) / 2 + (-other.gap_mm() / 6).clamp(0, PARTING_SPEED);
        // Two who are not braced give way by half each.
        let speed = if theirs.is_braced() { speed } else { speed / 2 };
        push = [0, 1].map(|axis| push[axis] + away[axis] * speed / ONE);
    }
    push
}

/// Knocks the skater back if somebody has shoved it. Both places are saved ones from the same offer, so
/// the shove is judged as of when it was made, and not as of when the victim hears of it.
pub(crate) fn take_shoves(state: &mut State, near: &Near) {
    let Some(own) = near.own().filter(|_| !Stance::of(state).is_braced()) else { return };
    for other in near.saved().iter().filter(|it| Stance::read(it).shove_left > 0) {
        let left = u64::from(Stance::read(other).shove_left).min(SHOVE_LASTS_TICKS);
        let made_at = WorldTime((other.time + left).0.saturating_sub(SHOVE_LASTS_TICKS));
        let away = [0, 2].map(|axis| {
            let apart = own.position_mm[axis].saturating_sub(other.position_mm[axis]);
            apart.clamp(-ARMS_LENGTH, ARMS_LENGTH)
        });
        if made_at > state.hit_by_shove_of && length(away) < ARMS_LENGTH {
            state.velocity = away.map(|it| (it * SHOVE_SPEED / length(away).max(1)) as i32);
            (state.hit_by_shove_of, state.reels_until) = (made_at, state.world.now() + REEL_TICKS);
        }
    }
}

#[test]
fn only_a_shove_that_is_made_shows() {
    use surefoot::{Game, SessionId};

    let game = crate::Hockey::new(1);
    let mut state = game.spawn(SessionId(1));
    let mut shows_after = |ticks, buttons| {
        (0..ticks).for_each(|_| game.step(&mut state, &Input::holding(buttons)));
        game.appearance(&state)[2] & Input::SHOVE != 0
    };
    assert!(!shows_after(200, 0));
    assert!(shows_after(1, Input::SHOVE) && shows_after(10, 0));
    assert!(!shows_after(40, 0));
    assert!(!shows_after(1, Input::SHOVE), "it is too soon after the last");
}
