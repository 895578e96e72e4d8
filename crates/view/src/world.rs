//! The latest that the feed has said of each shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::ShardId;

use crate::snapshot::Coverage;
use crate::{Frame, Member, Snapshot, ViewServer};

/// The players of a shard that is changing hands stand still for this long before they vanish.
const KEEP_FOR: Duration = Duration::from_secs(2);

/// A view server's share of the world.
#[derive(Default)]
pub struct World {
    shards: BTreeMap<ShardId, (Coverage, Vec<Member>)>,
    views: Arc<[ViewServer]>,
}

impl World {
    /// Takes in a frame. Its age counts from `asked_at`, since it may have been held up on its way.
    pub fn handle_frame(&mut self, asked_at: Time, frame: Frame) {
        if *self.views != *frame.views {
            self.views = frame.views.into();
        }
        let until = asked_at + KEEP_FOR;
        for part in frame.parts {
            if self.shards.get(&part.shard).is_none_or(|(known, _)| known.until <= until) {
                let coverage = Coverage { until, views: self.views.clone() };
                self.shards.insert(part.shard, (coverage, part.members));
            }
        }
    }

    /// Forgets what is too old, and indexes the rest.
    pub fn snapshot(&mut self, now: Time) -> Snapshot {
        self.shards.retain(|_, (coverage, _)| now < coverage.until);
        let members = self.shards.values().flat_map(|(_, members)| members).copied().collect();
        let shards = Vec::from_iter(self.shards.values().map(|(coverage, _)| coverage.clone()));
        let expires_at = shards.iter().map(|it| it.until).max().unwrap_or_default();
        Snapshot::new(members, self.views.to_vec(), expires_at).covering(now, shards)
    }
}
