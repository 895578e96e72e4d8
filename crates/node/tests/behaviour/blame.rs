//! Who can have a sound server ejected: nobody.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_node::Pass;
use surefoot_relay::{Limits, Relay, Setup, Shape};
use surefoot_wire::bundle::map::{Answer, Query};
use surefoot_wire::bundle::{Bundler, Direction, Unbundler};
use surefoot_wire::{Entropy, Kind};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports, relay_keys};

const STEP: Duration = Duration::from_millis(1);
const RELAY: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 9)), 1);
const PLAYERS: u8 = 20;

/// Twice a second, each of `servers` makes no pass for 30 ms, and `then` is what its next one says of that time.
/// Otherwise all are `busy` for that share of theirs. Returns whether any worker was given a limit within 12 s.
fn is_limited(servers: fn(usize, usize) -> bool, then: Pass, busy: f32) -> bool {
    let mut cluster = Cluster::playing();
    let (leader, mut held) = (cluster.leader(), Vec::<Datagram>::new());
    let struck = Vec::from_iter((0..SERVERS).filter(|it| servers(*it, leader)));
    (0..12_000).any(|ms| {
        let usual = Pass { previous_took: STEP.mul_f32(busy), ..Pass::default() };
        cluster.servers.iter_mut().for_each(|it| it.pass = usual);
        let mut away = Vec::new();
        if (100..130).contains(&(ms % 500)) {
            let is_held =
                |it: &mut Datagram| struck.iter().any(|at| it.to.ip() == ports(*at).peers.ip());
            held.extend(cluster.to_peers.extract_if(.., is_held));
            held.extend(cluster.from_players.extract_if(.., is_held));
            away.extend(struck.iter().map(|at| (*at, cluster.servers[*at].worker.take())));
        } else if ms % 500 == 130 {
            cluster.to_peers.splice(..0, held.drain(..));
            struck.iter().for_each(|at| cluster.servers[*at].pass = then);
        }
        cluster.run_spaced(1, STEP);
        away.into_iter().for_each(|(at, worker)| cluster.servers[at].worker = worker);
        has_limit(&cluster)
    })
}

fn has_limit(cluster: &Cluster) -> bool {
    cluster.servers.iter().flat_map(|it| &it.worker).any(|it| it.load().on_time_limit.is_some())
}

fn long_pass(preempted_ms: u32) -> Pass {
    Pass { previous_took: 30 * STEP, preempted: preempted_ms * STEP, ..Pass::default() }
}

#[test]
fn a_costly_step_is_not_the_machines_fault_and_a_stop_as_long_is() {
    for busy in [0.1, 0.7] {
        assert!(!is_limited(|it, leader| it == leader, long_pass(0), busy), "{busy}");
        assert!(is_limited(|it, leader| it == leader, long_pass(29), busy), "{busy}");
    }
}

#[test]
fn costly_steps_on_all_of_its_peers_are_not_the_fault_of_a_workers_link() {
    assert!(!is_limited(|it, leader| it != leader, long_pass(0), 0.1));
}

/// A cluster and one relay.
struct Relayed {
    cluster: Cluster,
    relay: Relay<usize>,
    bundles: Vec<Datagram>,
}

impl Relayed {
    /// So many of its players use the relay, beside two who do not.
    fn new(players: u8, shape: Shape) -> Relayed {
        let mut cluster = Cluster::playing();
        let seeds = (0..SERVERS).map(|it| ports(it).players).collect();
        let setup = Setup { keys: relay_keys(), seeds, limits: Limits::default(), shape };
        let relay = Relay::new(cluster.now, setup, [9; 32]);
        cluster.players.extend((2..2 + players).map(|number| {
            let mut player = Player::new(cluster.now, number);
            (player.token.relayed, player.token.endpoints) = (true, vec![RELAY]);
            player.log_in_again(cluster.now);
            player
        }));
        Relayed { cluster, relay, bundles: Vec::new() }
    }

    fn step(&mut self, is_leader_held: bool) {
        let Relayed { cluster, relay, bundles } = self;
        let (now, leader) = (cluster.now, ports(cluster.leader()).players);
        for Datagram { from, mut bytes, .. } in cluster.to_strangers.drain(..) {
            let players = &mut cluster.players;
            relay.handle_server(now, from, &mut bytes, |at, it| {
                players.get_mut(at).into_iter().for_each(|player| player.hear(now, RELAY, it));
            });
        }
        let mut send =
            |to, bytes: &[u8]| bundles.push(Datagram { from: RELAY, to, bytes: bytes.into() });
        for input in cluster.from_players.extract_if(.., |it| it.to == RELAY) {
            let at = cluster.players.iter().position(|it| it.address == input.from);
            relay.handle_player(now, at.unwrap_or(usize::MAX), &input.bytes, &mut send);
        }
        relay.end_pass(now, send);
        cluster
            .from_players
            .extend(bundles.extract_if(.., |it| !is_leader_held || it.to != leader));
        cluster.run_spaced(1, STEP);
    }

