//! What the crowd knows of the cluster, and the studio's backend that it stands in for.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use surefoot_game::fixed::Rng;
use surefoot_game::{Era, SessionId, Time};
use surefoot_node::map::{Cluster, ServerId, WorkerId};
use surefoot_node::status::{Condition, ShardStatus, Status};
use surefoot_wire::{Claims, Entropy, Epoch, Key, Keyring, ShardId, Token};

use crate::Setup;

const ENDPOINTS_PER_TOKEN: usize = 5;
const TOKEN_LIFE_MS: u64 = 24 * 60 * 60 * 1_000;
/// Shards are not spread perfectly, and leavers keep their virtual users a while. So a refusal is
/// held against the cluster only if the run needs less than this share of its virtual users.
const SURELY_ROOM_BELOW: f64 = 0.8;

pub(crate) struct Fleet {
    cluster: Cluster,
    token_keys: Keyring,
    unix_ms: u64,
    entropy: Entropy,
    relays: Vec<SocketAddr>,
    /// Every endpoint there has ever been.
    servers_by_endpoint: BTreeMap<SocketAddr, ServerId>,
    /// The endpoints of each server that is up.
    open_endpoints: Vec<Vec<SocketAddr>>,
    /// The servers that can take shards.
    pub fit: Vec<ServerId>,
    /// By shard.
    owners: Vec<Option<Placed>>,
    /// Each shard's era at the start.
    first_eras: Vec<Era>,
    /// The servers that owned shards at the start, in order of ID.
    founders: Vec<ServerId>,
    seats: Option<u32>,
    /// The sessions that the cluster must admit. The servers' own estimates must not decide that.
    room: u64,
}

/// Who led a shard in the last status, and how that was going.
#[derive(Clone, Copy)]
pub(crate) struct Placed {
    leader: WorkerId,
    epoch: Epoch,
    is_served: bool,
}

impl fmt::Display for Placed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (WorkerId { server, index }, epoch) = (self.leader, self.epoch.0);
        let served = if self.is_served { "served" } else { "not served" };
        write!(f, "server {}, worker {index}, epoch {epoch}, {served}", server.0)
    }
}

impl Fleet {
    pub fn new(setup: &Setup, status: &Status) -> Fleet {
        let mut rng = Rng::new(setup.scenario.seed ^ setup.unix_ms ^ u64::from(setup.part) << 48);
        let mut fleet = Fleet {
            cluster: setup.cluster.clone(),
            token_keys: setup.token_keys.clone(),
            unix_ms: setup.unix_ms,
            entropy: Entropy::new(rng.any()),
            relays: setup.relays.clone(),
            servers_by_endpoint: BTreeMap::new(),
            open_endpoints: Vec::new(),
            fit: Vec::new(),
            owners: Vec::new(),
            first_eras: status.shards.iter().map(|shard| shard.era).collect(),
            founders: Vec::new(),
            seats: setup.scenario.seats,
            // A scenario that offers twice the run's sessions takes those for the capacity.
            room: match setup.scenario.sizes(setup.sessions).iter().sum::<u32>() / 2
                >= setup.sessions
            {
                true => setup.sessions.into(),
                false => u64::MAX,
            },
        };
        fleet.update(status);
        fleet
    }

    pub fn update(&mut self, status: &Status) {
        let (mut up, mut down, mut workers) = (Vec::new(), Vec::new(), 0);
        self.fit.clear();
        for server in &status.servers {
            let endpoints: Vec<_> =
                server.member.workers.iter().map(|ports| ports.players).collect();
            self.servers_by_endpoint
                .extend(endpoints.iter().map(|endpoint| (*endpoint, server.member.id)));
            let fit = || server.loads.iter().filter(|load| load.condition == Condition::Fit);
            workers += fit().count() as u64;
            self.fit.extend(fit().next().map(|_| server.member.id));
            if !endpoints.is_empty() {
                if fit().count() > 0 { &mut up } else { &mut down }.push(endpoints);
            }
        }
        self.room = self.seats.map_or(self.room, |seats| workers * u64::from(seats));
        // A server that is cut off thinks that all the others are down.
        if up.len() < 2 {
            up.append(&mut down);
        }
        if !up.is_empty() {
            self.open_endpoints = up;
        }
        let placed = |it: &ShardStatus| {
            Some(Placed { leader: it.leader?, epoch: it.epoch, is_served: it.is_served() })
        };
        self.owners = status.shards.iter().map(placed).collect();
        if self.founders.is_empty() {
            self.founders = self.owners.iter().flatten().map(|it| it.leader.server).collect();
            self.founders.sort_unstable();
            self.founders.dedup();
        }
    }

    pub fn shard_of(&self, session: SessionId) -> ShardId {
        self.cluster.shard_of(session)
    }

    pub fn owner_of(&self, session: SessionId) -> Option<ServerId> {
        self.placement_of(session).map(|it| it.leader.server)
    }

    pub fn placement_of(&self, session: SessionId) -> Option<Placed> {
        *self.owners.get(usize::from(self.cluster.shard_of(session).0))?
    }

    /// The era that the session's shard was in when the run began.
    pub fn first_era(&self, session: SessionId) -> Era {
        self.first_eras[usize::from(self.cluster.shard_of(session).0)]
    }

    pub fn server_at(&self, endpoint: SocketAddr) -> Option<ServerId> {
        self.servers_by_endpoint.get(&endpoint).copied()
    }

    pub fn is_among_first_servers(&self, session: SessionId, count: u16) -> bool {
        let owner = self.owner_of(session);
        self.founders.iter().take(count.into()).any(|server| Some(*server) == owner)
    }

    pub fn surely_has_room_for(&self, sessions: u64) -> bool {
        (sessions as f64) < self.room as f64 * SURELY_ROOM_BELOW
    }

    pub fn unix_ms(&self, now: Time) -> u64 {
        self.unix_ms + now.millis()
    }

    pub fn random_seed(&mut self) -> [u8; 32] {
        self.entropy.bytes()
    }

    /// A few relays, or one worker each of a few servers.
    pub fn some_endpoints(&self, rng: &mut Rng) -> Vec<SocketAddr> {
        let start = rng.roll() as u32 as usize;
        if !self.relays.is_empty() {
            return some_of(&self.relays, start).copied().collect();
        }
        let any = |endpoints: &Vec<SocketAddr>| endpoints[rng.roll() as usize % endpoints.len()];
        some_of(&self.open_endpoints, start).map(any).collect()
    }

    pub fn token(&mut self, now: Time, session: SessionId, rng: &mut Rng) -> Token {
        let issued_unix_ms = self.unix_ms(now);
        let expires_unix_ms = issued_unix_ms + TOKEN_LIFE_MS;
        let claims = Claims {
            session,
            issued_unix_ms,
            expires_unix_ms,
            key: Key(self.entropy.bytes()),
            is_new_account: false,
        };
        let relayed = !self.relays.is_empty();
        let endpoints = match relayed {
            true => {
                let first = self.cluster.relay_of(session, self.relays.len());
                some_of(&self.relays, first).copied().collect()
            }
            false => self.some_endpoints(rng),
        };
        claims.issue(
            &self.token_keys,
            &mut self.entropy,
            self.cluster.world_seed,
            endpoints,
            relayed,
        )
    }
}

fn some_of<T>(all: &[T], start: usize) -> impl Iterator<Item = &T> {
    (0..all.len().min(ENDPOINTS_PER_TOKEN)).map(move |step| &all[(start + step) % all.len()])
}
