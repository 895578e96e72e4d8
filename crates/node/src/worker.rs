//! One core's share of the cluster: where each event goes, and what runs by the clock.

use std::sync::Arc;
use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Lead, TICK, Time, Zeroable};
use surefoot_wire::input::Header;
use surefoot_wire::notice::Route;
use surefoot_wire::{Entropy, Kind, ShardId};

use crate::admin::{Failure, Request, RequestId, Response};
use crate::context::{Context, elapsed};
use crate::counters::{Counters, Dropped};
use crate::disk::{self, Batch, Recovered};
use crate::disk_queue::{self, DiskQueue};
use crate::fleet::fitness::Fitness;
use crate::fleet::gossip::Fleet;
use crate::gate::HandshakeGate;
use crate::guard::Guard;
use crate::incident::{Call, Incident};
use crate::leader::Census;
use crate::map::{Cluster, Member, Peer, Placement, Version};
use crate::outbox::{Outbox, PlayerAddress};
use crate::peer::links::Links;
use crate::peer::message::Frame;
use crate::pressure::{Pressure, Queue};
use crate::replica::Replica;
use crate::settings::{Keys, Saved, Settings};
use crate::shard::Shard;
use crate::shard::dirty::DirtySet;
use crate::status::{Load, Status};
use crate::wall_clock::WallClock;

const PLAN_EVERY: Duration = Duration::from_millis(100);
/// How far the disk trails when replies do not wait for it.
const LAZY_WRITE_EVERY: Duration = Duration::from_millis(50);
/// A gap between passes longer than this means that the process was frozen or starved.
const PAUSE: Duration = Duration::from_millis(80);
/// Catching up on a dead leader's sessions gets about half of the time, so our own go on.
const DEFERRED_STEPS_PER_MS: usize = 2_000;
/// Or, when they need most of it, about what those sessions will take once they are ours.
const SPARING_DEFERRED_STEPS_PER_MS: usize = 500;
/// Checkpoints stop for this round once they have copied this many sessions.
const CHECKPOINT_SESSIONS: usize = 128;

/// What a worker needs to start.
pub struct Setup {
    /// Who it is. The incarnation must have been registered, and never used before.
    pub me: Peer,
    /// The cluster that it is part of.
    pub cluster: Cluster,
    /// They must pass [`Settings::check`].
    pub settings: Settings,
    /// The keys in force.
    pub keys: Keys,
    /// From the operating system, outside a simulation.
    pub random_seed: [u8; 32],
    /// The wall clock at the start. See [`Worker::set_wall_clock`].
    pub unix_ms: u64,
}

/// The logic of one thread, which has two UDP ports and a disk of its own.
///
/// Work in passes: read the clock, call `handle_*` for all that has arrived, call
/// [`Worker::end_pass`], send what is in the [`Outbox`], and submit [`Worker::poll_disk`]'s
/// batch. Make a pass at least every 5 ms.
pub struct Worker<G: Game> {
    cx: Context<G>,
    /// Every shard of the cluster, by ID, though most hold only their placement.
    shards: Vec<Shard<G>>,
    dirty: DirtySet,
    gate: HandshakeGate,
    fitness: Fitness,
    passed_at: Time,
    timers_ran_at: Time,
    planned_at: Time,
    wrote_at: Time,
}

impl<G: Game> Worker<G> {
    /// Starts with what the disk held. None of that counts in a quorum until a leader has
    /// brought it up to date and named this incarnation.
    pub fn new(now: Time, game: Arc<G>, setup: Setup, recovered: Vec<Recovered>) -> Self {
        const { surefoot_game::fits::<G>() };
        let Setup { me, cluster, settings, keys, random_seed, unix_ms } = setup;
        let mut entropy = Entropy::new(random_seed);
        let mut shards: Vec<_> = (0..cluster.shards.max(1)).map(ShardId).map(Shard::new).collect();
        let mut cx = Context {
            now,
            wall_clock: WallClock::new(now, unix_ms),
            game,
            guard: Arc::new(Guard::new(size_of::<G::Input>())),
            me,
            cluster,
            keys,
            mac_key: entropy.bytes(),
            entropy,
            links: Links::new(me, &settings),
            fleet: Fleet::new(me),
            copyset: Default::default(),
            disk: DiskQueue::new(),
            transfers: Default::default(),
            counters: Counters::default(),
            load: Load { session_limit: settings.max_sessions_per_worker, ..Load::default() },
            settings,
            weight: 0,
            pressure: Pressure::default(),
            crowded_since: None,
            has_slow_links: false,
            fillers_held_until: now,
            deferred_budget: 0,
            before_step: Zeroable::zeroed(),
        };
        for recovered in recovered {
            let shard = shards.get_mut(usize::from(recovered.shard.0));
            if let (Some(shard), Ok(mut replica)) = (shard, Replica::recover(&mut cx, &recovered)) {
                replica.checkpoint(&mut cx, false);
                replica.trim(u64::MAX);
                shard.restore(replica);
            } else {
                tracing::error!(shard = recovered.shard.0, "setting aside an unreadable replica");
                cx.disk.quarantine(recovered.shard, &recovered.checkpoint, &recovered.log);
            }
        }
        Worker {
            cx,
            dirty: DirtySet::all(shards.len() as u16),
            shards,
            gate: HandshakeGate::new(),
            fitness: Fitness::default(),
            passed_at: now,
            timers_ran_at: Time(0),
            planned_at: Time(0),
            wrote_at: now,
        }
    }

