//! What a worker is told of the members, and how it learns that its map is current.

use std::collections::BTreeMap;

use surefoot_game::{Game, Time};
use surefoot_wire::{Epoch, ShardId};

use super::Worker;
use crate::context::Context;
use crate::map::Member;
use crate::shard::era_sum;

impl<G: Game> Worker<G> {
    /// Tells it each shard's latest epoch when its server's ID last started at a new address. It must
    /// come before any placement.
    pub fn set_epochs_at_move(&mut self, epochs: BTreeMap<ShardId, Epoch>) {
        self.cx.epochs_at_move = epochs;
    }

    /// Takes a member's record from the coordinator: every one, this server's too, and each change.
    pub fn handle_member(&mut self, now: Time, member: Member) {
        self.cx.env.now = now;
        // After a reconnection, records come in the order of their keys. A leader must not count on
        // a smaller majority before it has heard of a loss that was accepted earlier.
        if member.is_retired() && !self.leads_nothing() {
            self.cx.retirements.push((now, member));
        } else {
            admit(&mut self.cx, &member);
        }
    }

    /// Whether it needs [`Worker::handle_current_map`], as after it has been frozen or cut off.
    pub fn needs_current_map(&self) -> bool {
        let Context { absence, lease, canvass, env, .. } = &self.cx;
        absence.needs_map(env.now)
            || lease.is_due(env.now)
            || canvass.is_overdue(env.now)
            || !self.cx.retirements.is_empty()
    }

    /// Says that it has been given every placement that the coordinator held at `as_of`.
    pub fn handle_current_map(&mut self, as_of: Time) {
        self.cx.absence.handle_current_map(as_of);
        self.cx.lease.renew(as_of);
        let due = self.cx.retirements.extract_if(.., |(heard_at, _)| *heard_at <= as_of);
        for (_, member) in Vec::from_iter(due) {
            admit(&mut self.cx, &member);
        }
    }

    /// Answers wait for the lease, so it is renewed in this pass and not by the clock.
    pub(super) fn hurry_renewal(&mut self) {
        let Context { lease, canvass, gossip, io, env, .. } = &mut self.cx;
        if std::mem::take(&mut canvass.has_news) {
            lease.renew_by_peers(env.now, gossip.view(), canvass, era_sum(&self.shards));
        }
        canvass.ask_if_awaited(env.now, &mut io.links, gossip.view(), *lease);
    }
}

pub(super) fn admit<G: Game>(cx: &mut Context<G>, member: &Member) {
    if cx.gossip.admit(cx.env.now, member) {
        cx.io.links.connect(cx.env.now, member);
    }
}
