//! One server of one worker, and the cluster that it is in.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Game, Loaded, Time};
use surefoot_node::counters::Count;
use surefoot_node::disk::{Batch, Event};
use surefoot_node::map::{Cluster, Incarnation, Member, Peer, Ports, ServerId, WorkerId};
use surefoot_node::outbox::Outbox;
use surefoot_node::players_port::PlayersPort;
use surefoot_node::settings::{Admit, Keys, Saved, Settings};
use surefoot_node::{Setup, Worker};
use surefoot_wire::{Keyring, Secret};

pub const SERVERS: u8 = 3;
pub const SECRET: Secret = Secret([7; 32]);
pub const UNIX_MS: u64 = 1_800_000_000_000;
pub const PASS: Duration = Duration::from_millis(1);
/// The cluster forms for this long before anybody joins.
pub const FORMING_MS: u64 = 3_000;

/// The cluster and its load.
#[derive(Clone, Copy, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Plan {
    /// The players of all three servers together.
    #[arg(long, default_value_t = 18_000)]
    pub sessions: u32,
    /// Their shards.
    #[arg(long, default_value_t = 36)]
    pub shards: u16,
    /// How long they join and play before the timing begins. The default gives it its share of checkpoints.
    #[arg(long, default_value_t = 8_000)]
    pub warm_ms: u64,
    /// How long the timing lasts, on the made-up clock.
    #[arg(long, default_value_t = 5_000)]
    pub timed_ms: u64,
    /// The largest packet between the relay and a server.
    #[arg(long, default_value_t = 60_000)]
    pub mtu: u16,
    /// Chooses the players and what they do.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Sets `saved = "disk"`. A write is then synced by the next pass.
    #[arg(long)]
    pub saved_on_disk: bool,
}

pub struct Server<G: Game> {
    pub ports: Ports,
    pub worker: Worker<G>,
    pub out: Outbox,
    port: PlayersPort,
    spare: Batch,
}

impl Plan {
    /// How many passes come before the first that is timed.
    pub fn untimed_ms(&self) -> u64 {
        FORMING_MS + self.warm_ms
    }

    pub(crate) fn cluster<G: Game>(&self, game: &Loaded<G>) -> Cluster {
        let (shards, world_seed) = (self.shards, game.world_seed());
        Cluster { id: 1, shards, shard_key: [0; 16], game: game.identity(), world_seed }
    }
}

/// The relay has the number after the last server's.
pub fn ports(server: u8) -> Ports {
    Ports {
        players: ([127, 0, 0, server], 1).into(),
        players_ipv6: None,
        peers: ([127, 0, 0, server], 2).into(),
    }
}

pub fn relay_keys() -> Keyring {
    Keyring::for_relays(&[SECRET]).expect("one secret makes a keyring")
}

impl<G: Game> Server<G> {
    pub fn new(index: u8, game: &Loaded<G>, plan: &Plan) -> Self {
        let (id, incarnation) = (|index: u8| ServerId(index.into()), Incarnation(1));
        let cluster = plan.cluster(game);
        let saved = if plan.saved_on_disk { Saved::Disk } else { Saved::Memory };
        let setup = Setup {
            me: Peer { worker: WorkerId { server: id(index), index: 0 }, incarnation },
            settings: Settings { admit: Admit::Everyone, saved, ..Settings::default() },
            keys: Keys::new(cluster.id, &[SECRET], &[SECRET]).expect("one secret makes a keyring"),
            cluster,
            patches: 0,
            random_seed: [index; 32],
            unix_ms: UNIX_MS,
        };
        let mut worker = Worker::new(Time(0), game.shared(), setup, Vec::new());
        worker.set_facts(None);
        worker.set_extrapolation(game.extrapolation());
        for other in 0..SERVERS {
            let (workers, admin, zone) = (vec![ports(other)], ports(other).peers, String::new());
            let member = Member {
                id: id(other),
                incarnation,
                zone,
                admin,
                workers,
                departures: Default::default(),
            };
            worker.handle_member(Time(0), member);
        }
        let port = PlayersPort::new(Some(relay_keys()), [index + SERVERS; 32]);
        Server { ports: ports(index), worker, port, out: <_>::default(), spare: <_>::default() }
    }

    /// How many inputs it has stepped.
    pub fn inputs(&self) -> u64 {
        self.worker.counters().counts[Count::Inputs]
    }

    /// Takes those of the datagrams that are addressed to it. What it writes is synced at once.
    pub fn pass<Bytes: AsMut<[u8]>>(
        &mut self,
        now: Time,
        arrived: &mut [(SocketAddr, SocketAddr, Bytes)],
        mut send: impl FnMut(SocketAddr, SocketAddr, &[u8]),
    ) -> Option<&Batch> {
        let Server { ports: own, worker, port, out, spare } = self;
        worker.handle_current_map(now);
        for (.., bytes) in arrived.iter_mut().filter(|it| it.1 == own.peers) {
            worker.handle_peer(now, bytes.as_mut(), out);
        }
        let bundles = arrived.iter_mut().filter(|it| it.1 == own.players);
        port.receive(worker, now, bundles.map(|(from, _, bytes)| (*from, bytes.as_mut())), out);
        worker.end_pass(now, Default::default(), out);
        let batch = worker.poll_disk(|| std::mem::take(spare));
        out.to_peers.iter().for_each(|(to, bytes)| send(own.peers, to, bytes));
        port.send(now, &out.to_players, |to, bytes| send(own.players, to, bytes));
        out.to_peers.clear();
        out.to_players.clear();
        *spare = batch?;
        worker.handle_disk(now, Event::Synced(spare.number));
        Some(spare)
    }
}
