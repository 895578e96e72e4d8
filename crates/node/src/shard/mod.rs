//! One worker's part in one shard: its copy, its promise, and the role that it plays.
//!
//! ```text
//! Watching ── its claim is granted ──▶ Claiming ── its crew is named ──▶ Owning
//!     ▲──────────────────── it hears of any later epoch ───────────────────┘
//! ```

mod intake;
mod proof;
pub mod stirred;
pub mod stream;
mod takeover;
pub mod transfer;
mod watch;

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::input::{Header, PROBE_BYTES};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Epoch, ShardId};

use self::intake::Intake;
use self::stream::Stream;
use self::takeover::Takeover;
use self::watch::Watch;
use crate::context::{Context, elapsed};
use crate::copy::ShardCopy;
use crate::copy::log::Position;
use crate::counters::{Count, Dropped};
use crate::disk::{Lineage, Parked, ReadId};
use crate::fleet::balance::shard_weight;
use crate::incident::Incident;
use crate::map::{Claim, Incarnation, Peer, Placement, Proposal, Version};
use crate::outbox::{Outbox, PlayerAddress};
use crate::owner::{NOTIFY_EVERY, Owner, Serving};
use crate::peer::message::{Evidence, Word};

pub(crate) const PROPOSE_EVERY: Duration = Duration::from_millis(100);
/// Early in an epoch the log is kept longer: the last owner may yet come back as a follower.
const AWAIT_LAST_OWNER: Duration = Duration::from_secs(1);

pub(crate) struct Shard<G: Game> {
    pub id: ShardId,
    pub version: Version,
    pub placement: Placement,
    /// The last time that the game's code ended an owner of this shard, and for whom.
    pub crash_report: Option<Box<(Version, Incident)>>,
    proposed_at: Time,
    /// We take nothing from an earlier epoch. This needs no disk: after a restart we are another
    /// incarnation, whose acks no earlier leader counts.
    promised: Epoch,
    /// When we made that promise, or its claimant last said that it was still copying.
    promised_at: Time,
    pub copy: Option<Box<ShardCopy<G>>>,
    /// Where the last copy that we dropped had got to.
    forgotten: Position,
    intake: Option<Intake>,
    streams: Vec<Stream>,
    role: Role,
}

