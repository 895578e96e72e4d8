//! One worker's part in one shard: its replica, its promise, and the role that it plays.
//!
//! ```text
//! Follower ── its claim is granted ──▶ Candidate ── its replica_set is named ──▶ Leader
//!     ▲──────────────────── it hears of any later epoch ───────────────────┘
//! ```

pub mod dirty;
pub mod progress;
mod proof;
mod receiver;
mod takeover;
pub mod transfer;
mod watch;

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::input::{Header, PROBE_BYTES};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Epoch, ShardId};

use self::progress::Progress;
use self::receiver::LogReceiver;
use self::takeover::Takeover;
use self::watch::Watch;
use crate::context::{Context, elapsed};
use crate::counters::{Count, Dropped};
use crate::disk::{Evicted, Lineage, ReadId};
use crate::fleet::balance::shard_weight;
use crate::incident::Incident;
use crate::leader::{Leader, NOTIFY_EVERY, Serving};
use crate::map::{Claim, Incarnation, Peer, Placement, Proposal, Version};
use crate::outbox::{Outbox, PlayerAddress};
use crate::peer::message::{FenceReply, Message};
use crate::replica::Replica;
use crate::replica::log::Position;

pub(crate) const PROPOSE_EVERY: Duration = Duration::from_millis(100);
/// Early in an epoch the log is kept longer: the last leader may yet come back as a follower.
const AWAIT_LAST_LEADER: Duration = Duration::from_secs(1);

pub(crate) struct Shard<G: Game> {
    pub id: ShardId,
    pub version: Version,
    pub placement: Placement,
    /// The last time that the game's code ended a leader of this shard, and for whom.
    pub crash_report: Option<Box<(Version, Incident)>>,
    proposed_at: Time,
    /// We take nothing from an earlier epoch. This needs no disk: after a restart we are another
    /// incarnation, whose acks no earlier leader counts.
    promised: Epoch,
    /// When we made that promise, or its candidate last said that it was still copying.
    promised_at: Time,
    pub replica: Option<Box<Replica<G>>>,
    /// Where the last replica that we dropped had got to.
    forgotten: Position,
    receiver: Option<LogReceiver>,
    progress: Vec<Progress>,
    role: Role,
}

enum Role {
    Follower(Box<Watch>),
    Candidate(Box<Takeover>),
    Leader(Box<Leader>),
}

impl<G: Game> Shard<G> {
    pub fn new(id: ShardId) -> Self {
        Shard {
            id,
            version: Version(0),
            placement: Placement::default(),
            crash_report: None,
            proposed_at: Time(0),
            promised: Epoch(0),
            promised_at: Time(0),
            replica: None,
            forgotten: Position::default(),
            receiver: None,
            progress: Vec::new(),
            role: Role::Follower(Box::default()),
        }
    }

    /// Takes the replica that the disk held. Nobody from before its epoch can be the leader.
    pub fn restore(&mut self, replica: Box<Replica<G>>) {
        self.promised = replica.log.position().epoch;
        self.replica = Some(replica);
    }

    pub fn leader(&self) -> Option<&Leader> {
        if let Role::Leader(leader) = &self.role { Some(leader) } else { None }
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        if let Role::Leader(leader) = &mut self.role { Some(leader) } else { None }
    }

    /// Whether this worker leads the shard or is about to.
    pub fn is_mine(&self, now: Time) -> bool {
        if let Role::Follower(watch) = &self.role { watch.expects_shard(now) } else { true }
    }

