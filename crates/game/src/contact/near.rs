//! The bodies around a player, as one step is given them.

use std::cell::Cell;

use super::fence::side_before;
use super::plane::Flat;
use super::slide::Limits;
use super::{Body, Contact, Fence, Offer, OfferedBody};
use crate::fixed::ONE;
use crate::{SessionId, WorldTime};

static NO_OFFER: Offer = Offer {
    own: OfferedBody {
        session: SessionId(0),
        time: WorldTime(0),
        position_mm: [0; 3],
        body: Body { velocity_mm: [0; 3], data: [0; 6] },
    },
    bodies: Vec::new(),
    fence: None,
};

/// What [`Game::step_among`](crate::Game::step_among) knows of other players.
///
/// The game reads only the bodies that the client has seen, so whatever it makes of them is predicted.
/// The owner's newer ones act only within [`Near::slide`].
#[derive(Debug)]
pub struct Near<'a> {
    contact: Contact,
    time: WorldTime,
    seen: Option<&'a Offer>,
    /// If it is newer.
    latest: Option<&'a Offer>,
    fence: Option<(&'a Fence, &'a OfferedBody)>,
    is_marked: Cell<bool>,
}

/// Another player, from where this one stands.
#[derive(Clone, Copy, Debug)]
pub struct NearBody<'a> {
    /// Its saved state.
    pub saved: &'a OfferedBody,
    /// Where the step takes it to be.
    pub position_mm: [i64; 3],
    /// Whether the two are level enough to touch.
    pub is_level: bool,
    offset: Flat,
    width_mm: i64,
    /// Tells the two apart if their centres coincide.
    is_first: bool,
}

impl NearBody<'_> {
    /// The room between the two on the ground. It is negative if they overlap.
    #[inline]
    pub fn gap_mm(&self) -> i64 {
        self.offset.length() - self.width_mm
    }

    /// The way from it to this player, along `x` and `z`, with a length of [`ONE`].
    #[inline]
    pub fn away(&self) -> [i64; 2] {
        let Flat(x, z) =
            self.offset.unit().unwrap_or(Flat(if self.is_first { ONE } else { -ONE }, 0));
        [x, z]
    }
}

