//! How long each distant player needs to find the new leader after a planned move.
//!
//! A round trip of its inputs is on the way to the old leader, which drops them. To the new one, such a player
//! is as silent as one that withholds its inputs, whose time must not stop. Only the old one can tell them apart.

use std::time::Duration;

use surefoot_game::{TICK, Tick, Time};
use surefoot_wire::Slot;

use super::hot_session::HotSession;
use crate::state::session::MAX_CREDIT;

/// The usual grace covers a round trip of so many ticks, beside the move's own pause. A longer one
/// gets as many more, for a long frame or a lost packet.
const NEAR_TICKS: u8 = 25;
/// Slots that are so far apart share an entry, so that the list fits any datagram.
const MOST_ENTRIES: usize = 256;
/// A client that has been silent for longer gets fillers already.
const SENDING_WITHIN: Duration = Duration::from_millis(500);

/// In ticks, by slot. It has 0, or nothing, for a player who is near or silent.
#[derive(Default)]
pub(crate) struct RoundTrips(pub Vec<u8>);

impl RoundTrips {
    /// Adds a connected player, whose session is at `tick`. What it has yet to confirm is what a round trip holds.
    pub(super) fn add(&mut self, now: Time, slot: Slot, tick: Tick, hot: &HotSession) {
        let ticks = tick.since(hot.confirmed()).try_into().unwrap_or(u8::MAX);
        if hot.silence(now) <= SENDING_WITHIN && hot.has_state() && ticks > NEAR_TICKS {
            let at = usize::from(slot.0) % MOST_ENTRIES;
            self.0.resize(self.0.len().max(at + 1), 0);
            self.0[at] = self.0[at].max(ticks);
        }
    }

    /// For how long a new leader holds this player's fillers back. Its inputs pause for a round trip. A client
    /// may have only a bank unconfirmed, so the pause comes again in each, shorter by what is left of that.
    #[inline]
    pub fn hold(&self, slot: Slot) -> Option<Duration> {
        let ticks =
            u64::from(*self.0.get(usize::from(slot.0) % MOST_ENTRIES).filter(|it| **it > 0)?);
        let left = MAX_CREDIT.saturating_sub(ticks).max(NEAR_TICKS.into());
        Some(TICK * (ticks + ticks * ticks / left + u64::from(NEAR_TICKS)) as u32)
    }
}
