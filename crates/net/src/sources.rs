//! Which of the host's addresses a wildcard socket sends from.
//!
//! Left alone, the kernel picks the source by its routes. On a host with two addresses that may not
//! be the one that a peer asked, and the peer's NAT or firewall then drops the answer.
//!
//! Anyone can forge a peer's address. So no datagram changes a source: only the caller does, once it
//! has checked one.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};

use foldhash::HashMap;

/// A peer is remembered until at least this many others have been heard. It bounds a flood's cost.
const GENERATION: usize = 1 << 16;

pub(crate) struct Sources {
    /// For IPv4 and IPv6: the source for every peer that has asked no other address, or none at all.
    usual: [Option<IpAddr>; 2],
    /// Each becomes the usual one as soon as it proves to be the host's. A floating one may come late.
    advertised: [Option<IpAddr>; 2],
    /// The source for each other peer.
    recent: HashMap<SocketAddr, IpAddr>,
    older: HashMap<SocketAddr, IpAddr>,
}

impl Sources {
    /// An advertised address may belong to a NAT in front of this host, and is then of no use here.
    pub fn new(addresses: impl Iterator<Item = IpAddr>) -> Sources {
        let (mut usual, mut advertised) = ([None; 2], [None; 2]);
        for ip in addresses.filter(|ip| !ip.is_unspecified()) {
            let family = usize::from(ip.is_ipv6());
            advertised[family] = Some(ip);
            usual[family] = is_own(ip).then_some(ip).or(usual[family]);
        }
        Sources { usual, advertised, recent: HashMap::default(), older: HashMap::default() }
    }

    /// Returns `asked` if the peer has another source. One that has none at all gets this.
    pub fn note(&mut self, peer: SocketAddr, asked: IpAddr) -> Option<IpAddr> {
        let family = usize::from(peer.is_ipv6());
        if Some(asked) == self.advertised[family] {
            self.usual[family] = Some(asked);
        }
        let known = self.asked_by(peer);
        let source = known.or(self.usual[family]).unwrap_or(asked);
        if known.is_some() || self.usual[family].is_none() {
            self.set(peer, source);
        }
        (source != asked).then_some(asked)
    }

    pub fn set(&mut self, peer: SocketAddr, source: IpAddr) {
        if self.recent.len() == GENERATION {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(peer, source);
    }

    pub fn towards(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.asked_by(peer).or(self.usual[usize::from(peer.is_ipv6())])
    }

    fn asked_by(&self, peer: SocketAddr) -> Option<IpAddr> {
        self.recent.get(&peer).or_else(|| self.older.get(&peer)).copied()
    }
}

/// Asks the kernel's routes, and sends nothing. A bind alone shows nothing under `ip_nonlocal_bind`.
/// IPv4 has no route from a foreign source. IPv6 has, but picks a destination as the source only if
/// it is the host's own.
fn is_own(ip: IpAddr) -> bool {
    let source = if ip.is_ipv4() { ip } else { Ipv6Addr::UNSPECIFIED.into() };
    let picked = UdpSocket::bind((source, 0)).and_then(|socket| {
        socket.connect((ip, socket.local_addr()?.port()))?;
        socket.local_addr()
    });
    picked.is_ok_and(|it| it.ip() == ip)
}

#[test]
fn an_advertised_address_is_a_source_only_once_it_is_the_hosts_own() {
    crate::sys::unshare_network().unwrap();
    let status = std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status();
    assert!(status.unwrap().success());
    for (family, own, foreign) in
        [("ipv4", "127.0.0.2", "192.0.2.1"), ("ipv6", "::1", "2001:db8::1")]
    {
        std::fs::write(format!("/proc/sys/net/{family}/ip_nonlocal_bind"), "1").unwrap();
        let [own, foreign] = [own, foreign].map(|it| it.parse::<IpAddr>().unwrap());
        assert_eq!(Sources::new([own].into_iter()).towards((own, 1).into()), Some(own));
        let mut sources = Sources::new([foreign].into_iter());
        assert_eq!(sources.towards((own, 1).into()), None);
        sources.note((own, 2).into(), foreign);
        assert_eq!(sources.towards((own, 1).into()), Some(foreign));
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
