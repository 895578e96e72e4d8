//! Lateness that only a relay sees.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::fixed::Rng;
use surefoot_relay::{Limits, Relay, Setup, Shape};

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports, relay_keys};

const PLAYERS: u8 = 20;
const STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
enum Held {
    ToTheLeader,
    ToAllServers,
    ByThePlayers,
}

/// Every player goes through one relay. From 3 s on, some packets are held up for 20 to 60 ms, about
/// twice a second. Returns how long after that the shard moved, if it did within 20 s.
fn moves_after(held: Held) -> Option<Duration> {
    let (mut cluster, address) = (Cluster::playing(), SocketAddr::from(([192, 0, 2, 9], 1)));
    let seeds = (0..SERVERS).map(|it| ports(it).players).collect();
    let setup =
        Setup { keys: relay_keys(), seeds, limits: Limits::default(), shape: Shape::default() };
    let mut relay = Relay::<usize>::new(cluster.now, setup, [9; 32]);
    cluster.players = Vec::from_iter((2..2 + PLAYERS).map(|number| {
        let mut player = Player::new(cluster.now, number);
        (player.token.relayed, player.token.endpoints) = (true, vec![address]);
        player.log_in_again(cluster.now);
        player
    }));
    let (leader, mut rng, mut holds) = (cluster.leader(), Rng::new(1), 0..0);
    let (mut inputs, mut bundles) = (VecDeque::new(), Vec::<Datagram>::new());
    for ms in 0..23_000 {
        if ms >= holds.end {
            let begins = ms.max(3_000) + rng.between(100, 900);
            holds = begins..begins + rng.between(20, 60);
        }
        let (now, is_held) = (cluster.now, |kind| held == kind && holds.contains(&ms));
        for Datagram { from, mut bytes, .. } in cluster.to_strangers.drain(..) {
            let players = &mut cluster.players;
            relay.handle_server(now, from, &mut bytes, |at, it| players[at].hear(now, address, it));
        }
        inputs.extend(cluster.from_players.drain(..));
        let mut send =
            |to, bytes: &[u8]| bundles.push(Datagram { from: address, to, bytes: bytes.into() });
        while let Some(input) = inputs.pop_front_if(|_| !is_held(Held::ByThePlayers)) {
            let at = cluster.players.iter().position(|it| it.address == input.from);
            at.inspect(|at| relay.handle_player(now, *at, &input.bytes, &mut send));
        }
        relay.end_pass(now, send);
        let waits = |to| {
            is_held(Held::ToAllServers) || is_held(Held::ToTheLeader) && to == ports(leader).players
        };
        cluster.from_players.extend(bundles.extract_if(.., |it| !waits(it.to)));
        cluster.run_spaced(1, STEP);
        if cluster.leader() != leader {
            return Some(STEP * u32::try_from(ms - 3_000).expect("it moved with no fault"));
        }
    }
    assert!((0..PLAYERS.into()).all(|at| cluster.confirmed(at).is_some()));
    None
}

#[test]
fn a_leader_hands_over_if_only_its_path_to_a_relay_makes_players_late() {
    let after = moves_after(Held::ToTheLeader);
    assert!(after.is_some_and(|it| it < Duration::from_secs(9)), "{after:?}");
}

#[test]
fn a_relay_that_is_late_towards_all_condemns_nobody() {
    assert_eq!(moves_after(Held::ToAllServers), None);
}

#[test]
fn nor_do_players_who_hold_their_inputs_back() {
    assert_eq!(moves_after(Held::ByThePlayers), None);
}
