//! Contact between players whose steps run on different servers. `docs/build/contact.md` explains it.
//!
//! A view server makes each solid player an [`Offer`] of the bodies around it. The player's owner dates and
//! logs that, and sends it on. Each input names the newest offer that its client has, and the step
//! slides along those bodies, so the client predicts it exactly. The owner's newest offer also blocks, but
//! only at a narrower core, which stops a client that names an old one, and its [`Fence`] bounds the move.
//!
//! The name is a field of the input, and what a player has seen is a field of its state. So a step depends
//! on nothing but the state, the input and the player's [`Offers`].

mod fence;
mod made_up;
mod near;
mod offer;
mod offers;
mod plane;
mod slide;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};
use serde::{Deserialize, Serialize};

pub use self::fence::{Fence, FenceSide};
pub(crate) use self::made_up::step_in_made_up_crowd;
pub use self::near::{Near, NearBody};
pub use self::offer::{MAX_CANDIDATES, Offer, OfferedBody};
pub use self::offers::{DatedOffer, Knowledge, OFFER_LIFE_TICKS, Offers};
use crate::events::offset_of_field;
use crate::{Game, Layout, SurroundingsLayout, WorldTime};

/// The most bodies in an offer.
pub const MAX_BODIES: usize = 16;
/// The longest [`Contact::reach_mm`].
pub const MAX_REACH_MM: u32 = 60_000;

/// How a game's players touch. Each is an upright cylinder of the same size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    /// Two players touch when their centres are this far apart on the ground.
    pub width_mm: u32,
    /// The narrower width at which a body blocks even a client that has not seen it. The closer it is to
    /// `width_mm`, the less players overlap, and the more often they are corrected.
    pub core_mm: u32,
    /// Two players whose positions differ by this much in height pass over each other.
    pub height_mm: u32,
    /// Bodies further off get no slot. Two players should need over half a second to cover it.
    pub reach_mm: u32,
    /// How many bodies an offer has, up to [`MAX_BODIES`]. The others make its [`Fence`].
    pub slots: usize,
    /// Where the state has its [`Touch`].
    pub touch_offset: usize,
    /// Where the input has its [`OfferName`].
    pub name_offset: usize,
}

/// What others' steps know of a solid player, besides who and where it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    /// In a tick. Others take the body to go on like this until they hear more.
    pub velocity_mm: [i16; 3],
    /// Packed as the game likes: a stance, the way that it presses, or the time of a shove.
    pub data: [u8; 6],
}

/// The engine's record of a player's contact. Make it a field of the state, and name that in
/// [`Contact::of`]. It begins as zeros, and the engine writes it at each step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize)]
#[repr(C, packed)]
pub struct Touch {
    seen: WorldTime,
    marks: u32,
}

/// Names the newest offer that a client had when it made an input. Make it a field of the input, and name
/// that in [`Contact::of`]. The client library fills it in. Zero names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct OfferName(pub u8);

impl Contact {
    /// For people on foot: `Contact::of(|state: &State| &state.touch, |input: &Input| &input.offer)`.
    #[inline(always)]
    pub fn of<S: Pod, I: Pod>(
        touch: impl FnOnce(&S) -> &Touch,
        name: impl FnOnce(&I) -> &OfferName,
    ) -> Contact {
        Contact::at(offset_of_field(touch), offset_of_field(name))
    }

    /// The same, by the offsets of the two fields.
    #[inline(always)]
    pub const fn at(touch_offset: usize, name_offset: usize) -> Contact {
        Contact {
            width_mm: 800,
            core_mm: 600,
            height_mm: 1_800,
            reach_mm: 12_000,
            slots: 8,
            touch_offset,
            name_offset,
        }
    }

    /// The part of a state that its [`Touch`] takes.
    #[inline]
    pub fn touch_bytes(&self) -> Range<usize> {
        self.touch_offset..self.touch_offset + size_of::<Touch>()
    }

    /// A state's record.
    #[inline]
    pub fn touch(&self, state: &[u8]) -> Touch {
        pod_read_unaligned(&state[self.touch_bytes()])
    }

    /// Replaces it.
    #[inline]
    pub fn set_touch(&self, state: &mut [u8], touch: Touch) {
        state[self.touch_bytes()].copy_from_slice(bytes_of(&touch));
    }

    /// The offer that an input names.
    #[inline]
    pub fn name(&self, input: &[u8]) -> OfferName {
        OfferName(input[self.name_offset])
    }

    /// Has it name another.
    #[inline]
    pub fn set_name(&self, input: &mut [u8], name: OfferName) {
        input[self.name_offset] = name.0;
    }

    /// Says what is wrong with a game's contact, if it has any.
    pub(crate) fn check<G: Game>(game: &G) -> Result<(), &'static str> {
        let Some(it) = game.contact() else { return Ok(()) };
        it.check_within(game.layout(), game.surroundings(), game.view_range_mm())
    }

    /// The same, from what the game's methods of these names would give.
    pub fn check_within(
        self,
        layout: Layout,
        surroundings: Option<SurroundingsLayout>,
        view_range_mm: u32,
    ) -> Result<(), &'static str> {
        let world = surroundings.ok_or("a game with contact needs `surroundings`")?.bytes();
        let touch = self.touch_offset;
        let end = touch.saturating_add(size_of::<Touch>());
        if end > layout.state.into() || touch < world.end && world.start < end {
            Err("the state has no room of its own for a `Touch` at that offset")
        } else if self.name_offset >= layout.input.into() {
            Err("the offset of the `OfferName` is beyond the input")
        } else if self.core_mm == 0 || self.core_mm > self.width_mm || self.width_mm > self.reach_mm
        {
            Err("contact needs 0 < `core_mm` <= `width_mm` <= `reach_mm`")
        } else if self.reach_mm > MAX_REACH_MM {
            Err("contact's `reach_mm` is over 60,000")
        } else if self.reach_mm > view_range_mm {
            Err(
                "contact's `reach_mm` is beyond `view_range_mm`, within which a view server knows players",
            )
        } else if !(1..=MAX_BODIES).contains(&self.slots) {
            Err("contact needs from 1 to 16 `slots`")
        } else {
            Ok(())
        }
    }
}

impl Touch {
    /// The date of the newest offer whose bodies a step has seen. It never falls.
    #[inline]
    pub fn seen(self) -> WorldTime {
        self.seen
    }

    /// How many steps have been **marked**, because their client could not predict them: a core or a
    /// fence changed the step, or it saw another offer than its input named. The count wraps.
    #[inline]
    pub fn marks(self) -> u32 {
        self.marks
    }
}

impl OfferName {
    /// Names none.
    pub const NONE: OfferName = OfferName(0);

    /// That of the offer with this date. No two that are valid at once have the same.
    #[inline]
    pub fn of(date: WorldTime) -> OfferName {
        const { assert!(OFFER_LIFE_TICKS < u8::MAX as u64) };
        OfferName((date.0 % u64::from(u8::MAX)) as u8 + 1)
    }
}