    /// Whether [`Shard::end_pass`] has nothing to do until a message or a placement comes.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.replica.is_none() && self.receiver.is_none() && matches!(self.role, Role::Follower(_))
    }

    /// What the shard counts for when load is evened out.
    pub fn weight(&self) -> u32 {
        let followed = || self.replica.as_ref().map_or(0, |replica| replica.sessions.len() as u32);
        shard_weight(self.leader().map_or_else(followed, Leader::playing))
    }

    /// All that a leader's work needs, if this worker is the leader.
    #[inline]
    pub fn serving<'a>(
        &'a mut self,
        cx: &'a mut Context<G>,
        out: &'a mut Outbox,
    ) -> Option<Serving<'a, G>> {
        let Role::Leader(leader) = &mut self.role else { return None };
        Some(Serving {
            shard: self.id,
            epoch: self.promised,
            version: self.version,
            placement: &self.placement,
            leader,
            replica: self.replica.as_mut()?,
            progress: &mut self.progress,
            cx,
            out,
        })
    }

    pub fn handle_placement(
        &mut self,
        cx: &mut Context<G>,
        version: Version,
        placement: Placement,
        out: &mut Outbox,
    ) {
        if version <= self.version {
            return;
        }
        let era_before = self.placement.era;
        (self.version, self.placement, self.proposed_at) = (version, placement, Time(0));
        let Some(claim) = self.placement.latest_claim() else { return };
        let is_new = self.promise(cx, claim.epoch, out);
        if claim != (Claim { epoch: self.promised, by: cx.me }) {
            return;
        }
        match (&self.role, self.placement.claim, &self.replica) {
            (_, Some(_), _) if is_new => self.role = Role::Candidate(Box::new(Takeover::new())),
            (Role::Candidate(takeover), None, Some(replica)) if takeover.is_seeding() => {
                let failover = !takeover.willing && self.promised > Epoch(1);
                if failover {
                    let (shard, epoch, sessions) =
                        (self.id.0, self.promised.0, replica.sessions.len());
                    tracing::info!(shard, epoch, sessions, "took over from a lost leader");
                    cx.count(Count::Failovers);
                } else if takeover.willing {
                    cx.count(Count::Handovers);
                }
                self.role = Role::Leader(Box::new(Leader::new(cx, replica, &self.progress)));
                if let Some(mut serving) = self.serving(cx, out) {
                    serving.announce();
                    // We were named in that era. Another loss may have been accepted since, and
                    // a salvaged replica must not be served meanwhile in the era that it rolls
                    // back.
                    serving.enter_era(era_before);
                }
            }
            _ => {}
        }
        self.serving(cx, out).iter_mut().for_each(Serving::follow_placement);
        self.follow_crash_report(cx, out);
    }

    /// A new leader must do this before it takes any input, or it would end as the last one did.
    pub fn follow_crash_report(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        if let Some((version, incident)) = self.crash_report.as_deref().cloned()
            && let Some(mut serving) = self.serving(cx, out)
        {
            serving.follow_crash_report(version, &incident);
        }
    }

    /// Leaves every earlier epoch behind, and returns whether `epoch` was news.
    #[inline]
    fn promise(&mut self, cx: &Context<G>, epoch: Epoch, out: &mut Outbox) -> bool {
        if epoch <= self.promised {
            return false;
        }
        (self.promised, self.promised_at, self.receiver) = (epoch, cx.now, None);
        self.step_down(out);
        true
    }

    /// Replies that were still held are never sent: the next leader may not have their entries.
    pub fn step_down(&mut self, out: &mut Outbox) {
        self.progress.clear();
        if let Role::Leader(leader) =
            std::mem::replace(&mut self.role, Role::Follower(Box::default()))
        {
            leader.fail_requests(out);
        }
    }

    #[inline]
    pub fn handle_message(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        epoch: Epoch,
        message: Message,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        if matches!(message, Message::LogProbe | Message::Fence) {
            self.promise(cx, epoch, out);
        }
        // A deposed leader may not know it yet. If we acked its entries, it would show a client a
        // state that its successor never saw.
        if epoch != self.promised {
            return Err(Dropped::StaleEpoch);
        }
        let (watching, is_source) = match &self.role {
            Role::Follower(_) => (true, true),
            Role::Candidate(takeover) => (false, takeover.pulls_from(from)),
            Role::Leader(_) => (false, false),
        };
        match message {
            Message::LogProbe if is_source => self.handle_log_probe(cx, from),
            Message::Append { offset, bytes } if is_source => {
                self.handle_append(cx, from, offset, bytes)?;
            }
            Message::Chunk { transfer, offset, bytes } if is_source => {
                self.handle_chunk(cx, from, (transfer, offset), bytes)?;
            }
            Message::LowWaterMark(offset) if is_source => {
                self.replica
                    .iter_mut()
                    .for_each(|replica| replica.low_water_mark = offset.min(replica.log.end()));
            }
            Message::LogProbeReply(_) | Message::Ack { .. } | Message::ChunkAck { .. } => {
                let progress = self.progress.iter_mut().find(|progress| progress.to == from);
                if let (Some(progress), Some(replica)) = (progress, &self.replica) {
                    progress.handle(cx.now, replica, message);
                }
            }
            Message::PreVote => self.handle_pre_vote(cx, from, epoch),
            Message::PreVoteGranted(fence_reply) => {
                self.handle_pre_vote_granted(cx, from, fence_reply, out)
            }
            Message::Fence if watching => self.handle_fence(cx, from),
            Message::Fenced(fence_reply) => self.handle_fenced(from, fence_reply),
            Message::Pull if watching && self.progress.is_empty() => {
                self.progress.push(Progress::new(cx.now, from));
            }
            Message::TransferLeadership { weight, donor_weight } => {
                self.handle_offer(cx, from, (weight, donor_weight), out);
            }
            Message::DropReplica(lineage) if watching => self.forget(cx, lineage),
            Message::Copying if watching => self.promised_at = cx.now,
            _ => self.serving(cx, out).iter_mut().for_each(|it| it.handle_message(from, message)),
        }
        Ok(())
    }

    /// A player's packet for a shard that we hold but do not serve: say who does.
    pub fn redirect(
        &mut self,
        cx: &mut Context<G>,
        from: PlayerAddress,
        header: Header,
        packet: &mut [u8],
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        // In a takeover, or after its own restart, a worker may lack connections that live on. It
        // must not send their clients off to log in.
        let leader = self.placement.latest_claim().filter(|_| self.placement.claim.is_none());
        let is_settled = leader.is_some_and(|claim| claim.by.worker != cx.me.worker);
        let unknown = if is_settled { Dropped::UnknownSession } else { Dropped::NotLeader };
        let session =
            self.replica.as_mut().and_then(|replica| replica.sessions.get_mut(header.slot));
        let connection = session.and_then(|it| it.connection.as_mut()).ok_or(unknown)?;
        let may_answer = packet.len() >= PROBE_BYTES || from == connection.address;
        connection.open(header, packet)?;
        if !may_answer || !elapsed(&mut connection.notified_at, cx.now, NOTIFY_EVERY) {
            return Err(Dropped::NotLeader);
        }
        let notice = Notice::Route(cx.route(self.version, &self.placement));
        out.to_players.push(from, |out| notice.write(&connection.key, &mut cx.entropy, out));
        if let Some(replica_set) = self.placement.active.as_ref().filter(|_| header.probe) {
            cx.send(
                replica_set.leader,
                self.id,
                replica_set.epoch,
                Message::Unreachable(header.slot),
            );
        }
        Ok(())
    }

    pub fn handle_read(
        &mut self,
        cx: &mut Context<G>,
        read: ReadId,
        found: &[Evicted],
        out: &mut Outbox,
    ) {
        self.progress.iter_mut().for_each(|progress| progress.handle_page(read, found));
        self.serving(cx, out).iter_mut().for_each(|it| it.handle_read(read, found));
    }

    /// Sends all that this pass has made ready.
    #[inline]
    pub fn end_pass(&mut self, cx: &mut Context<G>, write_log: bool, out: &mut Outbox) {
        if matches!(self.role, Role::Candidate(_)) {
            self.take_over(cx, out);
        }
        self.flush_acks(cx);
        self.prepare_to_inherit(cx);
        let Some(replica) = &mut self.replica else { return };
        if write_log {
            replica.write_log(cx);
        }
        let can_wait = matches!(&self.role, Role::Leader(leader) if leader.is_at_ease(cx));
        for progress in &mut self.progress {
            progress.flush(cx, (self.id, self.promised), replica, can_wait);
        }
        self.serving(cx, out).iter_mut().for_each(Serving::release);
    }

    /// The work that is done by the clock, about every tick.
    pub fn run_timers(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        if let Some(mut serving) = self.serving(cx, out) {
            serving.sweep();
            serving.tend_replica_set();
            self.announce_low_water_mark(cx);
        } else if matches!(self.role, Role::Follower(_)) {
            self.watch(cx, out);
            // A candidate that no longer listens must not hold our log, or our patience.
            self.progress.retain(|progress| !progress.is_stuck(cx.now));
            self.receiver
                .take_if(|it| it.is_transferring() && cx.now - it.heard_at > 10 * PROPOSE_EVERY);
        }
        if let Some(replica) = &mut self.replica {
            let end = replica.log.end();
            replica.trim(self.progress.iter().map(|it| it.needs_from(end)).min().unwrap_or(end));
        }
    }

    /// Lets every replica forget the log that all of them have, every few ticks. Not while a
    /// follower is missing: if it is back soon, the log will spare it a snapshot.
    fn announce_low_water_mark(&mut self, cx: &mut Context<G>) {
        let followers = self.progress.iter().filter(|progress| !progress.is_transferring());
        if let (Some(replica), Some(low_water_mark)) =
            (&mut self.replica, followers.clone().map(|progress| progress.durable).min())
            && low_water_mark > replica.low_water_mark + replica.log_bytes_in(1) as u64
            && followers.clone().count() >= usize::from(cx.settings.followers)
            && cx.now - self.promised_at > AWAIT_LAST_LEADER
        {
            replica.low_water_mark = low_water_mark;
            followers.for_each(|it| {
                cx.send(it.to, self.id, self.promised, Message::LowWaterMark(low_water_mark))
            });
        }
    }

    /// This worker did not run for a while.
    pub fn excuse(&mut self, now: Time) {
        self.progress.iter_mut().for_each(|progress| progress.excuse(now));
    }

    fn fence_reply(&self) -> FenceReply {
        let position = self.replica.as_ref().map(|replica| replica.log.position());
        let since =
            self.replica.as_ref().map_or(Incarnation(u32::MAX), |replica| replica.unbroken_since);
        FenceReply { position, unbroken_since: since }
    }

    /// The furthest that any replica of ours has been in this incarnation.
    fn highest(&self) -> Position {
        self.fence_reply().position.unwrap_or(self.forgotten)
    }

    /// Deletes what we have of `lineage`. A replica of any other is only set aside.
    fn forget(&mut self, cx: &mut Context<G>, lineage: Lineage) {
        if let Some(replica) = self.replica.as_mut().filter(|replica| replica.lineage != lineage) {
            replica.set_aside(cx);
        }
        self.drop_replica();
        cx.disk.forget(self.id, lineage);
    }

    /// Drops the replica from memory. The caller tells the disk what to do with its own.
    fn drop_replica(&mut self) {
        self.forgotten = self.highest();
        (self.replica, self.receiver) = (None, None);
        self.progress.clear();
    }

    fn say(&self, cx: &mut Context<G>, to: Peer, message: Message) {
        cx.send(to, self.id, self.promised, message);
    }

    /// The other workers of the last active replica set, in their latest incarnations.
    fn replica_set_as_it_runs_now(&self, cx: &Context<G>) -> Vec<Peer> {
        let members = self.placement.active.iter().flat_map(|replica_set| replica_set.members());
        members.filter_map(|it| cx.fleet.latest(it.worker)).filter(|it| *it != cx.me).collect()
    }

    fn ask_replica_set(&self, cx: &mut Context<G>, epoch: Epoch, message: Message) {
        for member in self.replica_set_as_it_runs_now(cx) {
            cx.send(member, self.id, epoch, message);
        }
    }

    fn propose(&mut self, now: Time, placement: Placement, out: &mut Outbox) {
        // If we have promised beyond our map, the map is old and the proposal would fail.
        let is_current = self.placement.latest_claim().is_none_or(|it| it.epoch == self.promised);
        if is_current && elapsed(&mut self.proposed_at, now, PROPOSE_EVERY) {
            out.proposals.push(Proposal { shard: self.id, expected: self.version, placement });
        }
    }
}
