//! Four servers on a perfect network, which a test can spoil in one chosen way.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use skyreach::Skyreach;
use surefoot_check::record::Line;
use surefoot_game::{Loaded, Time};
use surefoot_load::{
    Crowd, DeviceAddress, Hit, Report, Rigour, Scenario, ServerSide, Setup, Tally,
};
use surefoot_node::admin::{Failure, Response};
use surefoot_node::disk::Batch;
use surefoot_node::map::*;
use surefoot_node::outbox::Outbox;
use surefoot_node::settings::{Keys, Settings};
use surefoot_node::status::Status;
use surefoot_node::{MemoryDisk, MemoryStore, Pass, Setup as WorkerSetup, Worker};
use surefoot_wire::{Keyring, Secret, ShardId};

use crate::catching_up::{Counted, STEPS};
use crate::replay::{Planted, Rules};

const SERVERS: u16 = 4;
const STEP: Duration = Duration::from_micros(500);
/// The cluster's head start, in which it evens out.
const WARM_UP: Duration = Duration::from_secs(6);
/// What a generator spends on a datagram, by a profile of the lab.
pub const STEPS_PER_DATAGRAM: u32 = 2;
const UNIX_MS: u64 = 1_800_000_000_000;
const SECRETS: [Secret; 1] = [Secret([7; 32])];

/// A datagram between a player and a server.
pub struct Passing<'a> {
    pub at_s: f64,
    pub to_player: bool,
    pub device_address: DeviceAddress,
    pub server: u16,
    pub bytes: &'a [u8],
}

/// Gives a datagram's delay in milliseconds, or `None` to lose it.
type Meddler = Box<dyn FnMut(&Passing) -> Option<u64>>;

pub struct Rig {
    pub sessions: u32,
    pub parts: u32,
    pub max_sessions_per_worker: u32,
    pub meddle: Meddler,
    /// From and until which second the generator does nothing.
    pub generator_freezes_s: (f64, f64),
    /// Whether it also does nothing for the first 0 to 69 ms of every 200.
    pub generator_stutters: bool,
    /// If its steps take time, it does one advance between two readings of its socket, as the lab does.
    pub generator_steps_per_s: Option<u32>,
    generator_busy_until: Time,
    /// From and until which second the workers say that they are behind, and so slow players down.
    pub overload_s: (f64, f64),
    pub records: bool,
    pub reuses_predictions: bool,
    pub lean: f64,
    pub rehearses: bool,
    pub read_backs_at_once: usize,
    pub planted: Planted,
    scenario: Scenario,
}

pub struct Outcome {
    pub report: Report,
    pub tally: Tally,
    pub record: Vec<Line>,
}

struct Server<const CODES: bool> {
    worker: Worker<Rules<CODES>>,
    out: Outbox,
    disk: MemoryDisk,
}

struct World<const CODES: bool> {
    now: Time,
    cluster: Cluster,
    servers: BTreeMap<u16, Server<CODES>>,
    versions: BTreeMap<ShardId, Version>,
    store: MemoryStore,
    /// By due time and order of sending.
    flying: BTreeMap<(Time, u64), Flight>,
    sent: u64,
}

struct Flight {
    to_player: bool,
    player: SocketAddr,
    server: u16,
    bytes: Vec<u8>,
}

#[derive(Clone, Default)]
struct Sink(Arc<Mutex<Vec<u8>>>);

impl std::io::Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn endpoint(server: u16) -> SocketAddr {
    ([10, 0, 0, 1], server).into()
}

fn address(part: usize, DeviceAddress { user, generation }: DeviceAddress) -> SocketAddr {
    ([11, part as u8, 0, generation], user as u16).into()
}

fn device_address(address: SocketAddr) -> (usize, DeviceAddress) {
    let SocketAddr::V4(v4) = address else { unreachable!() };
    let [_, part, _, generation] = v4.ip().octets();
    (part.into(), DeviceAddress { user: v4.port().into(), generation })
}

