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

/// A point's range is as wide as a tile, so it touches this tile and the next three.
pub(crate) fn least_tile_in_range(range: Range, point_mm: [i64; 3]) -> Tile {
    range.tile_of(point_mm.map(|along| along.saturating_sub(range.leave_mm() as i64)))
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

    /// The servers that may serve a client at a point: that of its tile, and those of tiles that it is
    /// just outside. So one who dodges across a border stays with its server, which knows all in range.
    pub fn hosts(&mut self, point_mm: [i64; 3]) -> [Option<usize>; 4] {
        let slack = (self.range.leave_mm() - self.range.enter_mm()) as i64 / 2;
        let [Tile(low), Tile(high)] =
            [-slack, slack].map(|by| self.range.tile_of(point_mm.map(|it| it.saturating_add(by))));
        let mut home =
            |tile| *self.homes.entry(tile).or_insert_with(|| home_of(tile, self.servers));
        if low == high {
            return [home(Tile(low)); 4];
        }
        [low, [low[0], high[1]], [high[0], low[1]], high].map(Tile).map(home)
    }

    /// Each server from whose tiles a point can be seen, once.
    pub fn onlookers(&mut self, point_mm: [i64; 3]) -> impl Iterator<Item = usize> + use<> {
        let least @ Tile([x, z]) = least_tile_in_range(self.range, point_mm);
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
