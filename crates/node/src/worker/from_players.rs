//! Where each packet from a player goes.
//!
//! A batch's inputs pass through stages: they are sorted by shard, and a group is opened. Then each shard's
//! are stepped, and then answered. Replies are encrypted together too, by [`crate::io::reply_buffers`].

use std::net::SocketAddr;

use surefoot_game::{Address, Game, Time};
use surefoot_wire::input::Header;
use surefoot_wire::lanes::{self, BATCH, Opener};
use surefoot_wire::{Kind, ShardId, Slot};

use super::{PlayerPacket, Worker};
use crate::counters::Dropped;
use crate::io::by_shard::ByShard;
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::serve::input::inputs;
use crate::serve::input::whereabouts::Whereabouts;

/// So many packets are opened before the first is stepped. Their copies stay in the nearest cache.
const GROUP: usize = 64;
/// A session's head is fetched so many packets before it is opened, and its state before it is stepped.
const HEADS_AHEAD: usize = 16;
const STATES_AHEAD: usize = 4;

/// The session that an Input or a Probe names, and which packet of its batch that is.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub shard: ShardId,
    pub slot: Slot,
    pub packet: u32,
}

/// Scratch space for a batch.
#[derive(Default)]
pub(super) struct Stages {
    places: Vec<Place>,
    by_shard: ByShard<Place>,
    ahead: Ahead,
}

/// What is made ready before packets are stepped.
#[derive(Default)]
struct Ahead {
    /// For each place of the batch.
    whereabouts: Vec<Whereabouts>,
    /// For those of the present group.
    openers: [Opener; GROUP / BATCH],
}

/// A run's share of that. The default has nothing, which costs only time.
#[derive(Clone, Copy, Default)]
pub(super) struct Prepared<'a> {
    /// From the run's first packet on.
    whereabouts: &'a [Whereabouts],
    openers: &'a [Opener],
    /// The place of that packet in its group.
    first: usize,
}

/// Each run has the packets of one shard.
fn runs(places: &[Place]) -> impl Iterator<Item = &[Place]> {
    places.chunk_by(|one, next| one.shard == next.shard)
}

impl<G: Game> Worker<G> {
    /// Gives it [`Loaded::extrapolation`](surefoot_game::Loaded::extrapolation). Until then it sends no
    /// step codes, and never calls [`Game::extrapolate`].
    pub fn set_extrapolation(&mut self, fingerprint: u32) {
        self.cx.env.extrapolation = fingerprint;
    }

    /// Gives it the view servers that are being fed, each by IPv4 and by IPv6. It names them to its
    /// clients for a second.
    pub fn set_view_servers(&mut self, now: Time, endpoints: Vec<[SocketAddr; 2]>) {
        self.cx.env.view_servers = (now, endpoints);
    }

    /// Takes packets from the players' port. It may overwrite them.
    ///
    /// Inputs are handled shard by shard, each session's in the order in which they came. Joins follow.
    pub fn handle_players(&mut self, now: Time, batch: &mut [PlayerPacket], out: &mut Outbox) {
        self.cx.env.now = now;
        let (mut stages, mut joins) = (self.stages.take().unwrap_or_default(), Vec::new());
        let Stages { places, by_shard, ahead } = &mut *stages;
        places.clear();
        for (PlayerPacket { bytes, .. }, packet) in batch.iter().zip(0..) {
            match (Kind::of(bytes), Header::read(bytes)) {
                (Ok(Kind::Input | Kind::Probe), Ok(Header { shard, slot, .. })) => {
                    match usize::from(shard.0) < self.shards.len() {
                        true => places.push(Place { shard, slot, packet }),
                        false => self.count_drops(Dropped::UnknownSession, 1),
                    }
                }
                (Ok(Kind::Join), _) => joins.push(packet as usize),
                _ => self.count_drops(Dropped::Malformed, 1),
            }
        }
        self.handle_inputs(by_shard.sort(places, |it| it.shard), batch, ahead, out);
        self.stages = Some(stages);
        for at in joins {
            _ = self.handle_join(&mut batch[at], out).map_err(|why| self.count_drops(why, 1));
        }
    }