impl Rig {
    /// Every fault of the scenario kills the next server, starting with number 0. A throttle does
    /// nothing, and is left to the meddler.
    pub fn new(scenario: &str) -> Rig {
        Rig {
            sessions: 24,
            parts: 1,
            max_sessions_per_worker: 2_000,
            meddle: Box::new(|_| Some(0)),
            generator_freezes_s: (0.0, 0.0),
            generator_stutters: false,
            generator_steps_per_s: None,
            generator_busy_until: Time(0),
            overload_s: (0.0, 0.0),
            records: false,
            reuses_predictions: false,
            lean: 0.0,
            rehearses: false,
            read_backs_at_once: usize::MAX,
            planted: Planted::Nothing,
            scenario: scenario.parse().unwrap(),
        }
    }

    pub fn with(mut self, change: impl FnOnce(&mut Rig)) -> Rig {
        change(&mut self);
        self
    }

    pub fn meddling(self, meddle: impl FnMut(&Passing) -> Option<u64> + 'static) -> Rig {
        Rig { meddle: Box::new(meddle), ..self }
    }

    pub fn play(self) -> Outcome {
        self.play_by::<false>()
    }

    /// See [`Rules`].
    pub fn play_by<const CODES: bool>(mut self) -> Outcome {
        let game = Loaded::<Skyreach>::new(1);
        let mut world = World::<CODES>::new(&game, self.planted, self.max_sessions_per_worker);
        while world.now < WARM_UP.into() {
            world.pass(Pass::default());
        }
        let sink = Sink::default();
        let mut crowds: Vec<_> =
            (0..self.parts).map(|part| self.crowd(part, &Loaded::new(1), &world)).collect();
        if self.records {
            crowds[0].record_to(Box::new(sink.clone()));
        }
        if self.reuses_predictions {
            crowds.iter_mut().for_each(Crowd::reuse_predictions);
        }
        crowds.iter_mut().for_each(|it| it.allow_lean(self.lean.try_into().unwrap()));
        crowds.iter_mut().for_each(|it| it.limit_read_backs(self.read_backs_at_once));
        crowds.iter_mut().for_each(|it| it.rehearse(|| self.rehearses));
        STEPS.set(0);
        if self.generator_steps_per_s.is_some() {
            crowds.iter_mut().for_each(Crowd::put_dear_turns_last);
        }
        let (mut struck, mut now) = (0, Time(0));
        while !crowds.iter().all(Crowd::is_finished) {
            now = (world.now - WARM_UP.into()).into();
            if self.scenario.faults.get(struck).is_some_and(|fault| now >= fault.at().into()) {
                let hit = Hit { servers: vec![ServerId(struck as u16)], ..Hit::default() };
                crowds.iter_mut().for_each(|crowd| crowd.fault_hit(now, struck, &hit));
                let fault = &self.scenario.faults[struck];
                if fault.throttle().is_none() && !fault.action.degrades() {
                    world.servers.remove(&(struck as u16));
                }
                struck += 1;
            }
            if now.0.is_multiple_of(500_000_000) {
                crowds.iter_mut().for_each(|crowd| crowd.set_status(&world.status()));
            }
            let (from_s, until_s) = self.generator_freezes_s;
            let stutters = self.generator_stutters && now.millis() % 200 < now.millis() / 200 % 70;
            if !stutters && !(from_s..until_s).contains(&(now.0 as f64 / 1e9)) {
                match self.generator_steps_per_s {
                    Some(speed) => self.exchange_slowly(now, speed, &mut world, &mut crowds[0]),
                    None => self.exchange(now, &mut world, &mut crowds),
                }
            }
            let backlogged = (self.overload_s.0..self.overload_s.1).contains(&(now.0 as f64 / 1e9));
            world.pass(Pass { backlogged, ..Pass::default() });
            self.collect(now, &mut world, &mut crowds[0]);
        }
        let mut tally = Tally::default();
        crowds.into_iter().for_each(|crowd| tally.merge(&crowd.finish(now)));
        let report = tally.report(&ServerSide::default(), Rigour::Full);
        println!("{report}");
        let text = String::from_utf8(sink.0.lock().unwrap().clone()).unwrap();
        let record = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        Outcome { report, tally, record }
    }