    /// Says that a player's packet is coming, so that its session can be on its way from memory
    /// while others are handled. It only saves time.
    #[inline]
    pub fn prefetch(&self, packet: &[u8], lead: Lead) {
        if let Ok(header) = Header::read(packet)
            && !self.sheds(header)
            && let Some(shard) = self.shards.get(usize::from(header.shard.0))
            && let (Some(leader), Some(replica)) = (shard.leader(), &shard.replica)
            && let Some(session) = replica.sessions.get(header.slot)
        {
            // Only the nearer hint asks the game. If that panics, the step will too, and deal with it.
            match lead {
                Lead::Far => session.prefetch(lead),
                Lead::Near => {
                    _ = self.cx.guard.run(session.id, Call::Footprint, || session.prefetch(lead));
                }
            }
            leader.prefetch_local(header.slot, bytes_of(&session.state), lead);
        }
    }

    /// Takes a datagram from the players' port, and decrypts it in place.
    #[inline]
    pub fn handle_player(
        &mut self,
        now: Time,
        from: PlayerAddress,
        packet: &mut [u8],
        out: &mut Outbox,
    ) {
        self.cx.now = now;
        if let Err(why) = self.route_player(from, packet, out) {
            self.cx.counters.dropped[why] += 1;
        }
    }

    #[inline]
    fn route_player(
        &mut self,
        from: PlayerAddress,
        packet: &mut [u8],
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        match Kind::of(packet)? {
            Kind::Input | Kind::Probe => {
                let header = Header::read(packet)?;
                if self.sheds(header) {
                    return Err(Dropped::Shed);
                }
                let cx = &mut self.cx;
                let shard = self.shards.get_mut(usize::from(header.shard.0));
                let shard = shard.ok_or(Dropped::UnknownSession)?;
                let outcome = match shard.serving(cx, out) {
                    Some(mut serving) => serving.handle_inputs(from, header, packet),
                    None => shard.redirect(cx, from, header, packet, out),
                };
                if matches!(outcome, Err(Dropped::UnknownSession | Dropped::Forged)) {
                    self.gate.reset(cx.now, from, header, out);
                }
                outcome
            }
            Kind::Join => self.gate.handle_join(&mut self.cx, &mut self.shards, from, packet, out),
            _ => Err(Dropped::Malformed),
        }
    }

    /// Going by its number, no client loses two packets in a row, nor one that it will not repeat.
    #[inline]
    fn sheds(&self, header: Header) -> bool {
        self.cx.pressure.queue >= Queue::Shedding && !header.probe && header.number % 2 == 1
    }

    /// Takes a datagram from the peers' port, and decrypts it in place.
    pub fn handle_peer(&mut self, now: Time, packet: &mut [u8], out: &mut Outbox) {
        self.cx.now = now;
        if let Err(why) = self.route_peer(packet, out) {
            self.cx.counters.dropped[why] += 1;
        }
    }

