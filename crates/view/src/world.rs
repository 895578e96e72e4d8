//! The latest that the feed has said of each shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surefoot_game::{SessionId, Time};
use surefoot_wire::ShardId;

use crate::snapshot::{Coverage, Lineage};
use crate::trail::Trail;
use crate::{Frame, Member, Snapshot, ViewServer};

/// The players of a shard that is changing hands stand still for this long before they vanish.
const KEEP_FOR: Duration = Duration::from_secs(2);

/// A view server's share of the world.
#[derive(Default)]
pub struct World {
    shards: BTreeMap<ShardId, (Coverage, Vec<Member>)>,
    views: Arc<[ViewServer]>,
    /// By place in the last snapshot: who that was, its tick and its position.
    last: Vec<(SessionId, u64, [i64; 3])>,
    trails: Option<Arc<Vec<Trail>>>,
    snapshots: u32,
    heard_at: Time,
}

impl World {
    /// For a game with a world time. Its clients are also told how their neighbours have moved between
    /// two sightings, so that they draw what a rewind finds.
    pub fn with_rewinds() -> World {
        World { trails: Some(Arc::default()), ..World::default() }
    }

    /// Takes in a frame. Its age counts from `asked_at`, since it may have been held up on its way.
    pub fn handle_frame(&mut self, asked_at: Time, frame: Frame) {
        if *self.views != *frame.views {
            self.views = frame.views.into();
        }
        self.heard_at = self.heard_at.max(asked_at);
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
        let snapshot = Snapshot::new(members, self.views.to_vec(), expires_at);
        let lineage = self.link(&snapshot);
        snapshot.covering(now, shards, lineage)
    }

    fn link(&mut self, next: &Snapshot) -> Lineage {
        let place = |(session, ..): &(_, _, _)| next.place_of(*session).unwrap_or(u32::MAX);
        let successors = Vec::from_iter(self.last.iter().map(place));
        if let Some(trails) = &mut self.trails {
            let mut extended = vec![Trail::NONE; next.players()];
            for ((&place, last), trail) in successors.iter().zip(&self.last).zip(trails.iter()) {
                if let Some(to) = extended.get_mut(place as usize) {
                    *to = trail.extended((last.1, last.2), next.presence_at(place));
                }
            }
            *trails = extended.into();
        }
        let all = (0..next.players() as u32).map(|place| next.presence_at(place));
        self.last.clear();
        self.last.extend(all.map(|it| (it.session, it.tick.0, it.position_mm)));
        self.snapshots = self.snapshots.wrapping_add(1);
        Lineage {
            number: self.snapshots,
            heard_at: self.heard_at,
            successors,
            trails: self.trails.clone(),
        }
    }
}
