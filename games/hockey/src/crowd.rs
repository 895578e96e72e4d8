//! Giving way. Skaters who all press towards one doorway would wedge themselves into an arch across it, for good.
//!
//! So of two who go the same way, the one behind leaves room, and backs off if it must. Each works out who that is
//! from the same sum, so they agree, and whoever is furthest on can always move.

use surefoot::fixed::ONE;
use surefoot::{Near, NearBody};

use crate::contact::Stance;
use crate::{State, at_most, dot, length};

/// Skaters mind each other across a gap of up to this.
pub(crate) const MINDS_WITHIN: i64 = 1_500;
/// The gap that the one behind leaves.
const ROOM: i64 = 90;
/// Any closer, it only backs off.
const TOUCHES_WITHIN: i64 = 20;
/// It means to close the rest in so many ticks, which is longer than its news of the other takes.
const CLOSES_IN_TICKS: i64 = 20;
/// Shoulder to shoulder, nobody goes faster. Two who swerve at speed overlap before they hear of it.
const SPEED_IN_A_CROWD: i64 = 40;

/// Tells whether another skater goes the same way as this one. Those make room for each other, and do not push.
pub(crate) fn fellows(state: &State, near: &Near) -> impl Fn(&NearBody) -> bool + use<> {
    let own = Stance::of(state).wish();
    // Against a guard, everybody presses on.
    let is_held = near.saved().iter().any(|it| Stance::read(it).is_braced());
    move |other| {
        let theirs = Stance::read(other.saved).wish();
        // Their ways differ by less than a third of a turn, and neither stands still.
        !is_held && 2 * dot(own, theirs) > -length(own) * length(theirs)
    }
}

/// The velocity that the skater tries for, once it has made room for its fellows.
pub(crate) fn wish_among(
    state: &State,
    close: &[NearBody],
    is_fellow: impl Fn(&NearBody) -> bool,
) -> [i64; 2] {
    let own = Stance::of(state).wish();
    let (mut wish, mut back) = (own, None);
    for other in close.iter().filter(|it| is_fellow(it)) {
        let (theirs, away, gap) = (Stance::read(other.saved).wish(), other.away(), other.gap_mm());
        wish = at_most(wish, SPEED_IN_A_CROWD + gap.max(0) / CLOSES_IN_TICKS);
        if dot([own[0] + theirs[0], own[1] + theirs[1]], away) >= 0 {
            continue;
        }
        let most = (gap - ROOM) / CLOSES_IN_TICKS;
        let too_fast = (-dot(wish, away) / ONE - most).max(0);
        wish = [0, 1].map(|axis| wish[axis] + away[axis] * too_fast / ONE);
        if gap < TOUCHES_WITHIN {
            let sum: [i64; 2] = back.unwrap_or_default();
            back = Some([0, 1].map(|axis| sum[axis] - away[axis] * most / ONE));
        }
    }
    // One that slid along the other would wedge itself in again.
    back.unwrap_or(wish)
}
