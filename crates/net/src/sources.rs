//! Which of the host's addresses a wildcard socket sends from.
//!
//! Left alone, the kernel picks the source by its routes. On a host with two addresses that may not
//! be the one that a peer asked, and the peer's NAT or firewall then drops the answer.

use std::net::{IpAddr, SocketAddr, UdpSocket};

use foldhash::HashMap;

/// A peer is remembered until at least this many others have been heard. It bounds a flood's cost.
const GENERATION: usize = 1 << 16;

pub(crate) struct Sources {
    /// For IPv4 and IPv6: the source for every peer that has asked no other address, or none at all.
    usual: [Option<IpAddr>; 2],
    /// The address that each other peer last asked.
    recent: HashMap<SocketAddr, IpAddr>,
    older: HashMap<SocketAddr, IpAddr>,
}

impl Sources {
    /// An advertised address may belong to a NAT in front of this host, and is then of no use here.
    pub fn new(advertised: impl Iterator<Item = IpAddr>) -> Sources {
        let mut usual = [None; 2];
        for ip in advertised.filter(|ip| !ip.is_unspecified() && UdpSocket::bind((*ip, 0)).is_ok())
        {
            usual[usize::from(ip.is_ipv6())] = Some(ip);
        }
        Sources { usual, recent: HashMap::default(), older: HashMap::default() }
    }

    pub fn note(&mut self, peer: SocketAddr, asked: IpAddr) {
        if Some(asked) == self.usual[usize::from(peer.is_ipv6())] && self.asked_by(peer).is_none() {
            return;
        }
        if self.recent.len() == GENERATION {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(peer, asked);
    }

    pub fn towards(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.asked_by(peer).or(self.usual[usize::from(peer.is_ipv6())])
    }

    fn asked_by(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.recent.get(&peer).or_else(|| self.older.get(&peer)).copied()
    }
}

#[test]
fn a_flood_takes_bounded_memory_and_displaces_no_peer_that_keeps_talking() {
    let (mut sources, player) = (Sources::new([].into_iter()), ([10, 0, 0, 1], 1).into());
    let [asked, flooded] = [[192, 0, 2, 1], [192, 0, 2, 2]].map(IpAddr::from);
    for number in 0..5 * GENERATION as u32 {
        if number % 60_000 == 0 {
            sources.note(player, asked);
        }
        sources.note((number.to_be_bytes(), 2).into(), flooded);
        assert_eq!(sources.towards(player), Some(asked));
    }
    assert!(sources.recent.len() + sources.older.len() <= 2 * GENERATION);
}
