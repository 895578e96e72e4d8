//! What players are shown of each other, and who is hidden.

use bytemuck::{Pod, Zeroable};
use serde::Serialize;
use surefoot::{Appearance, Presence, SessionId};

use crate::units::{METRE, STEPS_PER_SECOND};
use crate::{Mode, State};

/// A player who has just spawned or been teleported is veiled for this long, so that nobody can
/// lie in wait for it.
const VEILED_STEPS: u32 = 3 * STEPS_PER_SECOND as u32;
/// A veiled player is seen only from this close.
const VEIL_MM: u64 = 5_000;
const VEILED: u64 = 1;
/// Each eight of these IDs are a party. A real game would keep its parties in the state's visibility.
const PARTY_IDS: std::ops::Range<u64> = 8_000_000_000..9_000_000_000;

/// Enough to animate a figure. Stamina, equipment and effects stay private.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Packed {
    yaw: u16,
    pitch: i8,
    mode: u8,
    velocity_half_m_s: [i8; 3],
    unused: u8,
}

/// An [`Appearance`] in metres and degrees, for drawing.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figure {
    /// East, up and south, in steps of a half.
    pub velocity_m_s: [f64; 3],
    /// The compass bearing of the aim.
    pub yaw_degrees: f64,
    /// The aim above the horizon.
    pub pitch_degrees: f64,
    /// How the player is moving.
    pub mode: Mode,
}

impl From<Appearance> for Figure {
    fn from(appearance: Appearance) -> Figure {
        let packed: Packed = bytemuck::cast(appearance);
        Figure {
            velocity_m_s: packed.velocity_half_m_s.map(|along| f64::from(along) / 2.0),
            yaw_degrees: f64::from(packed.yaw) * 360.0 / 65_536.0,
            pitch_degrees: f64::from(packed.pitch) * 90.0 / 127.0,
            mode: Mode::from_byte(packed.mode),
        }
    }
}

pub(crate) fn appearance(state: &State) -> Appearance {
    let velocity_half_m_s =
        state.velocity.map(|along| (i64::from(along) * 2 * STEPS_PER_SECOND / METRE) as i8);
    let &State { yaw, pitch, mode, .. } = state;
    bytemuck::cast(Packed { yaw, pitch, mode, velocity_half_m_s, unused: 0 })
}

pub(crate) fn visibility(state: &State) -> u64 {
    if state.since(state.stamps.arrived) < VEILED_STEPS { VEILED } else { 0 }
}

pub(crate) fn may_see(viewer: &Presence, other: &Presence) -> bool {
    other.visibility != VEILED || other.distance_squared(viewer.position_mm) <= VEIL_MM.pow(2)
}

#[inline]
pub(crate) fn are_in_one_party(one: SessionId, other: SessionId) -> bool {
    PARTY_IDS.contains(&one.0) && one.0 / 8 == other.0 / 8
}
