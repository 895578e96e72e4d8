//! The events that players' steps have emitted, as a leader gives them to the backend.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use surefoot_game::{Era, SessionId, Tick, WorldTime};

/// A shard keeps so many events that the backend has not acknowledged, and then drops the oldest.
pub const MAX_UNACKNOWLEDGED_EVENTS: usize = 4_096;

/// One event. No other has the same session, tick and index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// A place in one shard's events. The default is before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventCursor {
    /// A later era may go on from an old copy, and count other events. A cursor means nothing there.
    pub era: Era,
    /// How many events the shard had had.
    pub count: u64,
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