    /// The same for packets that have piled up. A session gets one reply for all of its own.
    pub fn handle_backlog(&mut self, now: Time, batch: &mut [PlayerPacket], out: &mut Outbox) {
        self.answers.are_merged = true;
        self.handle_players(now, batch, out);
        self.answers.are_merged = false;
    }

    fn handle_inputs(
        &mut self,
        places: &[Place],
        batch: &mut [PlayerPacket],
        ahead: &mut Ahead,
        out: &mut Outbox,
    ) {
        ahead.whereabouts.clear();
        for run in runs(places) {
            let led = self.shards[usize::from(run[0].shard.0)].led();
            ahead.whereabouts.extend(run.iter().map(|it| {
                let packet = &batch[it.packet as usize];
                Whereabouts::of(led, it.slot, [Address::of(packet), Address::of(packet.bytes)])
            }));
        }
        ahead.whereabouts.iter().take(HEADS_AHEAD).for_each(Whereabouts::prefetch_head);
        let mut done = 0;
        for group in places.chunks(GROUP) {
            self.open_copies(group, batch, &mut ahead.whereabouts[done..], &mut ahead.openers);
            for run in runs(group) {
                places.get(done + run.len()).inspect(|it| self.prefetch_run(it));
                let mut rest = run;
                while let [Place { shard, slot, packet }, ..] = *rest {
                    let takes_turns = self.cx.env.guard.is_timing() || self.has_kept_packets();
                    let prepared = Prepared {
                        whereabouts: &ahead.whereabouts[done..],
                        openers: &ahead.openers,
                        first: done % GROUP,
                    };
                    let handled = match takes_turns {
                        false => self.handle_run(rest, batch, prepared, out),
                        true if self.keep_if_costly(
                            (shard, slot),
                            &batch[packet as usize],
                            out,
                        ) =>
                        {
                            1
                        }
                        true => self.handle_run(&rest[..1], batch, prepared, out),
                    };
                    (done, rest) = (done + handled, &rest[handled..]);
                }
            }
        }
    }

    fn prefetch_run(&self, first: &Place) {
        if let Some((players, replica)) = self.shards[usize::from(first.shard.0)].led() {
            if self.cx.env.extrapolation == 0 {
                players.prefetch_delta(replica, first.slot);
            }
            replica.prefetch_batch();
        }
    }

    /// Opens copies of a group's packets together, each as its session would open it now.
    #[inline(never)]
    fn open_copies(
        &self,
        group: &[Place],
        batch: &[PlayerPacket],
        whereabouts: &mut [Whereabouts],
        openers: &mut [Opener; GROUP / BATCH],
    ) {
        let (is_worth_it, mut nth) = (group.len() > 1 && lanes::are_available(), 0);
        for run in runs(group) {
            let Some((players, replica)) = self.shards[usize::from(run[0].shard.0)].led() else {
                nth += run.len();
                continue;
            };
            for place in run {
                whereabouts.get(nth + HEADS_AHEAD).inspect(|it| it.prefetch_head());
                players.prefetch_changes(place.slot);
                if let Some(session) = replica.sessions.get(place.slot) {
                    whereabouts[nth].footprint = session.likely_footprint;
                    if nth < STATES_AHEAD {
                        whereabouts[nth].prefetch_step::<G>();
                    }
                    let packet = &*batch[place.packet as usize].bytes;
                    if is_worth_it
                        && let Ok(header) = Header::read(packet)
                        && let Some(connection) = &session.connection
                    {
                        let nonce = header.expand(connection.number_seen, session.tick, 0).nonce();
                        let opener = &mut openers[nth / BATCH];
                        opener.add(nth % BATCH, &connection.key, &nonce, packet, header.size());
                    }
                }
                nth += 1;
            }
        }
        openers[..group.len().div_ceil(BATCH)].iter_mut().for_each(Opener::open);
    }

