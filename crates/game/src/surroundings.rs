//! What a player knows of the world that all players share: its time, and the facts nearby.
//!
//! That knowledge is a field of the player's state. So a step still depends on nothing but the state
//! and the input, and whatever saves, sends, predicts or replays a state needs to know no more.

mod layout;

use std::fmt;
use std::ops::Add;

use bytemuck::{Pod, Zeroable};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

pub(crate) use self::layout::spawn_in_made_up_world;
pub use self::layout::{FactBytes, SlotHead, Stamp, SurroundingsLayout, WorldUpdate};
use crate::TICK;

/// The largest fact.
pub const MAX_FACT_BYTES: usize = 64;
/// The most facts that a player can know at once.
pub const MAX_FACT_SLOTS: usize = 32;

/// What a game is told if it breaks the terms of [`Surroundings`].
pub(crate) const MISUSED: &str = "each step must advance the time of the state's surroundings by one \
    tick, and no step or command may change anything else in them";

/// The clock that all players share: Unix time, in ticks of 10 ms.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Pod,
    Zeroable,
    Serialize,
    Deserialize,
)]
#[repr(transparent)]
pub struct WorldTime(pub u64);

/// The world's time, and up to `N` facts of the type `F`. Make it a field of the state, name that in
/// [`Game::surroundings`](crate::Game::surroundings), and have each step call [`Surroundings::advance`].
///
/// It begins as zeros. The servers keep it up to date, and the game may not change it in any other way.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Surroundings<F = (), const N: usize = 0> {
    clock: Clock,
    slots: [Slot<F>; N],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Clock {
    now: WorldTime,
    set_at: Stamp,
    /// How many [`WorldUpdate`]s the state has had. It wraps.
    updates: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Slot<F> {
    head: SlotHead,
    fact: F,
}

/// A box of the world, in millimetres, with `y` up. Its faces belong to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// Its least corner.
    pub min_mm: [i64; 3],
    /// Its greatest.
    pub max_mm: [i64; 3],
}

impl<F: Pod, const N: usize> Surroundings<F, N> {
    /// Moves the time on by one tick, and returns it. Every step must call this exactly once.
    #[inline]
    pub fn advance(&mut self) -> WorldTime {
        self.clock.now = self.now() + 1;
        self.now()
    }

    /// The world's time in this state.
    #[inline]
    pub fn now(&self) -> WorldTime {
        self.clock.now
    }

    /// The facts whose regions hold the player, and perhaps some that it has just left. Each player has
    /// them in an order of its own.
    #[inline]
    pub fn facts(&self) -> impl Iterator<Item = F> {
        (0..N).filter(|at| self.slots[*at].head.is_known()).map(|at| self.slots[at].fact)
    }
}

impl<F: Pod + Serialize, const N: usize> Serialize for Surroundings<F, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Surroundings", 2)?;
        fields.serialize_field("now", &self.now())?;
        fields.serialize_field("facts", &Vec::from_iter(self.facts()))?;
        fields.end()
    }
}

impl<F: Pod + fmt::Debug, const N: usize> fmt::Debug for Surroundings<F, N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let facts = Vec::from_iter(self.facts());
        f.debug_struct("Surroundings").field("now", &self.now()).field("facts", &facts).finish()
    }
}

impl WorldTime {
    /// The tick in which this date falls.
    #[inline]
    pub fn from_unix_ms(unix_ms: u64) -> WorldTime {
        WorldTime(unix_ms / TICK.as_millis() as u64)
    }

    /// The moment nearest to this one that has these low 32 bits, as a view gives them.
    pub fn expand(self, low_bits: f64) -> f64 {
        let period = f64::from(u32::MAX) + 1.0;
        low_bits + ((self.0 as f64 - low_bits) / period).round() * period
    }
}

impl Add<u64> for WorldTime {
    type Output = WorldTime;

    #[inline]
    fn add(self, ticks: u64) -> WorldTime {
        WorldTime(self.0.wrapping_add(ticks))
    }
}

impl Region {
    /// The whole world.
    pub const EVERYWHERE: Region = Region { min_mm: [i64::MIN; 3], max_mm: [i64::MAX; 3] };

    /// All that lies within `reach_mm` of a point, along each axis.
    #[inline]
    pub fn around(point_mm: [i64; 3], reach_mm: i64) -> Region {
        Region { min_mm: point_mm, max_mm: point_mm }.grown(reach_mm)
    }

    /// The region with each face moved outwards.
    #[inline]
    pub fn grown(&self, mm: i64) -> Region {
        Region {
            min_mm: self.min_mm.map(|along| along.saturating_sub(mm)),
            max_mm: self.max_mm.map(|along| along.saturating_add(mm)),
        }
    }

    /// Whether the point is in it.
    #[inline]
    pub fn holds(&self, point_mm: [i64; 3]) -> bool {
        self.meets(&Region { min_mm: point_mm, max_mm: point_mm })
    }

    /// Whether the two have a point in common.
    #[inline]
    pub fn meets(&self, other: &Region) -> bool {
        let overlap = |axis: usize| {
            self.min_mm[axis] <= other.max_mm[axis] && other.min_mm[axis] <= self.max_mm[axis]
        };
        (0..3).all(overlap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_bits_expand_across_their_wrap() {
        let wrap = 42 << 32;
        assert_eq!(WorldTime(wrap + 5).expand(f64::from(u32::MAX) - 0.5), wrap as f64 - 1.5);
        assert_eq!(WorldTime(wrap + 5).expand(-1.5), wrap as f64 - 1.5);
        assert_eq!(WorldTime(wrap - 5).expand(2.25), wrap as f64 + 2.25);
    }
}