enum Role {
    Watching(Box<Watch>),
    Claiming(Box<Takeover>),
    Owning(Box<Owner>),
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
            copy: None,
            forgotten: Position::default(),
            intake: None,
            streams: Vec::new(),
            role: Role::Watching(Box::default()),
        }
    }

    /// Takes the copy that the disk held. Nobody from before its epoch can be the leader.
    pub fn restore(&mut self, copy: Box<ShardCopy<G>>) {
        self.promised = copy.log.position().epoch;
        self.copy = Some(copy);
    }

    pub fn owner(&self) -> Option<&Owner> {
        if let Role::Owning(owner) = &self.role { Some(owner) } else { None }
    }

    pub fn owner_mut(&mut self) -> Option<&mut Owner> {
        if let Role::Owning(owner) = &mut self.role { Some(owner) } else { None }
    }

    /// Whether this worker owns the shard or is about to.
    pub fn is_mine(&self, now: Time) -> bool {
        if let Role::Watching(watch) = &self.role { watch.expects_shard(now) } else { true }
    }

    /// Whether [`Shard::end_pass`] has nothing to do until a word or a placement comes.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.copy.is_none() && self.intake.is_none() && matches!(self.role, Role::Watching(_))
    }

    /// What the shard counts for when load is evened out.
    pub fn weight(&self) -> u32 {
        let followed = || self.copy.as_ref().map_or(0, |copy| copy.roster.len() as u32);
        shard_weight(self.owner().map_or_else(followed, Owner::playing))
    }

    /// All that an owner's work needs, if this worker is the owner.
    #[inline]
    pub fn serving<'a>(
        &'a mut self,
        cx: &'a mut Context<G>,
        out: &'a mut Outbox,
    ) -> Option<Serving<'a, G>> {
        let Role::Owning(owner) = &mut self.role else { return None };
        Some(Serving {
            shard: self.id,
            epoch: self.promised,
            version: self.version,
            placement: &self.placement,
            owner,
            copy: self.copy.as_mut()?,
            streams: &mut self.streams,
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
        let Some(leader) = self.placement.leader() else { return };
        let is_new = self.promise(cx, leader.epoch, out);
        if leader != (Claim { epoch: self.promised, by: cx.me }) {
            return;
        }
        match (&self.role, self.placement.claim, &self.copy) {
            (_, Some(_), _) if is_new => self.role = Role::Claiming(Box::new(Takeover::new())),
            (Role::Claiming(takeover), None, Some(copy)) if takeover.is_seeding() => {
                let failover = !takeover.willing && self.promised > Epoch(1);
                if failover {
                    let (shard, epoch, sessions) = (self.id.0, self.promised.0, copy.roster.len());
                    tracing::info!(shard, epoch, sessions, "took over from a lost owner");
                    cx.count(Count::Failovers);
                } else if takeover.willing {
                    cx.count(Count::Handovers);
                }
                self.role = Role::Owning(Box::new(Owner::new(cx, copy, &self.streams)));
                if let Some(mut serving) = self.serving(cx, out) {
                    serving.announce();
                    // We were named in that era. Another loss may have been accepted since, and
                    // a salvaged copy must not be served meanwhile in the era that it rolls back.
                    serving.enter_era(era_before);
                }
            }
            _ => {}
        }
        self.serving(cx, out).iter_mut().for_each(Serving::follow_placement);
        self.follow_crash_report(cx, out);
    }

    /// A new owner must do this before it takes any input, or it would end as the last one did.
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
        (self.promised, self.promised_at, self.intake) = (epoch, cx.now, None);
        self.step_down(out);
        true
    }

    /// Replies that were still held are never sent: the next owner may not have their entries.
    pub fn step_down(&mut self, out: &mut Outbox) {
        self.streams.clear();
        if let Role::Owning(owner) =
            std::mem::replace(&mut self.role, Role::Watching(Box::default()))
        {
            owner.fail_requests(out);
        }
    }

    #[inline]
    pub fn handle_word(
        &mut self,
        cx: &mut Context<G>,
        from: Peer,
        epoch: Epoch,
        word: Word,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        if matches!(word, Word::Greet | Word::Fence) {
            self.promise(cx, epoch, out);
        }
        // A deposed owner may not know it yet. If we acked its entries, it would show a client a
        // state that its successor never saw.
        if epoch != self.promised {
            return Err(Dropped::StaleEpoch);
        }
        let (watching, is_source) = match &self.role {
            Role::Watching(_) => (true, true),
            Role::Claiming(takeover) => (false, takeover.pulls_from(from)),
            Role::Owning(_) => (false, false),
        };
        match word {
            Word::Greet if is_source => self.handle_greet(cx, from),
            Word::Append { offset, bytes } if is_source => {
                self.handle_append(cx, from, offset, bytes)?;
            }
            Word::Chunk { transfer, offset, bytes } if is_source => {
                self.handle_chunk(cx, from, (transfer, offset), bytes)?;
            }
            Word::Common(offset) if is_source => {
                self.copy.iter_mut().for_each(|copy| copy.common = offset.min(copy.log.end()));
            }
            Word::Stand(_) | Word::Ack { .. } | Word::ChunkAck { .. } => {
                let stream = self.streams.iter_mut().find(|stream| stream.to == from);
                if let (Some(stream), Some(copy)) = (stream, &self.copy) {
                    stream.handle(cx.now, copy, word);
                }
            }
            Word::Canvass => self.handle_canvass(cx, from, epoch),
            Word::Agree(evidence) => self.handle_agree(cx, from, evidence, out),
            Word::Fence if watching => self.handle_fence(cx, from),
            Word::Fenced(evidence) => self.handle_fenced(from, evidence),
            Word::Pull if watching && self.streams.is_empty() => {
                self.streams.push(Stream::new(cx.now, from));
            }
            Word::Offer { weight, donor_weight } => {
                self.handle_offer(cx, from, (weight, donor_weight), out);
            }
            Word::Release(lineage) if watching => self.forget(cx, lineage),
            Word::Copying if watching => self.promised_at = cx.now,
            _ => self.serving(cx, out).iter_mut().for_each(|it| it.handle_word(from, word)),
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
        let leader = self.placement.leader().filter(|_| self.placement.claim.is_none());
        let is_settled = leader.is_some_and(|leader| leader.by.worker != cx.me.worker);
        let unknown = if is_settled { Dropped::UnknownSession } else { Dropped::NotOwner };
        let session = self.copy.as_mut().and_then(|copy| copy.roster.get_mut(header.slot));
        let connection = session.and_then(|it| it.connection.as_mut()).ok_or(unknown)?;
        let may_answer = packet.len() >= PROBE_BYTES || from == connection.address;
        connection.open(header, packet)?;
        if !may_answer || !elapsed(&mut connection.notified_at, cx.now, NOTIFY_EVERY) {
            return Err(Dropped::NotOwner);
        }
        let notice = Notice::Route(cx.route(self.version, &self.placement));
        out.to_players.push(from, |out| notice.write(&connection.key, &mut cx.entropy, out));
        if let Some(crew) = self.placement.active.as_ref().filter(|_| header.probe) {
            cx.send(crew.owner, self.id, crew.epoch, Word::Complaint(header.slot));
        }
        Ok(())
    }

    pub fn handle_read(
        &mut self,
        cx: &mut Context<G>,
        read: ReadId,
        found: &[Parked],
        out: &mut Outbox,
    ) {
        self.streams.iter_mut().for_each(|stream| stream.handle_page(read, found));
        self.serving(cx, out).iter_mut().for_each(|it| it.handle_read(read, found));
    }

    /// Sends all that this pass has made ready.
    #[inline]
    pub fn end_pass(&mut self, cx: &mut Context<G>, write_log: bool, out: &mut Outbox) {
        if matches!(self.role, Role::Claiming(_)) {
            self.take_over(cx, out);
        }
        self.flush_acks(cx);
        self.prepare_to_inherit(cx);
        let Some(copy) = &mut self.copy else { return };
        if write_log {
            copy.write_log(cx);
        }
        let can_wait = matches!(&self.role, Role::Owning(owner) if owner.is_at_ease(cx));
        for stream in &mut self.streams {
            stream.flush(cx, (self.id, self.promised), copy, can_wait);
        }
        self.serving(cx, out).iter_mut().for_each(Serving::release);
    }

    /// The work that is done by the clock, about every tick.
    pub fn run_timers(&mut self, cx: &mut Context<G>, out: &mut Outbox) {
        if let Some(mut serving) = self.serving(cx, out) {
            serving.sweep();
            serving.tend_crew();
            self.tell_what_is_common(cx);
        } else if matches!(self.role, Role::Watching(_)) {
            self.watch(cx, out);
            // A claimant that no longer listens must not hold our log, or our patience.
            self.streams.retain(|stream| !stream.is_stuck(cx.now));
            self.intake.take_if(|it| it.is_copying() && cx.now - it.heard_at > 10 * PROPOSE_EVERY);
        }
        if let Some(copy) = &mut self.copy {
            let end = copy.log.end();
            copy.trim(self.streams.iter().map(|it| it.needs_from(end)).min().unwrap_or(end));
        }
    }

    /// Lets every replica forget the log that all of them have, every few ticks. Not while a
    /// follower is missing: if it is back soon, the log will spare it a snapshot.
    fn tell_what_is_common(&mut self, cx: &mut Context<G>) {
        let followers = self.streams.iter().filter(|stream| !stream.is_copying());
        if let (Some(copy), Some(common)) =
            (&mut self.copy, followers.clone().map(|stream| stream.saved).min())
            && common > copy.common + copy.log_bytes_in(1) as u64
            && followers.clone().count() >= usize::from(cx.settings.followers)
            && cx.now - self.promised_at > AWAIT_LAST_OWNER
        {
            copy.common = common;
            followers.for_each(|it| cx.send(it.to, self.id, self.promised, Word::Common(common)));
        }
    }

    /// This worker did not run for a while.
    pub fn excuse(&mut self, now: Time) {
        self.streams.iter_mut().for_each(|stream| stream.excuse(now));
    }

    fn evidence(&self) -> Evidence {
        let position = self.copy.as_ref().map(|copy| copy.log.position());
        let since = self.copy.as_ref().map_or(Incarnation(u32::MAX), |copy| copy.unbroken_since);
        Evidence { position, unbroken_since: since }
    }

    /// The furthest that any copy of ours has been in this incarnation.
    fn highest(&self) -> Position {
        self.evidence().position.unwrap_or(self.forgotten)
    }

    /// Deletes what we have of `lineage`. A copy of any other is only set aside.
    fn forget(&mut self, cx: &mut Context<G>, lineage: Lineage) {
        if let Some(copy) = self.copy.as_mut().filter(|copy| copy.lineage != lineage) {
            copy.set_aside(cx);
        }
        self.drop_copy();
        cx.disk.forget(self.id, lineage);
    }

    /// Drops the copy from memory. The caller tells the disk what to do with its own.
    fn drop_copy(&mut self) {
        self.forgotten = self.highest();
        (self.copy, self.intake) = (None, None);
        self.streams.clear();
    }

    fn say(&self, cx: &mut Context<G>, to: Peer, word: Word) {
        cx.send(to, self.id, self.promised, word);
    }

    /// The other workers of the last active crew, in their latest incarnations.
    fn crew_as_it_runs_now(&self, cx: &Context<G>) -> Vec<Peer> {
        let members = self.placement.active.iter().flat_map(|crew| crew.members());
        members.filter_map(|it| cx.fleet.latest(it.worker)).filter(|it| *it != cx.me).collect()
    }

    fn ask_crew(&self, cx: &mut Context<G>, epoch: Epoch, word: Word) {
        for member in self.crew_as_it_runs_now(cx) {
            cx.send(member, self.id, epoch, word);
        }
    }

    fn propose(&mut self, now: Time, placement: Placement, out: &mut Outbox) {
        // If we have promised beyond our map, the map is old and the proposal would fail.
        let is_current = self.placement.leader().is_none_or(|it| it.epoch == self.promised);
        if is_current && elapsed(&mut self.proposed_at, now, PROPOSE_EVERY) {
            out.proposals.push(Proposal { shard: self.id, expected: self.version, placement });
        }
    }
}