    /// Steps and then answers packets for one shard, and returns how many: it stops after one that has
    /// made the guard time all steps.
    #[inline(never)]
    pub(super) fn handle_run(
        &mut self,
        run: &[Place],
        batch: &mut [PlayerPacket],
        Prepared { whereabouts, openers, first }: Prepared,
        out: &mut Outbox,
    ) -> usize {
        let shard = &mut self.shards[usize::from(run[0].shard.0)];
        let Some(mut serving) = shard.serving(&mut self.cx, out) else {
            let PlayerPacket { from, bytes } = &mut batch[run[0].packet as usize];
            let outcome = shard.carry_inputs(&mut self.cx, *from, bytes, out);
            outcome.unwrap_or_else(|why| self.count_drops(why, 1));
            return 1;
        };
        let (mut is_unusual, mut nth) = (true, 0);
        while let Some(place) = run.get(nth) {
            // No packet can make a usual shard unusual.
            is_unusual = is_unusual && inputs::is_unusual(&serving);
            whereabouts.get(nth + STATES_AHEAD).inspect(|it| it.prefetch_step::<G>());
            if serving.cx.env.extrapolation == 0
                && let Some(next) = run.get(nth + 1)
            {
                serving.players.prefetch_delta(serving.replica, next.slot);
            }
            let PlayerPacket { from, bytes } = &mut batch[place.packet as usize];
            let opener = openers.get((first + nth) / BATCH);
            let copy = opener.and_then(|it| it.get((first + nth) % BATCH));
            let shard = (&mut serving, is_unusual);
            if let Err(why) = inputs::handle_packet(shard, &mut self.answers, from, bytes, copy) {
                std::hint::cold_path();
                serving.cx.io.counters.dropped[why] += 1;
                // Any other worker may lack a connection that lives on: it may have restarted, or
                // be waiting for a snapshot. Its reset would make that client stop its inputs.
                if let (Dropped::UnknownSession | Dropped::Forged, Ok(header)) =
                    (why, Header::read(bytes))
                {
                    self.gate.reset(serving.cx.env.now, *from, header, serving.out);
                }
            }
            serving.cx.io.traced.note_packet(place.slot, bytes);
            nth += 1;
            if serving.cx.env.guard.is_timing() {
                break;
            }
        }
        self.answers.make(&mut serving);
        nth
    }

    /// [`Worker::handle_players`] for a batch of one.
    pub fn handle_player(
        &mut self,
        now: Time,
        from: PlayerAddress,
        bytes: &mut [u8],
        out: &mut Outbox,
    ) {
        if from.carrier.is_none() {
            self.note_reached(now);
        }
        self.handle_players(now, &mut [PlayerPacket { from, bytes }], out);
    }

    /// The same, and says whether the packet proves that its sender is at `from`. It is not enough that
    /// it opens, since anyone with an account can send such packets from another's address.
    pub(crate) fn handle_and_judge(
        &mut self,
        now: Time,
        from: PlayerAddress,
        bytes: &mut [u8],
        out: &mut Outbox,
    ) -> bool {
        if Kind::of(bytes) == Ok(Kind::Join) {
            self.cx.env.now = now;
            let handled = self.handle_join(&mut PlayerPacket { from, bytes }, out);
            return handled.map_err(|why| self.count_drops(why, 1)) == Ok(true);
        }
        let header = Header::read(bytes).ok();
        let number_seen = |worker: &Self| {
            let Header { shard, slot, .. } = header?;
            let connection = worker.shards.get(usize::from(shard.0))?.connection(slot)?;
            (connection.address.via(None) == from).then_some(connection.number_seen)
        };
        let before = number_seen(self);
        self.handle_player(now, from, bytes, out);
        number_seen(self) > before
    }

    /// Returns whether the Join has a cookie for its address.
    fn handle_join(
        &mut self,
        packet: &mut PlayerPacket,
        out: &mut Outbox,
    ) -> Result<bool, Dropped> {
        let encrypted = packet.bytes.to_vec();
        let Some(login) = self.gate.handle_join(&mut self.cx, packet.from, packet.bytes, out)?
        else {
            return Ok(false);
        };
        let shard = self.cx.env.cluster.shard_of(login.claims.session);
        self.shards[usize::from(shard.0)].handle_login(&mut self.cx, login, &encrypted, out)?;
        Ok(login.stamp(&self.cx).is_some())
    }
}
