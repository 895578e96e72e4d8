//! What the worker asks of each shard, for its load, its status and its placement.

use surefoot_game::{Game, Time};
use surefoot_wire::Epoch;

use super::{Role, Shard};
use crate::context::Context;
use crate::health::census::Census;
use crate::placement::summary::ShardSummary;
use crate::status::{Condition, StoreHealth};

impl<G: Game> Shard<G> {
    pub fn is_leader(&self) -> bool {
        self.leading().is_some()
    }

    /// Whether this worker leads the shard or is about to.
    pub fn is_mine(&self, now: Time) -> bool {
        if let Role::Follower(follower) = &self.role { follower.expects_shard(now) } else { true }
    }

    /// Whether this worker is taking the shard over, and knows where all that was committed is.
    pub fn has_proof(&self) -> bool {
        matches!(&self.role, Role::Candidate(candidate) if candidate.has_proof())
    }

    /// Whether this worker leads it, and yet confirms nothing.
    pub fn is_stuck(&self, cx: &Context<G>) -> bool {
        self.leading().is_some_and(|it| {
            it.players.is_closed(&cx.vitals)
                || cx.vitals.load.condition == Condition::StillClosed
                || cx.vitals.store.is_foreign
                || it.players.is_superseded()
                || it.leader.commit().is_stuck(cx.env.now)
        })
    }

    /// How its players are, if this worker leads it.
    pub fn census(&self) -> Option<Census> {
        self.leading().map(|leading| leading.players.census)
    }

    /// How the store is serving it, if this worker leads it.
    pub fn store_health(&self, now: Time) -> Option<StoreHealth> {
        self.leading().map(|leading| leading.players.store_health(now))
    }

    /// Makes a write to the store soon, if this worker leads the shard.
    pub fn try_write(&mut self) {
        if let Role::Leader(leading) = &mut self.role {
            leading.players.try_write();
        }
    }

    /// How many sessions its leader steps, or about that if this worker does not lead it.
    pub fn sessions(&self) -> u32 {
        let followed = || self.core.replica.as_ref().map_or(0, |it| it.sessions.len() as u32);
        self.census().map_or_else(followed, |census| census.playing)
    }

    /// What placement needs to know, if this worker leads the shard.
    pub fn summary(&self, now: Time) -> Option<ShardSummary<'_>> {
        let target = self.leading().filter(|it| it.leader.acting.is_none())?.leader.target();
        Some(ShardSummary {
            id: self.core.id,
            sessions: self.sessions(),
            led_for: self.core.epoch_age(now),
            has_moved: self.core.promised() > Epoch(1),
            followers: self.core.named_followers(),
            target_followers: &target.followers,
            handover: target.handover.as_ref().map(|handover| handover.peer),
        })
    }
}