    fn crowd<const CODES: bool>(
        &self,
        part: u32,
        game: &Loaded<Counted>,
        world: &World<CODES>,
    ) -> Crowd<Counted> {
        let setup = Setup {
            scenario: Scenario {
                seats: Some(self.max_sessions_per_worker),
                ..self.scenario.clone()
            },
            sessions: self.sessions,
            part,
            parts: self.parts,
            cluster: world.cluster.clone(),
            token_keys: Keyring::for_tokens(&SECRETS).unwrap(),
            unix_ms: UNIX_MS + world.now.millis(),
            relays: Vec::new(),
            by_shard: false,
        };
        Crowd::new(game.clone(), setup, &world.status())
    }

    fn exchange<const CODES: bool>(
        &mut self,
        now: Time,
        world: &mut World<CODES>,
        crowds: &mut [Crowd<Counted>],
    ) {
        for (part, crowd) in crowds.iter_mut().enumerate() {
            while crowd.next_deadline() <= now {
                crowd.advance(now, |from, to, bytes| {
                    self.launch(now, world, false, address(part, from), to.port(), bytes);
                });
            }
            // A generator has time to spare in some stretches, and none in others.
            while now.millis() % 700 < 400 && crowd.work_ahead() {}
        }
        while let Some(entry) = world.flying.first_entry().filter(|it| it.key().0 <= now) {
            let Flight { to_player, player, server, mut bytes } = entry.remove();
            if to_player {
                let (part, to) = device_address(player);
                crowds[part].handle_datagram(now, to, endpoint(server), &mut bytes);
            } else if let Some(it) = world.servers.get_mut(&server) {
                it.worker.handle_player(world.now, player.into(), &mut bytes, &mut it.out);
            }
        }
        while let Some((id, session, request)) = crowds[0].poll_request() {
            let shard = usize::from(world.cluster.shard_of(session).0);
            let owner = world.status().shards[shard].leader.unwrap().server;
            match world.servers.get_mut(&owner.0) {
                Some(it) => it.worker.handle_request(world.now, id, request, &mut it.out),
                None => crowds[0].handle_response(now, id, &Response::Failed(Failure::NotLeader)),
            }
        }
    }

    fn exchange_slowly<const CODES: bool>(
        &mut self,
        now: Time,
        steps_per_s: u32,
        world: &mut World<CODES>,
        crowd: &mut Crowd<Counted>,
    ) {
        let is_free = self.generator_busy_until <= now;
        STEPS.set(0);
        if is_free {
            let due =
                Vec::from_iter(world.flying.extract_if(..(now, u64::MAX), |_, it| it.to_player));
            let received = due.len();
            for (_, Flight { player, server, mut bytes, .. }) in due {
                crowd.handle_datagram(now, device_address(player).1, endpoint(server), &mut bytes);
            }
            let mut sent = Vec::new();
            crowd.advance(now, |from, to, bytes| sent.push((from, to, bytes.to_vec())));
            let steps = STEPS.get() + STEPS_PER_DATAGRAM * (received + sent.len()) as u32;
            let took = Duration::from_secs(steps.into()) / steps_per_s;
            // It may have been free since just after the last call.
            self.generator_busy_until =
                self.generator_busy_until.max(Time(now.nanos_since(STEP.into()))) + took;
            for (from, to, bytes) in sent {
                self.launch(now + took, world, false, address(0, from), to.port(), &bytes);
            }
        }
        let due = Vec::from_iter(world.flying.extract_if(..(now, u64::MAX), |_, it| !it.to_player));
        for (_, Flight { player, server, mut bytes, .. }) in due {
            let it = world.servers.get_mut(&server).unwrap();
            it.worker.handle_player(world.now, player.into(), &mut bytes, &mut it.out);
        }
    }

    fn collect<const CODES: bool>(
        &mut self,
        now: Time,
        world: &mut World<CODES>,
        asker: &mut Crowd<Counted>,
    ) {
        for server in world.servers.keys().copied().collect::<Vec<_>>() {
            let out = &mut world.servers.get_mut(&server).unwrap().out;
            out.responses.drain(..).for_each(|(id, it)| asker.handle_response(now, id, &it));
            for (to, bytes) in std::mem::take(&mut out.to_players).iter() {
                self.launch(now, world, true, to.socket, server, bytes);
            }
        }
    }

