//! Which view server has which tile of the world.

use std::net::{IpAddr, SocketAddr};

use surefoot_game::fixed::mix;
use surefoot_wire::view::Tile;

/// A view server, by the addresses at which others reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewServer {
    /// For clients, by UDP.
    pub players: SocketAddr,
    /// For clients that come by IPv6, if `players` is IPv4.
    pub players_ipv6: Option<SocketAddr>,
    /// For gameplay servers, by HTTP.
    pub admin: SocketAddr,
}

impl ViewServer {
    /// Its address for a client at `client`: of the same family, if it has one.
    pub fn players_for(&self, client: SocketAddr) -> SocketAddr {
        self.players_ipv6.filter(|_| client.is_ipv6()).unwrap_or(self.players)
    }
}

/// The index of the server that has `tile`, unless there are none.
///
/// This is rendezvous hashing: a server that comes or goes moves only its own tiles.
pub fn home_of(Tile([x, z]): Tile, servers: &[ViewServer]) -> Option<usize> {
    let tile = mix(u64::from(x.cast_unsigned()) << 32 | u64::from(z.cast_unsigned()));
    let weight = |address: SocketAddr| {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        let words = [(ip >> 64) as u64, ip as u64, address.port().into()];
        words.into_iter().fold(tile, |hash, word| mix(hash ^ word))
    };
    (0..servers.len()).max_by_key(|&index| weight(servers[index].players))
}
