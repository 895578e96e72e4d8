//! Where each packet from a player goes.

use surefoot_game::{Game, Lead, Time};
use surefoot_wire::input::Header;
use surefoot_wire::lanes::{self, BATCH, Opened, Opener};
use surefoot_wire::{Kind, ShardId, Slot};

use super::{PlayerPacket, Worker};
use crate::counters::Dropped;
use crate::outbox::{Outbox, PlayerAddress};

/// A session's footprint is fetched this many packets before its turn.
const FETCH_AHEAD: usize = 2;

impl<G: Game> Worker<G> {
    /// Takes packets from the players' port in order, and decrypts them in place.
    ///
    /// Left to itself, an input would spend much of its time waiting for its session's memory. So
    /// that is fetched while earlier packets are handled: first the slot, then the head of the
    /// session, and then the parts of its state that a step touches.
    pub fn handle_players(&mut self, now: Time, batch: &mut [PlayerPacket], out: &mut Outbox) {
        self.cx.env.now = now;
        let mut places = std::mem::take(&mut self.places);
        places.clear();
        places.extend(batch.iter().map(|packet| self.locate(packet.bytes)));
        let mut opener = self.opener.take().unwrap_or_default();
        (0..BATCH).for_each(|at| self.prefetch(places.get(at), Lead::Far));
        for at in 0..batch.len() {
            if at % BATCH == 0 {
                self.open_copies(&batch[at..], &mut opener);
            }
            self.prefetch(places.get(at + FETCH_AHEAD), Lead::Near);
            self.prefetch(places.get(at + BATCH), Lead::Far);
            let packet = &mut batch[at];
            let takes_turns = self.cx.env.guard.is_timing() || self.has_kept_packets();
            if takes_turns && self.keep_if_costly(places[at], packet, out) {
                continue;
            }
            let copy = opener.get(at % BATCH);
            if let Err(why) = self.route_player(&packet.from, packet.bytes, copy, out) {
                self.cx.io.counters.dropped[why] += 1;
            }
        }
        (self.places, self.opener) = (places, Some(opener));
    }

    /// Opens copies of the next few packets together, each as its session would open it now.
    #[inline]
    fn open_copies(&self, packets: &[PlayerPacket], opener: &mut Opener) {
        let count = if packets.len() > 1 && lanes::are_available() { BATCH } else { 0 };
        for (place, packet) in packets.iter().take(count).enumerate() {
            if let Ok(header) = Header::read(packet.bytes)
                && let Some(shard) = self.shards.get(usize::from(header.shard.0))
                && let Some(replica) = &shard.core.replica
                && let Some(session) = replica.sessions.get(header.slot)
                && let Some(connection) = &session.connection
            {
                let nonce = header.expand(connection.number_seen, session.tick, 0).nonce();
                opener.add(place, &connection.key, &nonce, packet.bytes, header.size());
            }
        }
        opener.open();
    }

    #[inline]
    fn prefetch(&self, place: Option<&Option<(ShardId, Slot)>>, lead: Lead) {
        if let Some(&Some((shard, slot))) = place {
            self.shards[usize::from(shard.0)].prefetch(slot, lead);
        }
    }

    /// [`Worker::handle_players`] for a batch of one.
    pub fn handle_player(
        &mut self,
        now: Time,
        from: PlayerAddress,
        bytes: &mut [u8],
        out: &mut Outbox,
    ) {
        self.handle_players(now, &mut [PlayerPacket { from, bytes }], out);
    }

    /// The session that a packet names, whose slot this starts to fetch. It is only a hint.
    #[inline]
    fn locate(&self, packet: &[u8]) -> Option<(ShardId, Slot)> {
        let Header { shard, slot, .. } = Header::read(packet).ok()?;
        self.shards.get(usize::from(shard.0))?.core.replica.as_ref()?.sessions.prefetch_slot(slot);
        Some((shard, slot))
    }

    pub(super) fn route_player(
        &mut self,
        from: &PlayerAddress,
        packet: &mut [u8],
        copy: Option<Opened>,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        match Kind::of(packet)? {
            Kind::Input | Kind::Probe => {
                let header = Header::read(packet)?;
                let shard = self.shards.get_mut(usize::from(header.shard.0));
                let shard = shard.ok_or(Dropped::UnknownSession)?;
                let outcome = shard.handle_inputs(&mut self.cx, from, header, packet, copy, out);
                // Any other worker may lack a connection that lives on: it may have restarted, or
                // be waiting for a snapshot. Its reset would make that client stop its inputs.
                if matches!(outcome, Err(Dropped::UnknownSession | Dropped::Forged))
                    && shard.is_leader()
                {
                    self.gate.reset(self.cx.env.now, *from, header, out);
                }
                outcome
            }
            Kind::Join => {
                let encrypted = packet.to_vec();
                let Some(login) = self.gate.handle_join(&mut self.cx, *from, packet, out)? else {
                    return Ok(());
                };
                let shard = self.cx.env.cluster.shard_of(login.claims.session);
                self.shards[usize::from(shard.0)].handle_login(&mut self.cx, login, &encrypted, out)
            }
            _ => Err(Dropped::Malformed),
        }
    }
}
