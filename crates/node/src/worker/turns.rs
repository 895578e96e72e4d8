//! Players whose steps are costly take turns, a few in each pass.
//!
//! A reply waits for three passes. If each had every costly step of a tick, all replies would be late.
//! A packet is kept as it came, so to the rest of the worker it has only been longer on its way.

use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::{ShardId, Slot};

use super::from_players::Place;
use super::{PlayerPacket, Worker};
use crate::outbox::{Outbox, PlayerAddress};

/// A packet that has waited this long is handled, turn or not. The worker is then short of CPU, and
/// a longer queue here would hide that from the overload controller.
const MOST_WAIT: Duration = Duration::from_millis(20);
/// Kept packets have not been opened, so anybody may have sent them.
const MOST_KEPT: usize = 256;

pub(super) struct Kept {
    since: Time,
    place: (ShardId, Slot),
    from: PlayerAddress,
    bytes: Vec<u8>,
}

impl<G: Game> Worker<G> {
    /// Whether packets wait for their turns, so that the next pass should follow at once.
    pub fn has_kept_packets(&self) -> bool {
        !self.kept.is_empty()
    }

    /// Returns whether the packet, which names the session at `place`, is kept for a later turn.
    #[cold]
    pub(super) fn keep_if_costly(
        &mut self,
        place @ (shard, slot): (ShardId, Slot),
        packet: &PlayerPacket,
        out: &mut Outbox,
    ) -> bool {
        let guard = &self.cx.env.guard;
        let replica = self.shards[usize::from(shard.0)].core.replica.as_ref();
        let session = replica.and_then(|it| it.sessions.get(slot));
        let must_wait = !self.kept.is_empty() || guard.is_turn_over();
        if !must_wait || !session.is_some_and(|it| guard.is_costly(it.id)) {
            // Its session may have seemed costly a moment ago. What this packet overtook would be
            // dropped as a replay.
            while let Some(at) = self.kept.iter().position(|it| it.place == place) {
                self.handle_kept(at, out);
            }
            return false;
        }
        if self.kept.len() == MOST_KEPT {
            self.handle_kept(0, out);
        }
        let (since, from) = (self.cx.env.now, packet.from);
        self.kept.push_back(Kept { since, place, from, bytes: packet.bytes.to_vec() });
        true
    }

    #[inline]
    pub(super) fn take_turns(&mut self, out: &mut Outbox) {
        while let Some(Kept { since, .. }) = self.kept.front()
            && (self.cx.env.now - *since >= MOST_WAIT || !self.cx.env.guard.is_turn_over())
        {
            self.handle_kept(0, out);
        }
    }

    #[cold]
    fn handle_kept(&mut self, at: usize, out: &mut Outbox) {
        if let Some(Kept { from, mut bytes, place: (shard, slot), .. }) = self.kept.remove(at) {
            let packets = &mut [PlayerPacket { from, bytes: &mut bytes }];
            self.handle_run(&[Place { shard, slot, packet: 0 }], packets, None, out);
        }
    }
}