impl<'a> Near<'a> {
    /// With nobody. A game's [`step`](crate::Game::step) can pass this to its `step_among`.
    #[inline]
    pub const fn nobody() -> Near<'static> {
        Near::seeing(Contact::at(0, 0), WorldTime(0), None)
    }

    /// For the step that ends at `time`, with only the bodies that the client has `seen`.
    #[inline]
    pub const fn seeing(contact: Contact, time: WorldTime, seen: Option<&'a Offer>) -> Near<'a> {
        Near { contact, time, seen, latest: None, fence: None, is_marked: Cell::new(false) }
    }

    /// Adds the cores of the `latest` offer, and perhaps its fence.
    #[inline]
    pub(super) fn knowing(self, latest: &'a Offer, is_fenced: bool) -> Near<'a> {
        let is_newer = self.seen.is_none_or(|seen| !std::ptr::eq(seen, latest));
        let fence = latest.fence.as_ref().filter(|_| is_fenced).map(|it| (it, &latest.own));
        Near { latest: is_newer.then_some(latest), fence, ..self }
    }

    /// Whether a core or the fence has changed a move.
    #[inline]
    pub(super) fn is_marked(&self) -> bool {
        self.is_marked.get()
    }

    /// This player's own saved state, from the moment at which the bodies were chosen.
    #[inline]
    pub fn own(&self) -> Option<&'a OfferedBody> {
        self.seen.map(|it| &it.own)
    }

    /// The same bodies as [`Near::bodies`] gives, for far less, since it does not work out where they are now.
    #[inline]
    pub fn saved(&self) -> &'a [OfferedBody] {
        self.seen.map_or(&[], |it| &it.bodies)
    }

    /// The bodies around a player at `position_mm`, in order of ID.
    #[inline]
    pub fn bodies(&self, position_mm: [i64; 3]) -> impl Iterator<Item = NearBody<'a>> + use<'a> {
        self.bodies_of(self.seen, position_mm)
    }

    #[inline]
    fn bodies_of(
        &self,
        offer: Option<&'a Offer>,
        from: [i64; 3],
    ) -> impl Iterator<Item = NearBody<'a>> + use<'a> {
        let (Contact { width_mm, height_mm, .. }, time) = (self.contact, self.time);
        let offer = offer.unwrap_or(&NO_OFFER);
        offer.bodies.iter().map(move |saved| {
            let position_mm = offer.place(saved, width_mm.into(), (from, time));
            NearBody {
                saved,
                position_mm,
                is_level: position_mm[1].abs_diff(from[1]) < height_mm.into(),
                offset: Flat::between(position_mm, from),
                width_mm: width_mm.into(),
                is_first: offer.own.session < saved.session,
            }
        })
    }

    /// What is left of a move from `position_mm` once it has slid along the bodies in its way. A player who
    /// already overlaps one can go no deeper. Height is left to the game.
    ///
    /// `clip` gives what the game's own walls leave of a move from the same position, and may be called several
    /// times. Walls that were applied afterwards could steer a player through a body. With none, pass `|it| it`.
    #[inline]
    pub fn slide(
        &self,
        position_mm: [i64; 3],
        movement_mm: [i64; 3],
        clip: impl Fn([i64; 3]) -> [i64; 3],
    ) -> [i64; 3] {
        if self.seen.is_none() && self.latest.is_none() {
            return clip(movement_mm);
        }
        // A slide along a wall or a body may be a little longer than the move, by rounding.
        let reach = Flat::of(movement_mm).length() + 16;
        let mut limits = Limits::within(reach);
        self.add_bodies(&mut limits, self.seen, position_mm, (self.contact.width_mm, reach));
        let (predicted, seen_limits) = (limits.fit(movement_mm, &clip), limits.len());
        self.add_bodies(&mut limits, self.latest, position_mm, (self.contact.core_mm, reach));
        if let Some((fence, own)) = self.fence {
            for (away, room) in fence.limits(own, (position_mm, self.time)) {
                limits.add(away, room);
            }
        }
        if limits.len() == seen_limits || limits.allow(predicted) {
            return predicted;
        }
        self.is_marked.set(true);
        limits.fit(movement_mm, &clip)
    }

    /// Whether nobody stands between two places, for a short move that does not [slide](Near::slide), such as
    /// climbing onto a mount. A look at [`Near::bodies`] cannot tell, since a guard may have had no slot.
    pub fn is_clear(&self, from_mm: [i64; 3], to_mm: [i64; 3]) -> bool {
        let Some(Offer { own, fence, .. }) = self.seen else { return false };
        let squared = |one, other| Flat::between(one, other).dot(Flat::between(one, other));
        let is_inside = |at| fence.is_none_or(|it| it.rooms(own, (at, self.time)).is_some());
        let is_between = |it: NearBody| {
            let at = it.saved.position_mm;
            it.is_level && squared(at, from_mm).max(squared(at, to_mm)) < squared(from_mm, to_mm)
        };
        is_inside(from_mm) && is_inside(to_mm) && !self.bodies(from_mm).any(is_between)
    }

    fn add_bodies(
        &self,
        limits: &mut Limits,
        offer: Option<&'a Offer>,
        from: [i64; 3],
        (width_mm, reach): (u32, i64),
    ) {
        let within = i64::from(width_mm) + reach;
        for body in self.bodies_of(offer, from) {
            if body.is_level && body.offset.dot(body.offset) <= within * within {
                let [x, z] = body.away();
                limits.add(Flat(x, z), body.offset.length() - i64::from(width_mm));
                if let Some((away, room)) = side_before(&self.contact, -body.offset) {
                    limits.add(away, room);
                }
            }
        }
    }
}
