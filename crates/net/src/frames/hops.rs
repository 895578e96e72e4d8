//! How each peer's last frame came: by which interface, from which device, and to which address of ours.
//!
//! A reply goes back that way, unless the routes know better. Forgetting is harmless: the kernel sends
//! to those we do not know.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use foldhash::HashMap;

use super::frame::Mac;

/// How many peers make a generation. It bounds what a flood of forged senders can cost.
const GENERATION: usize = 50_000;

/// How to reach one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    /// An index into the endpoint's interfaces.
    pub interface: u16,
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
    recent: Generation,
    older: Generation,
    fixed: bool,
}

/// Most peers are behind one router. So each has only the number of its hop, and eight fit a cache line.
#[derive(Default)]
struct Generation {
    peers: HashMap<Key, u16>,
    hops: Vec<Hop>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(C, packed(2))]
struct Key(u32, u16);

impl Hops {
    /// A table that learns nothing. A client needs one, since it speaks first.
    pub fn fixed(known: impl Iterator<Item = (SocketAddrV4, Hop)>) -> Self {
        let mut hops = Hops::default();
        known.for_each(|(peer, hop)| hops.learn(peer, hop));
        Self { fixed: true, ..hops }
    }

    /// Learns the way by which a frame has come, but not another address of ours, which it returns.
    #[inline]
    pub(crate) fn hear(&mut self, peer: SocketAddrV4, hop: Hop) -> Option<Ipv4Addr> {
        if self.fixed || self.recent.get(peer) == Some(hop) {
            return None;
        }
        let our_ip = self.get(peer).unwrap_or(hop).our_ip;
        self.learn(peer, Hop { our_ip, ..hop });
        (our_ip != hop.our_ip).then_some(hop.our_ip)
    }

    #[inline]
    pub(crate) fn learn(&mut self, peer: SocketAddrV4, hop: Hop) {
        if !self.fixed && self.recent.get(peer) != Some(hop) {
            self.insert(peer, hop);
        }
    }

    /// The peer has come by way of the kernel, so its last hop may be a link that has failed.
    pub(crate) fn forget(&mut self, peer: SocketAddr) {
        if let (SocketAddr::V4(peer), false) = (peer, self.fixed) {
            self.recent.peers.remove(&Key::of(peer));
            self.older.peers.remove(&Key::of(peer));
        }
    }

    #[cold]
    fn insert(&mut self, peer: SocketAddrV4, hop: Hop) {
        if self.recent.peers.len().max(self.recent.hops.len()) == GENERATION {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.peers.clear();
            self.recent.hops.clear();
        }
        let Generation { peers, hops } = &mut self.recent;
        if hops.last() != Some(&hop) {
            hops.push(hop);
        }
        peers.insert(Key::of(peer), (hops.len() - 1) as u16);
    }

    #[inline(always)]
    pub(crate) fn get(&self, peer: SocketAddrV4) -> Option<Hop> {
        if let Some(hop) = self.recent.get(peer) {
            return Some(hop);
        }
        std::hint::cold_path();
        self.older.get(peer)
    }
}

impl Generation {
    #[inline]
    fn get(&self, peer: SocketAddrV4) -> Option<Hop> {
        self.peers.get(&Key::of(peer)).map(|number| self.hops[usize::from(*number)])
    }
}

impl Key {
    fn of(peer: SocketAddrV4) -> Key {
        Key(peer.ip().to_bits(), peer.port())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_neither_grows_the_table_nor_evicts_a_peer_that_keeps_talking() {
        let hop =
            Hop { interface: 0, our_mac: [2; 6], next_mac: [4; 6], our_ip: Ipv4Addr::BROADCAST };
        let player = SocketAddrV4::new(Ipv4Addr::BROADCAST, 1);
        let mut hops = Hops::default();
        for forged in 0..5 * GENERATION as u32 {
            if forged % 10_000 == 0 {
                hops.learn(player, hop);
            }
            hops.learn(SocketAddrV4::new(forged.into(), 2), hop);
            assert_eq!(hops.get(player), Some(hop));
        }
        assert!(hops.recent.peers.len() + hops.older.peers.len() <= 2 * GENERATION);
    }

    #[test]
    fn no_frame_changes_the_address_from_which_a_peer_is_answered() {
        let (peer, mut hops) = (SocketAddrV4::new(Ipv4Addr::BROADCAST, 1), Hops::default());
        let [first, other] = [1, 2].map(Ipv4Addr::from_bits);
        let hop = |our_ip| Hop { interface: 0, our_mac: [2; 6], next_mac: [4; 6], our_ip };
        assert_eq!([first, other].map(|it| hops.hear(peer, hop(it))), [None, Some(other)]);
        assert_eq!(hops.get(peer), Some(hop(first)));
    }

    #[test]
    fn a_peer_whose_way_keeps_changing_is_answered_by_the_last() {
        let (peer, mut hops) = (SocketAddrV4::new(Ipv4Addr::BROADCAST, 1), Hops::default());
        for our_ip in (0..3 * GENERATION as u32).map(Ipv4Addr::from_bits) {
            let hop = Hop { interface: 0, our_mac: [2; 6], next_mac: [4; 6], our_ip };
            hops.learn(peer, hop);
            assert_eq!(hops.get(peer), Some(hop));
        }
        assert!(hops.recent.hops.len() <= GENERATION);
    }
}
