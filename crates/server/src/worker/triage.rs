//! The order in which a worker serves the packets that have queued up while it was stalled.
//!
//! Oldest first, the fresh inputs would wait behind those that are late anyway, until they were late
//! too. So the whole queue is read, and served player by player. Each player's packets stay in order,
//! and the worker answers only the last of them. See `journal/decisions/triage.md`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use surefoot_game::TICK;
use surefoot_net::thread::BootInstant;
use surefoot_node::PlayerPacket;
use surefoot_node::outbox::PlayerAddress;
use surefoot_wire::input::Header;

/// The rest of a longer queue stays in the socket.
const MOST_BYTES: usize = 4 << 20;
const MOST_PACKETS: usize = 1 << 16;
/// A reply leaves at the end of the pass after its own, so a pass should take under a millisecond.
const PACKETS_A_PASS: usize = 1_024;
const PLAYERS_A_PASS: usize = 256;
const BYTES_A_PASS: usize = 48 << 10;
/// What promise T1 leaves for the queue, once those passes and the way to the player are taken off.
const LONGEST_USEFUL_WAIT: Duration = Duration::from_millis(17);
/// To serve a backlog player by player takes about this share of what its inputs usually take.
const RELATIVE_COST: f32 = 0.75;

/// The shard and the slot that a packet names.
type Player = (u16, u16);

#[derive(Default)]
pub struct Triage {
    bytes: Vec<u8>,
    /// In order of arrival.
    packets: Vec<Held>,
    /// Each player's latest packet, until they are sorted.
    latest: HashMap<Player, u32, foldhash::fast::RandomState>,
    /// Each player's oldest packet that has yet to be served. Once sorted, the next player is the last.
    heads: Vec<u32>,
    /// The bytes of one pass.
    served: Vec<u8>,
}

struct Held {
    from: PlayerAddress,
    arrived: Option<BootInstant>,
    place: Range<usize>,
    /// The same player's next packet.
    next: Option<u32>,
}

