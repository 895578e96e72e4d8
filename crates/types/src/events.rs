//! The events that players' steps have emitted, as a leader gives them to the backend.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use surefoot_game::{Era, SessionId, Tick, WorldTime};

/// A shard keeps so many events that the backend has not acknowledged, and then drops the oldest.
pub const MAX_UNACKNOWLEDGED_EVENTS: usize = 4_096;

/// The events that the backend has not acknowledged, in some shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventBacklog {
    /// In all of them.
    pub unread: u32,
    /// In the one that has the most, out of [`MAX_UNACKNOWLEDGED_EVENTS`].
    pub fullest: u32,
    /// The age of the oldest, in seconds of world time.
    pub oldest_s: u32,
}

impl std::iter::Sum for EventBacklog {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, it| EventBacklog {
            unread: sum.unread.saturating_add(it.unread),
            fullest: sum.fullest.max(it.fullest),
            oldest_s: sum.oldest_s.max(it.oldest_s),
        })
    }
}

/// One event. No other has the same session, tick and index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Event {
    /// Whose step emitted it.
    pub session: SessionId,
    /// That step's.
    pub tick: Tick,
    /// How many of that step's events came before it.
    pub index: u32,
    /// The player's, after that step. It is 0 if the game has no surroundings.
    pub world_time: WorldTime,
    /// The version of the game that emitted it.
    pub game_version: u32,
    /// What it says.
    pub bytes: SmallVec<[u8; 16]>,
}

impl Event {
    /// The index of a stand-in for events that its step may have hidden. It comes after the step's
    /// others, and a backend is told of it as one that was dropped.
    pub const GAP_INDEX: u32 = u32::MAX;

    /// One that says nothing.
    pub fn blank(session: SessionId, tick: Tick, index: u32) -> Event {
        let (world_time, bytes) = Default::default();
        Event { session, tick, index, world_time, game_version: 0, bytes }
    }
}

/// A place in one shard's events. The default is before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventCursor {
    /// A later era may go on from an old copy, and count other events. A cursor means nothing there.
    pub era: Era,
    /// How many events the shard had had.
    pub count: u64,
}

impl EventCursor {
    /// Where a shard's count goes on from, once it has taken the [`CarriedEvents`] of `era`. The count
    /// so remembers that, and no cursor from before can acknowledge them unseen.
    pub fn count_after_carrying(era: Era) -> u64 {
        u64::from(era.0) << 32
    }

    /// Whether the shard has taken those of `era`, or of a later one.
    pub fn has_carried(self, era: Era) -> bool {
        self.count >= Self::count_after_carrying(era)
    }
}

/// One shard's unread events, from a backup or from an earlier cluster's disks. The store keeps them as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedEvents {
    /// Each player's are in order.
    pub events: Vec<Event>,
    /// How many others were dropped, of which the backend has yet to be told.
    pub dropped: u64,
}

impl CarriedEvents {
    /// Adds `later` ones, and keeps as many of the newest as a shard does. It keeps none twice.
    pub fn extend(&mut self, later: CarriedEvents) {
        let key = |it: &Event| (it.session, it.tick, it.index);
        let known = BTreeSet::from_iter(self.events.iter().map(key));
        self.events.extend(later.events.into_iter().filter(|it| !known.contains(&key(it))));
        // The two may overlap in any way. Each player keeps its places, and fills them in order.
        let mut places = Vec::from_iter(0..self.events.len());
        places.sort_by_key(|at| self.events[*at].session);
        let mut sorted = self.events.clone();
        sorted.sort_by_key(key);
        places.into_iter().zip(sorted).for_each(|(at, event)| self.events[at] = event);
        let excess = self.events.len().saturating_sub(MAX_UNACKNOWLEDGED_EVENTS);
        self.events.drain(..excess);
        self.dropped = self.dropped.saturating_add(later.dropped).saturating_add(excess as u64);
    }
}

/// The oldest of a shard's events that have not been acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPage {
    /// In the order of their steps.
    pub events: Vec<Event>,
    /// How many were dropped among or before these, or may have been hidden by a reset.
    pub dropped: u64,
    /// Whether an accepted loss or a restore may have taken others.
    pub follows_loss: bool,
    /// Acknowledges all of this.
    pub next: EventCursor,
}

impl EventPage {
    /// Whether it has nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.dropped == 0 && !self.follows_loss
    }
}