    fn launch<const CODES: bool>(
        &mut self,
        now: Time,
        world: &mut World<CODES>,
        to_player: bool,
        player: SocketAddr,
        server: u16,
        bytes: &[u8],
    ) {
        let (at_s, device_address) = (now.0 as f64 / 1e9, device_address(player).1);
        if let Some(ms) = (self.meddle)(&Passing { at_s, to_player, device_address, server, bytes })
        {
            world.sent += 1;
            let due = (now + Duration::from_millis(ms), world.sent);
            world.flying.insert(due, Flight { to_player, player, server, bytes: bytes.to_vec() });
        }
    }
}

impl<const CODES: bool> World<CODES> {
    fn new(game: &Loaded<Skyreach>, planted: Planted, max_sessions_per_worker: u32) -> Self {
        let id = game.identity();
        let cluster = Cluster { id: 1, shards: 32, shard_key: [3; 16], game: id, world_seed: 1 };
        let incarnation = Incarnation(1);
        let start = |server: u16| {
            let setup = WorkerSetup {
                me: Peer { worker: WorkerId { server: ServerId(server), index: 0 }, incarnation },
                cluster: cluster.clone(),
                settings: Settings {
                    max_sessions_per_worker: Some(max_sessions_per_worker),
                    ..Settings::default()
                },
                keys: Keys::new(cluster.id, &SECRETS, &SECRETS).unwrap(),
                patches: 0,
                random_seed: [server as u8; 32],
                unix_ms: UNIX_MS,
            };
            let mut worker =
                Worker::new(Time(0), Arc::new(Rules(**game, planted)), setup, Vec::new());
            worker.set_facts(None);
            worker.set_extrapolation(if CODES { game.extrapolation() } else { 0 });
            for id in 0..SERVERS {
                let workers =
                    vec![Ports { players: endpoint(id), players_ipv6: None, peers: endpoint(id) }];
                let (admin, id, zone) = (endpoint(id), ServerId(id), String::new());
                worker.handle_member(
                    Time(0),
                    Member {
                        id,
                        incarnation,
                        zone,
                        admin,
                        workers,
                        departures: Default::default(),
                    },
                );
            }
            (server, Server { worker, out: Outbox::default(), disk: MemoryDisk::default() })
        };
        let servers = (0..SERVERS).map(start).collect();
        let (versions, flying) = Default::default();
        World {
            now: Time(0),
            store: MemoryStore::founded_by(&cluster),
            cluster,
            servers,
            versions,
            flying,
            sent: 0,
        }
    }

    fn status(&self) -> Status {
        self.servers[&(SERVERS - 1)].worker.status()
    }

    fn pass(&mut self, pass: Pass) {
        let (now, mut datagrams, mut proposals) = (self.now, Vec::new(), Vec::new());
        for server in self.servers.values_mut() {
            server.worker.end_pass(now, pass, &mut server.out);
            if let Some(batch) = server.worker.poll_disk(Batch::default) {
                server.worker.handle_disk(now, server.disk.submit(&batch));
            }
            for request in std::mem::take(&mut server.out.to_store) {
                server.worker.handle_store(now, self.store.answer(request), &mut server.out);
            }
            datagrams.push(std::mem::take(&mut server.out.to_peers));
            proposals.append(&mut server.out.proposals);
        }
        for (to, bytes) in datagrams.iter().flat_map(|it| it.iter()) {
            if let Some(it) = self.servers.get_mut(&to.port()) {
                it.worker.handle_peer(now, &mut bytes.to_vec(), &mut it.out);
            }
        }
        for Proposal { shard, expected, placement } in proposals {
            let version = self.versions.entry(shard).or_default();
            if *version == expected {
                version.0 += 1;
                for it in self.servers.values_mut() {
                    it.worker.handle_placement(
                        now,
                        shard,
                        *version,
                        placement.clone(),
                        &mut it.out,
                    );
                }
            }
        }
        self.now += STEP;
    }
}

impl Outcome {
    /// The promises that were broken, each once.
    pub fn broken(&self) -> Vec<&str> {
        let broken = self.report.verdicts.iter().filter(|verdict| !verdict.held);
        let mut promises: Vec<_> = broken.map(|verdict| verdict.promise.as_str()).collect();
        promises.sort_unstable();
        promises.dedup();
        promises
    }

    /// The report of a run that must have passed.
    #[track_caller]
    pub fn passed(self) -> Report {
        assert!(self.report.passed, "{:?}", self.report.failures);
        self.report
    }
}