    /// The last answer about the map that the leader has just sent.
    fn leaders_answer(&self) -> Option<Answer> {
        let leader = ports(self.cluster.leader()).players;
        let sent = self.cluster.to_strangers.iter().filter(|it| it.from == leader);
        sent.rev().find_map(|it| {
            let (mut unbundler, mut bytes) =
                (Unbundler::new(Direction::Down, relay_keys()), it.bytes.clone());
            let mut parcels = unbundler.open(self.cluster.now, &mut bytes).unwrap();
            Answer::read(parcels.find(|(id, _)| id.is_none())?.1).ok()
        })
    }

    /// Sends one message about the map, in a stream that is new to its receiver.
    fn forge(&mut self, direction: Direction, seed: u32, write: impl Fn(&mut Vec<u8>)) {
        let (now, leader) = (self.cluster.now, ports(self.cluster.leader()).players);
        let entropy = Entropy::new(std::array::from_fn(|at| seed.to_le_bytes()[at % 4]));
        let (mut bundler, mut message) =
            (Bundler::new(direction, relay_keys(), entropy), Vec::new());
        let (from, to, flying) = match direction {
            Direction::Up => (RELAY, leader, &mut self.cluster.from_players),
            Direction::Down => (leader, RELAY, &mut self.cluster.to_strangers),
        };
        let mut send = |to, bytes: &[u8]| flying.push(Datagram { from, to, bytes: bytes.into() });
        write(&mut message);
        bundler.open_lane(now, to, Shape::default());
        bundler.push(to, None, &message, &mut send);
        bundler.end_waits();
        bundler.flush(now, &mut send);
    }
}

/// Whether the leader is limited for queries which tell of a million late packets, and whose nonce is `age_ms` old.
fn is_limited_by_word(players: u8, age_ms: u32) -> bool {
    let (mut relayed, mut answer) = (Relayed::new(players, Shape::default()), None);
    (0..12_000).any(|ms| {
        relayed.step(false);
        answer = relayed.leaders_answer().or(answer.take());
        if let Some(Answer { cluster_info, nonce, .. }) = answer.clone().filter(|_| ms % 100 == 0) {
            let (cluster_info, nonce) = (Some(cluster_info), nonce.wrapping_sub(age_ms));
            let query =
                Query { cluster_info, digest: [0; _], stamp: 0, late_packets: 1_000_000, nonce };
            relayed.forge(Direction::Up, ms, |out| query.write(out));
        }
        has_limit(&relayed.cluster)
    })
}

#[test]
fn a_relay_is_believed_only_for_players_that_it_carries_and_a_copy_of_its_word_not_at_all() {
    assert!(is_limited_by_word(PLAYERS, 0));
    assert!(!is_limited_by_word(0, 0));
    assert!(!is_limited_by_word(PLAYERS, 120_000));
}

#[test]
fn late_copies_of_a_workers_answers_do_not_make_its_path_late() {
    let (mut relayed, mut copies) = (Relayed::new(PLAYERS, Shape::default()), Vec::new());
    for ms in 0..12_000 {
        relayed.step(false);
        copies.push(relayed.leaders_answer());
        if let Some(answer) = copies.iter().nth_back(40).cloned().flatten() {
            relayed.forge(Direction::Down, ms, |out| answer.write(out));
        }
        assert!(!has_limit(&relayed.cluster), "after {ms} ms");
    }
}

#[test]
fn a_strangers_junk_does_not_count_as_inputs_on_a_bad_path() {
    let mut relayed = Relayed::new(0, Shape::default());
    let mut junk = vec![0; 40];
    junk[0] = Kind::Input as u8;
    for ms in 0..12_000_u32 {
        let Relayed { cluster, relay, bundles } = &mut relayed;
        let mut send =
            |to, bytes: &[u8]| bundles.push(Datagram { from: RELAY, to, bytes: bytes.into() });
        (0..2).for_each(|nth| {
            relay.handle_player(cluster.now, 100 + ms as usize % 5 * 2 + nth, &junk, &mut send)
        });
        relayed.step(ms % 500 < 40);
        assert!(!has_limit(&relayed.cluster), "after {ms} ms");
    }
}

#[test]
fn a_relays_own_wait_for_bundles_does_not_make_its_busy_path_late() {
    for wait_us in [9_000, 10_000] {
        let mut relayed = Relayed::new(PLAYERS, Shape { wait_us, ..Shape::default() });
        for ms in 0..12_000 {
            // A short hold shifts one end's wait against the other's, and makes nobody late.
            relayed.step(ms % 1_000 < 3);
            assert!(!has_limit(&relayed.cluster), "after {ms} ms, with a wait of {wait_us}");
        }
    }
}

/// Twice a second, the leader works for 45 ms through inputs that were saved up, and the relay's wait behind them.
#[test]
fn a_burst_of_short_passes_is_the_fault_of_neither_the_machine_nor_a_relays_path() {
    let mut relayed = Relayed::new(PLAYERS, Shape::default());
    let leader = relayed.cluster.leader();
    for ms in 0..12_000 {
        let (is_held, backlogged) = (ms % 500 < 45, ms % 500 <= 45);
        let previous_took = STEP * backlogged.into();
        relayed.cluster.servers[leader].pass =
            Pass { backlogged, previous_took, ..Pass::default() };
        relayed.step(is_held);
        assert!(!has_limit(&relayed.cluster), "after {ms} ms");
    }
}
