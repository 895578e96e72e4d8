//! Which view server has which tile of the world.

use std::net::{IpAddr, SocketAddr};

use foldhash::HashMap;
use surefoot_game::fixed::mix;
use surefoot_wire::view::{Range, Tile};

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

/// Answers for many points, and so hashes each tile only once.
pub(crate) struct Division<'a> {
    range: Range,
    servers: &'a [ViewServer],
    homes: HashMap<Tile, Option<usize>>,
    onlookers: HashMap<Tile, [Option<usize>; 4]>,
}

impl<'a> Division<'a> {
    pub fn new(range: Range, servers: &'a [ViewServer]) -> Self {
        Division { range, servers, homes: HashMap::default(), onlookers: HashMap::default() }
    }

    /// The index of the server whose tile holds a point.
    pub fn home(&mut self, point_mm: [i64; 3]) -> Option<usize> {
        let tile = self.range.tile_of(point_mm);
        *self.homes.entry(tile).or_insert_with(|| home_of(tile, self.servers))
    }

    /// Each server from whose tiles a point can be seen, once.
    pub fn onlookers(&mut self, [x, y, z]: [i64; 3]) -> impl Iterator<Item = usize> + use<> {
        // Its range is as wide as a tile, so it touches the tile of its least corner and the next three.
        let reach = self.range.leave_mm() as i64;
        let least @ Tile([x, z]) =
            self.range.tile_of([x.saturating_sub(reach), y, z.saturating_sub(reach)]);
        let homes = self.onlookers.entry(least).or_insert_with(|| {
            let home = |[a, b]: [i32; 2]| {
                home_of(Tile([x.wrapping_add(a), z.wrapping_add(b)]), self.servers)
            };
            let homes = [[0, 0], [0, 1], [1, 0], [1, 1]].map(home);
            std::array::from_fn(|nth| homes[nth].filter(|_| !homes[..nth].contains(&homes[nth])))
        });
        (*homes).into_iter().flatten()
    }
}