impl Triage {
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.bytes.len() < MOST_BYTES && self.packets.len() < MOST_PACKETS
    }

    /// Keeps a copy of the next packet of the queue.
    #[inline]
    pub fn hold(&mut self, packet: &PlayerPacket, arrived: Option<BootInstant>) {
        let player = Header::read(packet.bytes).ok().map(|it| (it.shard.0, it.slot.0));
        self.hold_for(player, packet, arrived);
    }

    #[inline]
    fn hold_for(
        &mut self,
        player: Option<Player>,
        packet: &PlayerPacket,
        arrived: Option<BootInstant>,
    ) {
        let nth = self.packets.len() as u32;
        match player.and_then(|it| self.latest.insert(it, nth)) {
            Some(before) => self.packets[before as usize].next = Some(nth),
            None => self.heads.push(nth),
        }
        let place = self.bytes.len()..self.bytes.len() + packet.bytes.len();
        self.bytes.extend_from_slice(packet.bytes);
        self.packets.push(Held { from: packet.from, arrived, place, next: None });
    }

    /// Orders what is held, which has come evenly during the last `span`. The worker's players usually
    /// take that `busy_share` of its time.
    ///
    /// Players are served by the deadline of their oldest input that can be saved. An input counts as
    /// lost if to save it would leave no time for the other players' newest. Headers have not been
    /// checked yet, but a false one can only move a player within this queue.
    pub fn sort(&mut self, span: Duration, busy_share: f32) {
        let overrun = span.mul_f32(RELATIVE_COST * busy_share).saturating_sub(TICK);
        let useful = LONGEST_USEFUL_WAIT.saturating_sub(overrun).max(TICK);
        let lost = self.packets.len() as f32 * span.saturating_sub(useful).div_duration_f32(span);
        self.heads.sort_by_cached_key(|&(mut nth)| {
            while let Some(next) = self.packets[nth as usize].next.filter(|_| nth < lost as u32) {
                nth = next;
            }
            Reverse(nth)
        });
        self.latest.clear();
    }

    /// The packets for a pass that has time for so many `steps`, each with when it arrived. Only a flood from one player is cut in two.
    pub fn take(
        &mut self,
        steps: usize,
    ) -> impl Iterator<Item = (PlayerPacket<'_>, Option<BootInstant>)> {
        let Triage { bytes, packets, heads, served, .. } = self;
        let (mut taken, mut players) = (Vec::with_capacity(2 * PACKETS_A_PASS), 0);
        let has_room = |times, packets, bytes| {
            packets < times * PACKETS_A_PASS.min(steps) && bytes < times * BYTES_A_PASS
        };
        served.clear();
        while players < PLAYERS_A_PASS && has_room(1, taken.len(), served.len()) {
            let mut head = heads.pop();
            while let Some(nth) = head.filter(|_| has_room(2, taken.len(), served.len())) {
                let Held { from, arrived, place, next } = &packets[nth as usize];
                served.extend_from_slice(&bytes[place.clone()]);
                taken.push((*from, *arrived, place.len()));
                head = *next;
            }
            heads.extend(head);
            players += 1;
        }
        if heads.is_empty() {
            bytes.clear();
            packets.clear();
        }
        let mut rest = &mut served[..];
        taken.into_iter().filter_map(move |(from, arrived, len)| {
            Some((PlayerPacket { from, bytes: rest.split_off_mut(..len)? }, arrived))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    /// Holds the packets of a stall, in which each of the `players` has sent one in every tick.
    /// A packet is its player's number and its own.
    fn after_stall(players: u16, ms: u32, busy_share: f32) -> Triage {
        let (mut triage, from) = (Triage::default(), SocketAddr::from(([127, 0, 0, 1], 1)).into());
        for nth in 0..u32::from(players) * ms / 10 {
            let (player, tick) = ((nth % u32::from(players)) as u16, nth / u32::from(players));
            let bytes = &mut [player.to_le_bytes(), [tick as u8, 0]].concat();
            triage.hold_for(Some((0, player)), &PlayerPacket { from, bytes }, None);
        }
        triage.sort(Duration::from_millis(ms.into()), busy_share);
        triage
    }

    fn pass(triage: &mut Triage) -> Vec<(u16, u8)> {
        let read = |it: &[u8]| (u16::from_le_bytes([it[0], it[1]]), it[2]);
        triage.take(usize::MAX).map(|(it, _)| read(it.bytes)).collect()
    }

    #[test]
    fn every_packet_is_served_once_and_a_player_has_all_of_its_own_in_a_row() {
        let mut triage = after_stall(500, 50, 0.5);
        let passes =
            Vec::from_iter(std::iter::from_fn(|| (!triage.is_empty()).then(|| pass(&mut triage))));
        assert_eq!(Vec::from_iter(passes.iter().map(Vec::len)), [1_025, 1_025, 450]);
        let all = passes.concat();
        assert!(all.chunks(5).all(|it| it.iter().copied().eq((0..5).map(|tick| (it[0].0, tick)))));
        let mut players = Vec::from_iter(all.iter().step_by(5).map(|it| it.0));
        players.sort_unstable();
        assert!(players.into_iter().eq(0..500));
    }

    #[test]
    fn it_begins_with_the_oldest_input_that_can_be_saved_without_losing_newer_ones() {
        // With ten players, player 0 sent the oldest packet, and each next one is a millisecond younger.
        let first = |ms, busy_share| pass(&mut after_stall(10, ms, busy_share))[0].0;
        assert_eq!([first(15, 0.5), first(50, 0.1), first(50, 0.9)], [0, 3, 0]);
    }

    #[test]
    fn a_flood_in_the_name_of_one_player_is_spread_over_passes() {
        let mut triage = after_stall(1, 600_000, 0.5);
        assert_eq!([(); 2].map(|()| pass(&mut triage).len()), [2 * PACKETS_A_PASS; 2]);
    }
}
