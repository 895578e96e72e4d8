//! The calls of a game's table that decide what views show.

use surefoot_game::{Appearance, DEFAULT_VIEW_RANGE_MM, Outfit, Presence};

use super::{SurefootBody, SurefootMaySee, SurefootRules, World, filled, to_read};
use crate::foreign::State;

/// All that a view server knows of a player, or of a figure.
#[repr(C)]
pub struct SurefootPresence {
    /// Who it is.
    pub session: u64,
    /// The tick of its state, or its world time if the state has a `SurefootClock`.
    pub tick: u64,
    /// From `position`.
    pub position_mm: [i64; 3],
    /// From `appearance`.
    pub appearance: [u8; 8],
    /// From `visibility`.
    pub visibility: u64,
    /// From `outfit`.
    pub outfit: [u8; 24],
    /// Whether `contact.body` has said that it is solid.
    pub has_body: bool,
    /// From that, or else zeroes.
    pub body: SurefootBody,
}

impl From<&Presence> for SurefootPresence {
    #[inline]
    fn from(
        &Presence { session, tick, position_mm, appearance, outfit, visibility, body }: &Presence,
    ) -> Self {
        SurefootPresence {
            session: session.0,
            tick: tick.0,
            position_mm,
            appearance,
            visibility,
            outfit,
            has_body: body.is_some(),
            body: body.unwrap_or_default().into(),
        }
    }
}

impl SurefootRules {
    pub(super) fn view_range_mm(&self) -> u32 {
        if self.view_range_mm == 0 { DEFAULT_VIEW_RANGE_MM } else { self.view_range_mm }
    }
}

impl World {
    pub fn appearance(&self, state: &State) -> Appearance {
        // SAFETY: the table's terms, and the parent module's buffers.
        filled(self.table.appearance, |appearance, bytes| unsafe {
            appearance(self.world, to_read(state), bytes.cast())
        })
    }

    pub fn outfit(&self, state: &State) -> Outfit {
        // SAFETY: the table's terms, and the parent module's buffers.
        filled(self.table.outfit, |outfit, bytes| unsafe {
            outfit(self.world, to_read(state), bytes.cast())
        })
    }

    #[inline]
    pub fn priority(&self, viewer: &Presence, other: &Presence) -> u8 {
        // SAFETY: the table's terms, and both copies outlive the call.
        self.table
            .priority
            .map_or(0, |call| unsafe { call(self.world, &viewer.into(), &other.into()) })
    }

    pub fn visibility(&self, state: &State) -> u64 {
        // SAFETY: the table's terms, and the parent module's buffers.
        self.table.visibility.map_or(0, |call| unsafe { call(self.world, to_read(state)) })
    }

    #[inline]
    pub fn may_see(&self, viewer: &Presence, other: &Presence) -> bool {
        self.allows(self.table.may_see, viewer, other)
    }

    #[inline]
    pub fn may_see_figure(&self, viewer: &Presence, figure: &Presence) -> bool {
        self.allows(self.table.may_see_figure.or(self.table.may_see), viewer, figure)
    }

    #[inline]
    pub(super) fn allows(&self, rule: SurefootMaySee, viewer: &Presence, other: &Presence) -> bool {
        let Some(may_see) = rule else { return true };
        // SAFETY: the table's terms, and both copies outlive the call.
        unsafe { may_see(self.world, &viewer.into(), &other.into()) }
    }

    pub fn view_range_mm(&self) -> u32 {
        self.table.view_range_mm()
    }
}
