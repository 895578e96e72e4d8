//! The latest that the feed has said of each shard.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::ShardId;

use crate::{Frame, Member, Snapshot, ViewServer};

/// The players of a shard that is changing hands stand still for this long before they vanish.
const KEEP_FOR: Duration = Duration::from_secs(2);

/// A view server's share of the world.
#[derive(Default)]
pub struct World {
    /// Each with the time at which it was asked for.
    shards: BTreeMap<ShardId, (Time, Vec<Member>)>,
    views: Vec<ViewServer>,
}

impl World {
    /// Takes in a frame. Its age counts from `asked_at`, since it may have been held up on its way.
    pub fn handle_frame(&mut self, asked_at: Time, frame: Frame) {
        self.views = frame.views;
        for part in frame.parts {
            if self.shards.get(&part.shard).is_none_or(|(known_at, _)| *known_at <= asked_at) {
                self.shards.insert(part.shard, (asked_at, part.members));
            }
        }
    }

    /// Forgets what is too old, and indexes the rest.
    pub fn snapshot(&mut self, now: Time) -> Snapshot {
        self.shards.retain(|_, (asked_at, _)| now - *asked_at < KEEP_FOR);
        let members = self.shards.values().flat_map(|(_, members)| members).copied().collect();
        let asked_at = self.shards.values().map(|(asked_at, _)| *asked_at).max();
        Snapshot::new(members, self.views.clone(), asked_at.map_or(Time(0), |at| at + KEEP_FOR))
    }
}
