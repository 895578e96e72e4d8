//! Leading before the coordinator has been heard to name this worker, so that an outage of the
//! coordinator does not stop a handover half-way.
//!
//! The coordinator holds the old replica set, or any that was proposed since. A takeover from the old
//! one hears its leader, or else all its followers, of which this worker is one. So an entry that is
//! here and on the old leader is found, and to fence either stops this worker from committing more.

use surefoot_game::Game;

use super::core::{REPEAT_EVERY, ShardCore};
use crate::context::Context;
use crate::interval::Interval;
use crate::link::message::Message;
use crate::map::{Peer, Placement, ReplicaSet};
use crate::outbox::Outbox;
use crate::state::log::LogOffset;

pub(crate) struct Acting {
    /// The placement as it will be once the last proposal has landed, but for an accepted loss.
    pub placement: Placement,
    /// The old leader alone, and each set of followers that has been proposed.
    pub(super) quorums: Vec<Vec<Peer>>,
    fence_timer: Interval,
}

impl Acting {
    pub(super) fn new(held: &Placement, proposed: ReplicaSet, quorums: Vec<Vec<Peer>>) -> Acting {
        let placement = Placement { active: Some(proposed), claim: None, ..held.clone() };
        Acting { placement, quorums, fence_timer: Interval::default() }
    }

    /// An operator has changed the placement, and our claim still stands.
    pub(super) fn follow(&mut self, held: &Placement) {
        self.placement =
            Placement { active: self.placement.active.take(), claim: None, ..held.clone() };
    }

    /// How much of the log a takeover would find elsewhere, whichever replica set is named.
    pub(super) fn durable<G: Game>(&self, core: &ShardCore<G>) -> LogOffset {
        let each = self.quorums.iter().map(|quorum| core.durable_on_one_of(quorum));
        each.min().unwrap_or(LogOffset::START)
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
