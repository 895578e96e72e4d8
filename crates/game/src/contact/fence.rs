//! What stands for the bodies that an offer has no room for. Without it, a player whose friends had
//! filled its slots could run through anybody else.

use super::offer::{RECKONED_TICKS, ticks_between};
use super::plane::Flat;
use super::{Contact, MAX_CANDIDATES, OfferedBody};
use crate::WorldTime;
use crate::fixed::{ONE, sqrt};

/// [`ONE`] over the root of two.
const DIAGONAL: i64 = 11_585;
const DIRECTIONS: [Flat; 8] = [
    Flat(ONE, 0),
    Flat(DIAGONAL, DIAGONAL),
    Flat(0, ONE),
    Flat(-DIAGONAL, DIAGONAL),
    Flat(-ONE, 0),
    Flat(-DIAGONAL, -DIAGONAL),
    Flat(0, -ONE),
    Flat(DIAGONAL, -DIAGONAL),
];
/// However dense the crowd, its edge leaves a player this much room.
const LEAST_ROOM_MM: i64 = 100;

/// An octagon around the player's own position in an offer, which it may not leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// From the direction of `x`, turning towards `z`.
    pub sides: [FenceSide; 8],
    /// No side recedes beyond this, since the view server looked no further. The largest value is no limit.
    pub furthest_mm: u16,
}

/// How far one direction is clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FenceSide {
    /// At the time of the player's own body in the offer.
    pub clear_mm: u16,
    /// How much that grows in a tick.
    pub recedes_mm: u8,
}

impl FenceSide {
    /// With nobody beyond it.
    pub const OPEN: FenceSide = FenceSide { clear_mm: u16::MAX, recedes_mm: u8::MAX };
}

/// The index of the direction that is nearest to that of `offset`. No branch could predict it.
#[inline]
fn side_facing(Flat(x, z): Flat) -> usize {
    let diagonal = (x.abs() + z.abs()) * DIAGONAL;
    let in_quadrant =
        1 + usize::from(z.abs() * ONE > diagonal) - usize::from(x.abs() * ONE > diagonal);
    [[0, 1, 2], [4, 3, 2], [0, 7, 6], [4, 5, 6]][usize::from(x < 0) + 2 * usize::from(z < 0)]
        [in_quadrant]
}

impl Fence {
    /// It leaves no room at all.
    pub const SHUT: Fence = Fence { sides: [FenceSide::OPEN; 8], furthest_mm: 0 };

    /// Keeps the player from all `candidates` but those in the first slots, and from any that lie further off.
    pub(super) fn around(
        contact: &Contact,
        own: &OfferedBody,
        candidates: &[OfferedBody],
    ) -> Fence {
        let margin = i64::from(contact.core_mm) * 5 / 6;
        let millimetres = |it: i64| it.clamp(0, u16::MAX.into()) as u16;
        // For each side, the least distance and the least speed along its direction.
        let mut least = [(i64::MAX, i64::MAX); 8];
        let is_level = |it: &&OfferedBody| own.clearance_mm(contact, it) < margin;
        for other in candidates[contact.slots..].iter().filter(is_level) {
            let offset = Flat::between(own.position_mm, other.reckoned_mm(own.time));
            let side = side_facing(offset);
            let (direction, (distance, speed)) = (DIRECTIONS[side], least[side]);
            least[side] =
                (distance.min(offset.dot(direction)), speed.min(other.velocity().dot(direction)));
        }
        let sides = least.map(|(distance, speed)| FenceSide {
            clear_mm: millimetres(distance / ONE - margin),
            recedes_mm: (speed / ONE).clamp(0, u8::MAX.into()) as u8,
        });
        let mut fence = Fence { sides, furthest_mm: u16::MAX };
        if candidates.len() >= MAX_CANDIDATES {
            let squared = |it: &OfferedBody| {
                let along = |axis: usize| it.position_mm[axis].abs_diff(own.position_mm[axis]);
                (0..3).map(|axis| along(axis).min(1 << 20).pow(2)).sum()
            };
            // The octagon's corners must lie within that circle.
            let radius = sqrt(candidates.iter().map(squared).max().unwrap_or(0)) as i64 * 92 / 100;
            fence.furthest_mm = millimetres((radius - margin).max(LEAST_ROOM_MM));
        }
        fence
    }

    /// For each side that is not open, the way back from it and how far a player at `offset` from `own` is inside it.
    pub(super) fn limits(
        &self,
        own: &OfferedBody,
        (offset, time): (Flat, WorldTime),
    ) -> impl Iterator<Item = (Flat, i64)> {
        let age = ticks_between(own.time, time).clamp(0, RECKONED_TICKS);
        DIRECTIONS.into_iter().zip(self.sides).filter_map(move |(direction, side)| {
            let clear = i64::from(side.clear_mm) + i64::from(side.recedes_mm) * age;
            let clear = clear.min(self.furthest_mm.into());
            (clear < u16::MAX.into()).then(|| (-direction, clear - offset.dot(direction) / ONE))
        })
    }
}
