//! Where each packet from a player goes.

use surefoot_game::{Game, Lead, Time};
use surefoot_wire::input::Header;
use surefoot_wire::lanes::{self, BATCH, Opened, Opener};
use surefoot_wire::{Kind, ShardId, Slot};

use super::{PlayerPacket, Worker};
use crate::counters::Dropped;
use crate::outbox::{Outbox, PlayerAddress};

impl<G: Game> Worker<G> {
    /// Takes packets from the players' port in order. It may overwrite them.
    ///
    /// Left to itself, an input would spend much of its time waiting for its session's memory. So the
    /// heads of a group's sessions are fetched while the group before is handled. They are asked for
    /// together, because each may first need a walk of the page tables, which holds up all that follows
    /// it but another walk. The parts of a state that a step touches are fetched one packet ahead.
    pub fn handle_players(&mut self, now: Time, batch: &mut [PlayerPacket], out: &mut Outbox) {
        self.cx.env.now = now;
        let mut places = std::mem::take(&mut self.places);
        places.clear();
        places.extend(batch.iter().map(|packet| self.locate(packet.bytes)));
        let mut opener = self.opener.take().unwrap_or_default();
        (0..BATCH).for_each(|at| self.prefetch(places.get(at), Lead::Far));
        for at in 0..batch.len() {
            if at % BATCH == 0 {
                (at + BATCH..at + 2 * BATCH)
                    .for_each(|at| self.prefetch(places.get(at), Lead::Far));
                if self.cx.env.extrapolation == 0 {
                    for (shard, slot) in places[at..].iter().take(BATCH).flatten() {
                        self.shards[usize::from(shard.0)].prefetch_changes(*slot);
                    }
                }
                self.open_copies(&batch[at..], &mut opener);
            }
            self.prefetch(places.get(at + 1), Lead::Near);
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

    #[inline(always)]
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

    /// The session that a packet names, if there is such a shard. It is only a hint.
    #[inline(always)]
    fn locate(&self, packet: &[u8]) -> Option<(ShardId, Slot)> {
        let Header { shard, slot, .. } = Header::read(packet).ok()?;
        (usize::from(shard.0) < self.shards.len()).then_some((shard, slot))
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
                let Ok(header) = Header::read(packet) else { return Err(Dropped::Malformed) };
                let shard = self.shards.get_mut(usize::from(header.shard.0));
                let shard = shard.ok_or(Dropped::UnknownSession)?;
                let outcome = shard.handle_inputs(&mut self.cx, from, header, packet, copy, out);
                // Any other worker may lack a connection that lives on: it may have restarted, or
                // be waiting for a snapshot. Its reset would make that client stop its inputs.
                if matches!(outcome, Err(Dropped::UnknownSession | Dropped::Forged))
                    && shard.is_leader()
                {
                    self.gate.reset(self.cx.env.now, *from, Header::read(packet)?, out);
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
