//! The way back to each peer: out of the queue that it came in on, to the device that it came from.
//!
//! This needs no copy of the kernel's routes and neighbours, and follows a router's failover with
//! the first frame. Forgetting is harmless: the kernel sends to those we do not know.

use std::net::{Ipv4Addr, SocketAddrV4};

use foldhash::HashMap;

use super::frame::Mac;

/// How many peers make a generation. It bounds what a flood of forged senders can cost.
const GENERATION: usize = 50_000;

/// How to reach one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    /// An index into the endpoint's queues.
    pub lane: u16,
    /// The source of the frames that we send.
    pub our_mac: Mac,
    /// Their destination.
    pub next_mac: Mac,
    /// The address at which the peer knows us.
    pub our_ip: Ipv4Addr,
}

/// Remembers at least the last `GENERATION` distinct peers, and at most twice as many.
#[derive(Default)]
pub struct Hops {
    recent: HashMap<u64, Hop>,
    older: HashMap<u64, Hop>,
    fixed: bool,
}

impl Hops {
    /// A table that learns nothing. A client needs one: if a single reply strayed onto another
    /// worker's queue, it would follow it there, and send the slow way ever after.
    pub fn fixed(hops: impl Iterator<Item = (SocketAddrV4, Hop)>) -> Self {
        let recent = hops.map(|(peer, hop)| (key(peer), hop)).collect();
        Self { recent, older: HashMap::default(), fixed: true }
    }

    pub(crate) fn learn(&mut self, peer: SocketAddrV4, hop: Hop) {
        if self.fixed {
            return;
        }
        if self.recent.len() == GENERATION {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(key(peer), hop);
    }

    pub(crate) fn get(&self, peer: SocketAddrV4) -> Option<Hop> {
        self.recent.get(&key(peer)).or_else(|| self.older.get(&key(peer))).copied()
    }
}

fn key(peer: SocketAddrV4) -> u64 {
    u64::from(peer.ip().to_bits()) << 16 | u64::from(peer.port())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_neither_grows_the_table_nor_evicts_a_peer_that_keeps_talking() {
        let hop = Hop { lane: 0, our_mac: [2; 6], next_mac: [4; 6], our_ip: Ipv4Addr::BROADCAST };
        let player = SocketAddrV4::new(Ipv4Addr::BROADCAST, 1);
        let mut hops = Hops::default();
        for forged in 0..5 * GENERATION as u32 {
            if forged % 10_000 == 0 {
                hops.learn(player, hop);
            }
            hops.learn(SocketAddrV4::new(forged.into(), 2), hop);
            assert_eq!(hops.get(player), Some(hop));
        }
        assert!(hops.recent.len() + hops.older.len() <= 2 * GENERATION);
    }
}
