//! Leading before the coordinator has been heard to name this worker, so that a slow or absent
//! coordinator does not hold a handover up half-way.
//!
//! The coordinator holds the old replica set, or any that was proposed since. So this worker
//! commits only what is committed in each of them. A takeover from any one then finds it, and stops
//! this worker from committing more.

use surefoot_game::Game;

use super::core::{REPEAT_EVERY, ShardCore};
use crate::context::Context;
use crate::io::outbox::Outbox;
use crate::link::message::Message;
use crate::map::{Placement, ReplicaSet};
use crate::time::interval::Interval;

pub(crate) struct Acting {
    /// The placement as it will be once the last proposal has landed, but for an accepted loss.
    pub placement: Placement,
    /// Each replica set that has been proposed, the latest last.
    pub(super) proposed: Vec<ReplicaSet>,
    fence_timer: Interval,
}

impl Acting {
    pub(super) fn new(held: &Placement, proposed: Vec<ReplicaSet>) -> Acting {
        let placement = Placement { active: proposed.last().cloned(), claim: None, ..held.clone() };
        Acting { placement, proposed, fence_timer: Interval::default() }
    }

    /// An operator has changed the placement, and our claim still stands.
    pub(super) fn follow(&mut self, held: &Placement) {
        self.placement =
            Placement { active: self.placement.active.take(), claim: None, ..held.clone() };
    }

    /// Goes on as a candidate would, so that the followers take over if only we lack the coordinator.
    pub(super) fn run_timers<G: Game>(
        &mut self,
        core: &mut ShardCore<G>,
        cx: &mut Context<G>,
        out: &mut Outbox,
    ) {
        core.sweep_followers(cx);
        if self.fence_timer.fire(cx.env.now, REPEAT_EVERY) {
            core.progress.iter().for_each(|progress| core.say(cx, progress.to, Message::Fence));
        }
        let replica_set = self.placement.active.clone().expect("it acts with a replica set");
        core.propose(cx.env.now, self.placement.led_by(replica_set), out);
    }
}
