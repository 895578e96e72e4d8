//! The events that players' steps have emitted, as a leader gives them to the backend.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use surefoot_game::{Era, SessionId, Tick, WorldTime};

/// A shard keeps so many events that the backend has not acknowledged, and then drops the oldest.
pub const MAX_UNACKNOWLEDGED_EVENTS: usize = 4_096;
const COUNTS_PER_ERA: u64 = 1 << 32;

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

/// An event's session, tick and index. Two clusters that were founded apart may use the same.
type EventKey = (SessionId, Tick, u32);

/// One event. No other of its cluster has the same session, tick and index.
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

    /// Its session, tick and index.
    pub fn key(&self) -> EventKey {
        (self.session, self.tick, self.index)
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
    /// so remembers that, and no cursor from before can acknowledge them unseen. It also remembers whether
    /// this one, the last that was acknowledged, had passed any event.
    pub fn count_after_carrying(self, era: Era) -> u64 {
        u64::from(era.0) * COUNTS_PER_ERA + (self.count % COUNTS_PER_ERA).min(1)
    }

    /// Whether it has passed no event, nor any gap.
    pub fn is_at_start(self) -> bool {
        self.count.is_multiple_of(COUNTS_PER_ERA)
    }

    /// Whether the shard has taken those of `era`, or of a later one.
    pub fn has_carried(self, era: Era) -> bool {
        self.count >= u64::from(era.0) * COUNTS_PER_ERA
    }
}

/// One shard's unread events, from a backup or from an earlier cluster's disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedEvents {
    /// Each player's are in order.
    pub events: Vec<Event>,
    /// How many others were dropped, of which the backend has yet to be told.
    pub dropped: u64,
}

impl CarriedEvents {
    /// Adds `later` ones, and keeps as many of the newest as a shard does. It keeps no key twice, since a
    /// backend would take the second for a repeat. Another event under a known key counts as dropped.
    pub fn extend(&mut self, mut later: CarriedEvents) {
        let known = BTreeMap::from_iter(self.events.iter().map(|it| (it.key(), it)));
        let repeats = later.events.extract_if(.., |it| known.contains_key(&it.key()));
        let collisions = repeats.filter(|it| known[&it.key()] != it).count();
        self.events.extend(later.events);
        // The two may overlap in any way. Each player keeps its places, and fills them in order.
        let mut places = Vec::from_iter(0..self.events.len());
        places.sort_by_key(|at| self.events[*at].session);
        let mut sorted = self.events.clone();
        sorted.sort_by_key(Event::key);
        places.into_iter().zip(sorted).for_each(|(at, event)| self.events[at] = event);
        let excess = self.events.len().saturating_sub(MAX_UNACKNOWLEDGED_EVENTS);
        self.events.drain(..excess);
        let left_out = (excess + collisions) as u64;
        self.dropped = self.dropped.saturating_add(later.dropped).saturating_add(left_out);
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

#[cfg(test)]
mod tests {
    use super::*;

    fn events(all: &[(u64, u64)]) -> Vec<Event> {
        all.iter().map(|&(id, tick)| Event::blank(SessionId(id), Tick(tick), 0)).collect()
    }

    #[test]
    fn another_clusters_event_under_a_known_key_is_counted_as_dropped() {
        let theirs = Event { bytes: [7][..].into(), ..events(&[(1, 9)]).remove(0) };
        let backup = CarriedEvents { events: vec![theirs], dropped: 0 };
        let mut all = backup.clone();
        all.extend(backup.clone());
        all.extend(CarriedEvents { events: events(&[(1, 9)]), dropped: 0 });
        assert_eq!(all, CarriedEvents { dropped: 1, ..backup });
    }
}
