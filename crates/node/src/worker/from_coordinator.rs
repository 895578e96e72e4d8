//! What a worker is told of the coordinator's records, and how it learns that its map is current.

use std::collections::BTreeMap;

use surefoot_game::{Game, SessionId, Time};
use surefoot_wire::{Epoch, ShardId};

use super::Worker;
use crate::context::Context;
use crate::incident::{Incident, ReportNumber};
use crate::io::outbox::Outbox;
use crate::map::{Member, Placement, ReleaseMark, Version};
use crate::store::ListedRun;

impl<G: Game> Worker<G> {
    /// Tells it each shard's latest epoch when its server's ID last started at a new address. It must
    /// come before any placement.
    pub fn set_epochs_at_move(&mut self, epochs: BTreeMap<ShardId, Epoch>) {
        self.cx.epochs_at_move = epochs;
    }

    /// Tells it the mark of the cluster's release. Without that, the count of patches serves as one.
    pub fn set_release(&mut self, release: ReleaseMark) {
        self.cx.env.release = release;
    }

    /// Takes a member's record from the coordinator: every one, this server's too, and each change.
    pub fn handle_member(&mut self, now: Time, member: Member) {
        self.cx.env.now = now;
        // After a reconnection, records come in the order of their keys. A leader must not count on
        // a smaller majority before it has heard of a loss that was accepted earlier.
        if !member.is_expected() && !self.leads_nothing() {
            self.cx.leavers.push((now, member));
        } else {
            admit(&mut self.cx, &member);
        }
    }

    /// Takes a placement from the coordinator. Versions may be skipped or repeated.
    pub fn handle_placement(
        &mut self,
        now: Time,
        shard: ShardId,
        version: Version,
        placement: Placement,
        out: &mut Outbox,
    ) {
        self.cx.env.now = now;
        self.shards.handle_placement(&mut self.cx, shard, (version, placement), out);
    }

    /// Says whether the coordinator answers. A worker that lacks it is the last to be offered a shard.
    pub fn set_coordinator_reachable(&mut self, is_reachable: bool) {
        self.cx.vitals.load.lacks_coordinator = !is_reachable;
    }

    /// Call it again and again while the coordinator keeps one of this server's writes waiting.
    pub fn handle_slow_coordinator(&mut self, now: Time) {
        self.cx.coordinator_slow_at = Some(now);
    }

    /// Takes a crash report from the coordinator: every one, in order of version.
    pub fn handle_crash_report(
        &mut self,
        now: Time,
        version: ReportNumber,
        incident: Incident,
        out: &mut Outbox,
    ) {
        self.cx.env.now = now;
        self.cx.env.guard.note_report(version);
        let shard = self.cx.env.cluster.shard_of(incident.session);
        if let Some(shard) = self.shards.get_mut(usize::from(shard.0)) {
            shard.handle_crash_report(&mut self.cx, version, incident, out);
        }
    }

    /// Takes the coordinator's record that `session` has been released since `report`. A shard that
    /// loses its replicas forgets which reports it has acted on.
    pub fn handle_release(&mut self, report: ReportNumber, session: SessionId) {
        let shard = self.cx.env.cluster.shard_of(session);
        if let Some(shard) = self.shards.get_mut(usize::from(shard.0)) {
            shard.handle_release(&mut self.cx, report, session);
        }
    }

    /// Takes each entry of the coordinator's list of the store's runs. These and the placements must
    /// come in the coordinator's order, or a deposed leader could put the latest mark on an old copy.
    pub fn handle_store_run(&mut self, listed: ListedRun) {
        self.cx.vitals.store.listed = listed;
    }

    /// Whether it needs [`Worker::handle_current_map`], as after it has been frozen or cut off.
    pub fn needs_current_map(&self) -> bool {
        let Context { lease_check, lease, renewal, env, .. } = &self.cx;
        lease_check.needs_map(env.now)
            || lease.is_due(env.now)
            || renewal.is_overdue(env.now)
            || !self.cx.leavers.is_empty()
    }

    /// Says that it has been given every placement that the coordinator held at `as_of`.
    pub fn handle_current_map(&mut self, as_of: Time) {
        self.cx.lease_check.handle_current_map(as_of);
        self.cx.lease.renew(as_of);
        let due = self.cx.leavers.extract_if(.., |(heard_at, _)| *heard_at <= as_of);
        for (_, member) in Vec::from_iter(due) {
            admit(&mut self.cx, &member);
        }
    }
}

pub(super) fn admit<G: Game>(cx: &mut Context<G>, member: &Member) {
    if cx.gossip.admit(cx.env.now, member) {
        cx.io.links.connect(cx.env.now, member);
        cx.env.wall_clock.await_newcomer(cx.env.now);
        cx.io.links.set_near(|server| cx.gossip.view().is_near(server));
    }
}
