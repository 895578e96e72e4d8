//! Who can reach whom, and what becomes of a datagram on the way.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use surefoot_node::map::{Ports, ServerId, WorkerId};

use crate::rng::Rng;

const SERVER_NET: [u8; 2] = [10, 0];
const PLAYER_PORTS: u16 = 7_000;
const PEER_PORTS: u16 = 8_000;
/// The players are spread over so many networks, each with its own links to the servers.
pub(crate) const PROVIDERS: u32 = 4;

/// One end of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum End {
    Server(ServerId),
    /// All of them.
    Players,
    /// The players of one of the [`PROVIDERS`].
    Provider(u32),
    Coordinator,
}

/// One direction between two ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link(pub End, pub End);

/// How links that are not cut treat datagrams. Jitter is what reorders them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkProfile {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
    pub duplicates: f64,
    /// The share that turns up as much as seconds late.
    pub stragglers: f64,
}

pub(crate) struct Network {
    rng: Rng,
    pub link_profile: LinkProfile,
    /// How many faults are cutting each link.
    cuts: BTreeMap<Link, u32>,
    /// What share of its datagrams a link loses, on top of the profile's.
    losses: BTreeMap<Link, f64>,
}

impl Network {
    pub fn new(link_profile: LinkProfile, rng: Rng) -> Network {
        let (cuts, losses) = Default::default();
        Network { rng, link_profile, cuts, losses }
    }

    pub fn cut(&mut self, link: Link) {
        *self.cuts.entry(link).or_default() += 1;
    }

    pub fn mend(&mut self, link: Link) {
        if let Some(count @ 2..) = self.cuts.remove(&link) {
            self.cuts.insert(link, count - 1);
        }
    }

    pub fn lose(&mut self, link: Link, share: f64) {
        self.losses.insert(link, share);
    }

    pub fn is_open(&self, link: Link) -> bool {
        let whole = |end| if let End::Provider(_) = end { End::Players } else { end };
        [link, Link(whole(link.0), whole(link.1))].iter().all(|it| !self.cuts.contains_key(it))
    }

    /// How long each copy of a datagram takes. There may be none, or two.
    pub fn carry(&mut self, link: Link) -> impl Iterator<Item = Duration> + use<> {
        let LinkProfile { delay, jitter, loss, duplicates, stragglers } = self.link_profile;
        let arrives = self.is_open(link)
            && !self.rng.chance(loss)
            && self.losses.get(&link).is_none_or(|share| !self.rng.chance(*share));
        let copies = [arrives, arrives && self.rng.chance(duplicates)];
        let delays = copies.map(|exists| {
            exists.then(|| match self.rng.chance(stragglers) {
                true => self.rng.any_scale_millis(4..=4_000),
                false => delay + self.rng.within(Duration::ZERO..=jitter),
            })
        });
        delays.into_iter().flatten()
    }
}

pub(crate) fn ports_of(worker: WorkerId) -> Ports {
    let [high, low] = worker.server.0.to_be_bytes();
    let ip = Ipv4Addr::new(SERVER_NET[0], SERVER_NET[1], high, low);
    let at = |first_port: u16| SocketAddr::new(ip.into(), first_port + u16::from(worker.index));
    Ports { players: at(PLAYER_PORTS), players_ipv6: None, peers: at(PEER_PORTS) }
}

/// The worker that has either of its ports at `address`.
pub(crate) fn worker_at(address: SocketAddr) -> Option<WorkerId> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    let [a, b, high, low] = ip.octets();
    let server = ([a, b] == SERVER_NET).then_some(ServerId(u16::from_be_bytes([high, low])))?;
    Some(WorkerId { server, index: (address.port() % 1_000) as u8 })
}

impl std::fmt::Debug for End {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            End::Server(server) => server.0.fmt(f),
            End::Players => f.write_str("players"),
            End::Provider(provider) => write!(f, "provider {provider}"),
            End::Coordinator => f.write_str("coordinator"),
        }
    }
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?}>{:?}", self.0, self.1)
    }
}