    fn route_peer(&mut self, packet: &mut [u8], out: &mut Outbox) -> Result<(), Dropped> {
        let cx = &mut self.cx;
        let (from, mut messages) = cx.links.open(cx.now, &cx.keys.peers, packet)?;
        while !messages.is_empty() {
            match Frame::read(&mut messages)? {
                Frame::Gossip(gossip) => cx.fleet.hear(cx.now, gossip)?,
                Frame::Shard { shard, epoch, message } => {
                    let shard = self.shards.get_mut(usize::from(shard.0));
                    let shard = shard.ok_or(Dropped::Malformed)?;
                    self.dirty.add(shard.id);
                    if let Err(why) = shard.handle_message(cx, from, epoch, message, out) {
                        cx.counters.dropped[why] += 1;
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes a member's record from the coordinator: every one, this server's too, and each change.
    pub fn handle_member(&mut self, now: Time, member: Member) {
        self.cx.now = now;
        if self.cx.fleet.admit(&member) {
            self.cx.links.connect(&member);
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
        self.cx.now = now;
        if let Some(shard) = self.shards.get_mut(usize::from(shard.0)) {
            self.dirty.add(shard.id);
            shard.handle_placement(&mut self.cx, version, placement, out);
        }
    }

    /// Takes a shard's latest crash report from the coordinator. Versions may be skipped or repeated.
    pub fn handle_crash_report(
        &mut self,
        now: Time,
        shard: ShardId,
        version: Version,
        incident: Incident,
        out: &mut Outbox,
    ) {
        self.cx.now = now;
        if let Some(shard) = self.shards.get_mut(usize::from(shard.0)) {
            shard.crash_report = Some(Box::new((version, incident)));
            shard.follow_crash_report(&mut self.cx, out);
        }
    }

    /// Takes an answer from the disk.
    pub fn handle_disk(&mut self, now: Time, event: disk::Event, out: &mut Outbox) {
        self.cx.now = now;
        match event {
            disk::Event::Synced(batch) => self.cx.disk.synced(batch),
            disk::Event::Read(read, found) => {
                if let Some(shard) = self.shards.get_mut(usize::from(disk_queue::shard_of(read).0))
                {
                    shard.handle_read(&mut self.cx, read, &found, out);
                }
            }
            disk::Event::Failed(why) => {
                tracing::error!(
                    why,
                    "the disk has failed: giving every shard away until restarted"
                );
                self.cx.disk.fail();
            }
        }
    }

    /// Takes a request from the HTTP API. Its response will appear in an [`Outbox`].
    pub fn handle_request(&mut self, now: Time, id: RequestId, request: Request, out: &mut Outbox) {
        self.cx.now = now;
        let shard = self.shards.get_mut(usize::from(request.shard(&self.cx.cluster).0));
        if let Request::Copy { .. } = request {
            let position =
                shard.and_then(|it| it.replica.as_ref()).map(|replica| replica.log.position());
            return out
                .responses
                .push((id, Response::Copy(position.map(|it| (it.epoch, it.offset)))));
        }
        match shard.and_then(|shard| shard.serving(&mut self.cx, out)) {
            Some(mut serving) => serving.handle_request(id, request),
            None => out.responses.push((id, Response::Failed(Failure::NotLeader))),
        }
    }

    /// Runs the timers that are due, sends the log and the acks, and releases committed replies.
    pub fn end_pass(&mut self, now: Time, out: &mut Outbox) {
        self.cx.now = now;
        let gap = now - std::mem::replace(&mut self.passed_at, now);
        if gap > PAUSE {
            self.excuse(gap);
        }
        if elapsed(&mut self.timers_ran_at, now, TICK) {
            self.run_timers(out);
        }
        let cx = &mut self.cx;
        let rate = if cx.pressure.is_busy() {
            SPARING_DEFERRED_STEPS_PER_MS
        } else {
            DEFERRED_STEPS_PER_MS
        };
        cx.deferred_budget = (gap.as_micros() as usize * rate / 1_000).clamp(500, 6_000);
        let write_log =
            cx.settings.saved == Saved::Disk || elapsed(&mut self.wrote_at, now, LAZY_WRITE_EVERY);
        self.dirty.retain(|at| {
            self.shards[at].end_pass(cx, write_log, out);
            !self.shards[at].is_idle()
        });
        if write_log {
            cx.disk.hurry();
        }
        cx.transfers.end_pass();
        cx.links.flush(now, &cx.keys.peers, &mut out.to_peers);
    }

    /// What went unanswered while this worker was not running is nobody else's fault.
    fn excuse(&mut self, gap: Duration) {
        let cx = &mut self.cx;
        cx.links.excuse(cx.now, gap);
        cx.fleet.excuse(cx.now, gap);
        cx.disk.excuse(cx.now, gap);
        cx.fillers_held_until = cx.filler_hold();
        self.shards.iter_mut().for_each(|shard| shard.excuse(cx.now));
    }

    fn run_timers(&mut self, out: &mut Outbox) {
        let cx = &mut self.cx;
        let (mut census, mut led, mut weight) = (Census::default(), 0, 0);
        let mut checkpointed = 0;
        for shard in &mut self.shards {
            shard.run_timers(cx, out);
            if let Some(leader) = shard.leader() {
                census.playing += leader.census.playing;
                census.complaining += leader.census.complaining;
                census.content += leader.census.content;
                led += 1;
            }
            if shard.is_mine(cx.now) {
                weight += shard.weight();
            }
            if let Some(replica) =
                shard.replica.as_mut().filter(|replica| replica.is_checkpoint_due(cx.now))
                && checkpointed < CHECKPOINT_SESSIONS
            {
                replica.checkpoint(cx, false);
                checkpointed += 1 + replica.sessions.len();
            }
        }
        cx.judge_links();
        let condition = self.fitness.judge(cx, census);
        let changed = condition != cx.load.condition;
        if changed {
            tracing::info!(worker = %cx.me.worker, ?condition, "this worker's condition changed");
        }
        let (sessions, busy_percent) = (census.playing, cx.pressure.told_percent());
        cx.load = Load { condition, sessions, shards: led, busy_percent, ..cx.load };
        cx.weight = weight;
        if elapsed(&mut self.planned_at, cx.now, PLAN_EVERY) || changed {
            cx.fleet.round(cx.now, cx.load, &mut cx.entropy, &mut cx.links);
            cx.tend_copyset(&mut self.shards);
            cx.balance(&mut self.shards);
        }
    }

    /// The batch to submit, if one is due. `empty` supplies a used one to fill next.
    pub fn poll_disk(&mut self, empty: impl FnOnce() -> Batch) -> Option<Batch> {
        self.cx.disk.poll(self.cx.now, empty)
    }

    /// Gives back the memory that a burst took, such as a failover's snapshots and whole states.
    /// Call it every few seconds, between passes: the usual amount has to grow again.
    pub fn shrink(&mut self, out: &mut Outbox) {
        self.cx.links.shrink();
        out.to_peers.shrink();
        out.to_players.shrink();
    }

    /// Tells the wall clock, which is used only to judge tokens' dates. Call it every few seconds,
    /// so that a clock that was wrong at the start does no harm once it is set right.
    pub fn set_wall_clock(&mut self, now: Time, unix_ms: u64) {
        self.cx.wall_clock.set(now, unix_ms);
    }

    /// What it is asking of the game, for a watchdog to read.
    pub fn guard(&self) -> Arc<Guard> {
        self.cx.guard.clone()
    }

    /// Replaces the keys.
    pub fn set_keys(&mut self, keys: Keys) {
        self.cx.keys = keys;
    }

    /// Says how hard pressed the loop is. Call it in each pass, before [`Worker::end_pass`].
    pub fn set_pressure(&mut self, pressure: Pressure) {
        let cx = &mut self.cx;
        cx.pressure = pressure;
        cx.crowded_since = pressure.crowded.then(|| cx.crowded_since.unwrap_or(cx.now));
        if pressure.queue == Queue::Strained {
            cx.fillers_held_until = cx.filler_hold();
        }
    }

    /// Whether its own network seems slow. That makes replies as late as a slow core would.
    pub fn has_slow_links(&self) -> bool {
        self.cx.has_slow_links
    }

    /// Hands every shard over, and takes no more.
    pub fn drain(&mut self) {
        self.fitness.draining = true;
    }

    /// Whether it neither leads a shard nor is taking one over.
    pub fn leads_nothing(&self) -> bool {
        !self.shards.iter().any(|shard| shard.is_mine(self.cx.now))
    }

    /// Whether it could stop without any shard noticing.
    pub fn is_drained(&self) -> bool {
        let mut replica_sets =
            self.shards.iter().filter_map(|shard| shard.placement.active.as_ref());
        self.leads_nothing()
            && replica_sets.all(|replica_set| replica_set.members().all(|it| it != self.cx.me))
    }

    /// Stops for good. Once the batch is synced, the disk vouches for all that was confirmed.
    pub fn stop(mut self, out: &mut Outbox) -> Batch {
        for shard in &mut self.shards {
            shard.step_down(out);
            shard.replica.iter_mut().for_each(|replica| replica.checkpoint(&mut self.cx, true));
        }
        self.cx.disk.into_last_batch()
    }

    /// The whole cluster, as this worker sees it.
    pub fn status(&self) -> Status {
        self.cx.status(&self.shards)
    }

    /// What this worker says of itself.
    pub fn load(&self) -> Load {
        self.cx.load
    }

    /// Totals since it started.
    pub fn counters(&self) -> &Counters {
        &self.cx.counters
    }

    pub(crate) fn count_drop(&mut self, why: Dropped) {
        self.cx.counters.dropped[why] += 1;
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.cx.cluster
    }

    /// Of each shard's placement, in order.
    pub(crate) fn versions(&self) -> impl Iterator<Item = Version> {
        self.shards.iter().map(|shard| shard.version)
    }

    /// A relay keeps a route until its version rises, so it is given none that lacks a member's
    /// record or has an earlier incarnation's address.
    pub(crate) fn route(&self, shard: u16) -> Option<(ShardId, Route)> {
        let Shard { id, version, placement, .. } = self.shards.get(usize::from(shard))?;
        let mut replica_set = placement.active.iter().flat_map(|replica_set| replica_set.members());
        let is_known = replica_set.all(|peer| self.cx.fleet.latest(peer.worker) >= Some(peer));
        is_known.then(|| (*id, self.cx.route(*version, placement)))
    }
}
