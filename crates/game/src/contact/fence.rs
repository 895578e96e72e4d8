//! The ground that an offer vouches for. Within it, every body is in one of the offer's slots.
//!
//! **A step moves a solid player only within the fence of its latest offer.** That one rule stops a player
//! whose friends fill its slots, who spends banked time at once, or who has just logged in or been teleported.

use super::offer::{RECKONED_TICKS, ticks_between};
use super::plane::Flat;
use super::{Contact, OfferedBody};
use crate::WorldTime;
use crate::fixed::ONE;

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

/// An octagon around the player's own position in an offer, which it may not leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// From the direction of `x`, turning towards `z`.
    pub sides: [FenceSide; 8],
    /// No side recedes beyond this, since the view server looked no further.
    pub furthest_mm: u32,
}

/// How far one direction is clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FenceSide {
    /// At the time of the player's own body in the offer.
    pub clear_mm: u32,
    /// How much that grows in a tick.
    pub recedes_mm: u8,
}

impl FenceSide {
    /// With nobody beyond it.
    pub const OPEN: FenceSide = FenceSide { clear_mm: u32::MAX, recedes_mm: u8::MAX };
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

/// How far a side keeps from a body, along its own direction. That is an octagon just inside the body's core.
#[inline]
fn margin_mm(contact: &Contact) -> i64 {
    i64::from(contact.core_mm) * 5 / 6
}

/// What a side would ask of a player who is deep in a body that has a slot: the way back, and the room.
///
/// A player may go no deeper into a core's circle, nor into a side's octagon. If each held only while the body
/// was in or out of the slots, friends could swap it in and out, and the player would gain at every swap.
#[inline]
pub(super) fn side_before(contact: &Contact, to_body: Flat) -> Option<(Flat, i64)> {
    let margin = margin_mm(contact);
    let corner = margin * 109 / 100;
    (1..corner * corner).contains(&to_body.dot(to_body)).then(|| {
        let direction = DIRECTIONS[side_facing(to_body)];
        (-direction, to_body.dot(direction) / ONE - margin)
    })
}

impl Fence {
    /// It leaves no room at all.
    pub const SHUT: Fence = Fence { sides: [FenceSide::OPEN; 8], furthest_mm: 0 };

    /// Keeps the player from the bodies that are `left_out`, and from any that lie beyond `searched_mm`.
    pub(super) fn around(
        contact: &Contact,
        own: &OfferedBody,
        left_out: &[OfferedBody],
        searched_mm: u32,
    ) -> Fence {
        let margin = margin_mm(contact);
        // For each side, the least distance and the least speed along its direction.
        let mut least = [(i64::MAX, i64::MAX); 8];
        for other in left_out {
            let offset = Flat::between(own.position_mm, other.reckoned_mm(own.time));
            let side = side_facing(offset);
            let (direction, (distance, speed)) = (DIRECTIONS[side], least[side]);
            let (along, clearance) = (offset.dot(direction), own.clearance_mm(contact, other));
            // A near body on another floor is in nobody's way, but a far one may stand up a slope.
            if clearance < margin || clearance * ONE < along && !own.reaches(contact, other) {
                least[side] = (distance.min(along), speed.min(other.velocity().dot(direction)));
            }
        }
        // The octagon's corners must lie within the circle that was searched.
        let furthest = (i64::from(searched_mm) * 92 / 100 - margin).max(0);
        let sides = least.map(|(distance, speed)| match (distance / ONE - margin).max(0) {
            clear if clear >= furthest => FenceSide::OPEN,
            clear => FenceSide {
                clear_mm: clear as u32,
                recedes_mm: (speed / ONE).clamp(0, u8::MAX.into()) as u8,
            },
        });
        Fence { sides, furthest_mm: furthest as u32 }
    }

    /// For each side, the way back from it and how far `position_mm` is inside it. `None` if that is outside.
    #[inline]
    pub(super) fn rooms(
        &self,
        own: &OfferedBody,
        (position_mm, time): ([i64; 3], WorldTime),
    ) -> Option<[(Flat, i64); 8]> {
        let offset = Flat::between(own.position_mm, position_mm);
        let age = ticks_between(own.time, time).clamp(0, RECKONED_TICKS);
        let rooms = std::array::from_fn(|at| {
            let (direction, side) = (DIRECTIONS[at], self.sides[at]);
            let clear = i64::from(side.clear_mm) + i64::from(side.recedes_mm) * age;
            let clear = clear.min(self.furthest_mm.into());
            // Rounded down, so that no move within the room ends outside.
            (-direction, (clear * ONE - offset.dot(direction)).div_euclid(ONE))
        });
        Some(rooms).filter(|all| all.iter().all(|(_, room)| *room >= 0))
    }

    /// As [`Fence::rooms`]. A player who is outside has no room, since any way back in may lead through a body.
    #[inline]
    pub(super) fn limits(&self, own: &OfferedBody, at: ([i64; 3], WorldTime)) -> [(Flat, i64); 8] {
        self.rooms(own, at).unwrap_or(DIRECTIONS.map(|it| (it, 0)))
    }
}
