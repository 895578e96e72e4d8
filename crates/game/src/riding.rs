//! Players who are carried by other players. `docs/build/contact.md#riding` explains it.
//!
//! A rider's own steps hear of its mount a fraction of a second late, so its saved position trails by metres.
//! Whoever shows or rewinds a rider therefore takes the mount's position, and adds the seat.

use crate::fixed::{ONE, cos, sin};
use crate::{Appearance, Outfit, SessionId};

/// A rider's mount may ride another, up to so many mounts in all.
pub const MAX_MOUNTS: usize = 3;
/// A rider is seated only while its own position is this close to its mount's, along each axis.
pub const LEASH_MM: u32 = 30_000;
/// In a game with [`Riding`], the engine keeps a player's [`Seat`] in its outfit, from this byte on.
pub const SEAT_OFFSET: usize = 9;

const MOUNT_AT: usize = SEAT_OFFSET + 1;
const PLACE_AT: usize = MOUNT_AT + size_of::<SessionId>();

/// How a game's players carry each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Riding {
    /// Where a mount's appearance has its heading: two bytes, low first, in 65,536ths of a turn from `x`
    /// towards `z`. Without one, seats do not turn.
    pub heading_offset: Option<usize>,
}

/// Where a player rides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seat {
    /// Who carries it.
    pub mount: SessionId,
    /// From the mount's position, while that heads along `x`.
    pub offset_mm: [i16; 3],
}

/// One player at one moment, as far as riding goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pose {
    /// By its own saved states.
    pub position_mm: [f64; 3],
    /// It may hold a heading.
    pub appearance: Appearance,
    /// It may hold a seat.
    pub outfit: Outfit,
}

/// Where a rider is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Carried {
    /// The last of its mounts, which is on its own feet.
    pub carrier: SessionId,
    /// From that one's position.
    pub offset_mm: [f64; 3],
}

impl Seat {
    /// Replaces the seat in an outfit.
    #[inline]
    pub fn write(seat: Option<Seat>, outfit: &mut Outfit) {
        let Seat { mount, offset_mm } = seat.unwrap_or_default();
        outfit[SEAT_OFFSET] = seat.is_some().into();
        outfit[MOUNT_AT..PLACE_AT].copy_from_slice(&mount.0.to_le_bytes());
        outfit[PLACE_AT..].copy_from_slice(bytemuck::bytes_of(&offset_mm));
    }
}

impl Riding {
    /// The seat of the player with this outfit.
    #[inline]
    pub fn seat(&self, outfit: &Outfit) -> Option<Seat> {
        (outfit[SEAT_OFFSET] != 0).then(|| Seat {
            mount: SessionId(bytemuck::pod_read_unaligned(&outfit[MOUNT_AT..PLACE_AT])),
            offset_mm: bytemuck::pod_read_unaligned(&outfit[PLACE_AT..]),
        })
    }

    /// From a mount with this appearance to one of its seats.
    pub fn turned_mm(&self, seat: Seat, appearance: &Appearance) -> [i64; 3] {
        let heading = self.heading_offset.and_then(|at| appearance.get(at..)?.first_chunk());
        let heading = heading.map_or(0, |bytes| u16::from_le_bytes(*bytes));
        let ([x, y, z], cos, sin) = (seat.offset_mm.map(i64::from), cos(heading), sin(heading));
        [(x * cos - z * sin) / ONE, y, (x * sin + z * cos) / ONE]
    }

    /// Follows a player's mounts, as `find` gives them for the same moment. The chain ends at a mount that
    /// has no seat, or whose own mount is not found or is beyond the leash.
    ///
    /// `None` leaves the player at its own position: it has no such mount, or too many, or they form a ring.
    pub fn carry(
        &self,
        mut rider: Pose,
        mut find: impl FnMut(SessionId) -> Option<Pose>,
    ) -> Option<Carried> {
        let mut carried: Option<Carried> = None;
        for _ in 0..=MAX_MOUNTS {
            let is_leashed = |(_, mount): &(Seat, Pose)| {
                let apart = |axis: usize| (mount.position_mm[axis] - rider.position_mm[axis]).abs();
                (0..3).all(|axis| apart(axis) <= LEASH_MM.into())
            };
            let link = self.seat(&rider.outfit).and_then(|it| Some((it, find(it.mount)?)));
            let Some((seat, mount)) = link.filter(is_leashed) else { return carried };
            let (so_far, step) = (
                carried.map_or([0.0; 3], |it| it.offset_mm),
                self.turned_mm(seat, &mount.appearance),
            );
            let offset_mm = std::array::from_fn(|axis| so_far[axis] + step[axis] as f64);
            (carried, rider) = (Some(Carried { carrier: seat.mount, offset_mm }), mount);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIDING: Riding = Riding { heading_offset: Some(6) };

    /// The player with each ID rides the mount at that place in the list, and heads along `z`.
    fn carry(mounts: &[Option<u64>], apart_mm: f64) -> Option<(u64, [f64; 3])> {
        let find = |SessionId(id)| {
            let seat = |it| Seat { mount: SessionId(it), offset_mm: [-500, 100, 20] };
            let mut outfit = [0xff; _];
            Seat::write(mounts.get(id as usize)?.map(seat), &mut outfit);
            let appearance = [0, 0, 0, 0, 0, 0, 0, 0x40];
            Some(Pose { position_mm: [id as f64 * apart_mm, 0.0, 0.0], appearance, outfit })
        };
        RIDING.carry(find(SessionId(0))?, find).map(|it| (it.carrier.0, it.offset_mm))
    }

    #[test]
    fn seats_turn_with_their_mounts_and_add_up_along_a_chain() {
        assert_eq!(carry(&[Some(1), None], 30_000.0), Some((1, [-20.0, 100.0, -500.0])));
        let chain = [Some(1), Some(2), Some(3), None];
        assert_eq!(carry(&chain, 1.0), Some((3, [-60.0, 300.0, -1_500.0])));
        assert_eq!(carry(&chain[..2], 1.0), Some((1, [-20.0, 100.0, -500.0])));
    }

    #[test]
    fn a_rider_stays_at_its_own_position_without_a_sound_chain_of_mounts() {
        assert_eq!(carry(&[None], 1.0), None);
        assert_eq!(carry(&[Some(7)], 1.0), None);
        assert_eq!(carry(&[Some(1), None], 30_001.0), None);
        assert_eq!(carry(&[Some(0)], 1.0), None);
        assert_eq!(carry(&[Some(1), Some(0)], 1.0), None);
        assert_eq!(carry(&[Some(1), Some(2), Some(3), Some(4), None], 1.0), None);
    }
}
