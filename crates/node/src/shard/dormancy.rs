//! When a shard has nothing to do by the clock. See [`crate::worker::shards`].

use surefoot_game::{Game, Time};

use super::{Role, Shard};
use crate::context::Context;
use crate::status::Condition;

impl<G: Game> Shard<G> {
    /// Whether its timers and passes would only watch its peers, until its [alarm](Shard::alarm).
    pub fn may_be_dormant(&self, cx: &Context<G>) -> bool {
        let (core, now, me) = (&self.core, cx.env.now, cx.env.me);
        let Some(set) = &core.placement.active else { return false };
        let is_named = set.members().any(|it| it == me);
        let is_quiet = || match (&self.role, &core.replica) {
            (Role::Follower(follower), None) => {
                follower.is_quiet(now) && set.members().all(|it| it.worker != me.worker)
            }
            (Role::Follower(follower), Some(_)) => follower.is_quiet(now) && is_named,
            (Role::Leader(it), Some(replica)) => {
                it.leader.is_quiet(core, cx) && it.players.is_quiet(replica, &cx.vitals)
            }
            _ => false,
        };
        core.is_quiet(cx)
            && core.placement.claim.is_none()
            && !core.placement.loss_accepted
            && core.promised() == set.epoch
            && !cx.vitals.is_halted()
            && is_quiet()
            && cx.view().condition(set.leader) != Condition::Down
            && !(is_named && set.watched_by(me).any(|peer| cx.io.links.is_down(now, peer)))
    }

    /// When a dormant shard must next check the store, or write a checkpoint.
    pub fn alarm(&self) -> Option<Time> {
        let checkpoint = self.core.replica.as_ref()?.checkpoint_due();
        Some(self.leading().map_or(checkpoint, |it| it.players.store_check_due().min(checkpoint)))
    }
}
