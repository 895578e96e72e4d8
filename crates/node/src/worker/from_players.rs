//! Where each packet from a player goes.

use std::net::SocketAddr;

use surefoot_game::{Game, Time};
use surefoot_wire::input::Header;
use surefoot_wire::lanes::{self, BATCH, Opener};
use surefoot_wire::{Kind, ShardId, Slot};

use super::{PlayerPacket, Worker};
use crate::counters::Dropped;
use crate::io::outbox::{Outbox, PlayerAddress};
use crate::serve::input::inputs;

/// The session that an Input or a Probe names, and which packet of its batch that is.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub shard: ShardId,
    pub slot: Slot,
    pub packet: u32,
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
    /// Inputs are handled shard by shard, each shard's in the order in which they came. Joins follow.
    pub fn handle_players(&mut self, now: Time, batch: &mut [PlayerPacket], out: &mut Outbox) {
        self.cx.env.now = now;
        let ((mut places, mut by_shard), mut joins) =
            (std::mem::take(&mut self.arrivals), Vec::new());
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
        self.handle_inputs(by_shard.sort(&places, |it| it.shard), batch, out);
        self.arrivals = (places, by_shard);
        for at in joins {
            _ = self.handle_join(&mut batch[at], out).map_err(|why| self.count_drops(why, 1));
        }
    }

    /// Left to itself, an input would spend much of its time waiting for its session's memory. So the
    /// heads of a group's sessions are fetched while the group before is handled. They are asked for
    /// together, because each may first need a walk of the page tables, which holds up all that follows
    /// it but another walk. The parts of a state that a step touches are fetched one packet ahead.
    fn handle_inputs(&mut self, places: &[Place], batch: &mut [PlayerPacket], out: &mut Outbox) {
        let mut opener = self.opener.take().unwrap_or_default();
        let (mut ahead, mut done) = (places.chunks(BATCH), 0);
        self.prefetch_heads(ahead.next().unwrap_or_default());
        places.first().inspect(|it| self.prefetch_step(it));
        for group in places.chunks(BATCH) {
            self.prefetch_heads(ahead.next().unwrap_or_default());
            self.open_copies(group, batch, &mut opener);
            for run in runs(group) {
                places.get(done + run.len()).inspect(|it| self.prefetch_step(it));
                let mut rest = run;
                while let [Place { shard, slot, packet }, ..] = *rest {
                    let takes_turns = self.cx.env.guard.is_timing() || self.has_kept_packets();
                    let copies = Some((&*opener, done % BATCH));
                    let handled = match takes_turns {
                        false => self.handle_run(rest, batch, copies, out),
                        true if self.keep_if_costly(
                            (shard, slot),
                            &batch[packet as usize],
                            out,
                        ) =>
                        {
                            1
                        }
                        true => self.handle_run(&rest[..1], batch, copies, out),
                    };
                    (done, rest) = (done + handled, &rest[handled..]);
                }
            }
        }
        self.opener = Some(opener);
    }

    #[inline(never)]
    fn prefetch_heads(&self, group: &[Place]) {
        for run in runs(group) {
            if let Some((players, replica)) = self.shards[usize::from(run[0].shard.0)].led() {
                run.iter().for_each(|it| players.prefetch_head(replica, it.slot));
            }
        }
    }

    fn prefetch_step(&self, place: &Place) {
        if let Some((players, replica)) = self.shards[usize::from(place.shard.0)].led() {
            players.prefetch_step(replica, place.slot);
            replica.prefetch_batch();
        }
    }

    /// Opens copies of a group's packets together, each as its session would open it now.
    #[inline(never)]
    fn open_copies(&self, group: &[Place], batch: &[PlayerPacket], opener: &mut Opener) {
        let (is_worth_it, mut lanes) = (group.len() > 1 && lanes::are_available(), 0..0);
        for run in runs(group) {
            lanes = lanes.end..lanes.end + run.len();
            let Some((players, replica)) = self.shards[usize::from(run[0].shard.0)].led() else {
                continue;
            };
            if self.cx.env.extrapolation == 0 {
                // What deltas are made from lies behind one more pointer than a state does.
                run.iter().for_each(|it| players.prefetch_changes(it.slot));
            }
            if !is_worth_it {
                continue;
            }
            for (place, lane) in run.iter().zip(lanes.clone()) {
                let packet = &*batch[place.packet as usize].bytes;
                if let Ok(header) = Header::read(packet)
                    && let Some(session) = replica.sessions.get(place.slot)
                    && let Some(connection) = &session.connection
                {
                    let nonce = header.expand(connection.number_seen, session.tick, 0).nonce();
                    opener.add(lane, &connection.key, &nonce, packet, header.size());
                }
            }
        }
        opener.open();
    }

    /// Handles packets for one shard, and returns how many: it stops after one that has made the guard
    /// time all steps. `copies` says where the first one's opened copy is.
    #[inline(never)]
    pub(super) fn handle_run(
        &mut self,
        run: &[Place],
        batch: &mut [PlayerPacket],
        copies: Option<(&Opener, usize)>,
        out: &mut Outbox,
    ) -> usize {
        let shard = &mut self.shards[usize::from(run[0].shard.0)];
        let Some(mut serving) = shard.serving(&mut self.cx, out) else {
            let PlayerPacket { from, bytes } = &mut batch[run[0].packet as usize];
            let outcome = shard.carry_inputs(&mut self.cx, *from, bytes, out);
            outcome.unwrap_or_else(|why| self.count_drops(why, 1));
            return 1;
        };
        let mut is_unusual = true;
        for (nth, place) in run.iter().enumerate() {
            // No packet can make a usual shard unusual.
            is_unusual = is_unusual && inputs::is_unusual(&serving);
            if let Some(next) = run.get(nth + 1) {
                serving.prefetch_step(next.slot);
            }
            let PlayerPacket { from, bytes } = &mut batch[place.packet as usize];
            let copy = copies.and_then(|(opener, first)| opener.get(first + nth));
            if let Err(why) = inputs::handle_packet((&mut serving, is_unusual), from, bytes, copy) {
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
            if serving.cx.env.guard.is_timing() {
                return nth + 1;
            }
        }
        run.len()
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
