//! Delay between the servers, which may be a queue or a longer path.

use std::collections::VecDeque;

use surefoot_node::counters::Count;
use surefoot_wire::Kind;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports};
use crate::lasting_faults::SECOND;
use crate::overload::load;

/// What the servers have sent each other in each of the last passes.
struct Delay(VecDeque<Vec<Datagram>>);

impl Delay {
    fn of(passes: usize) -> Delay {
        Delay(vec![Vec::new(); passes].into())
    }

    fn run(&mut self, cluster: &mut Cluster, passes: u32) {
        for _ in 0..passes {
            cluster.run(1);
            self.0.push_back(std::mem::take(&mut cluster.to_peers));
            cluster.to_peers = self.0.pop_front().unwrap();
        }
    }
}

#[test]
fn a_path_that_stays_longer_slows_nobody_down_for_good() {
    let mut cluster = Cluster::playing();
    cluster.run(100);
    Delay::of(1).run(&mut cluster, 20 * SECOND);
    assert!((0..SERVERS).all(|it| load(&cluster, it).level == 0));
}

#[test]
fn behind_a_queue_a_short_silence_gets_no_player_carried_but_a_cut_does() {
    let (mut cluster, mut delay) = (Cluster::playing(), Delay::of(6));
    cluster.run(200);
    delay.run(&mut cluster, 2 * SECOND);
    let leader = ports(cluster.leader()).players;
    cluster.players[0].deaf_to.push(leader);
    delay.run(&mut cluster, 7 * SECOND / 10);
    assert_eq!(cluster.count(Count::AddressChanges), 0);
    let before = cluster.confirmed(0);
    delay.run(&mut cluster, 12 * SECOND / 10);
    assert!(cluster.confirmed(0) > before);
}

/// So rare are the probes of a game with few frames, or of a slowed client on a lossy link.
#[test]
fn a_player_whose_probes_are_far_apart_is_carried_too() {
    for mut delay in [Delay::of(0), Delay::of(6)] {
        let mut cluster = Cluster::playing();
        cluster.run(200);
        delay.run(&mut cluster, 2 * SECOND);
        let leader = ports(cluster.leader()).players;
        cluster.players[0].deaf_to.push(leader);
        let (before, mut next_round) = (cluster.confirmed(0), 0);
        let is_probe = |it: &Datagram| Kind::of(&it.bytes) == Ok(Kind::Probe);
        for pass in 0..2 * SECOND {
            if pass < next_round {
                cluster.from_players.retain(|it| !is_probe(it));
            } else if cluster.from_players.iter().any(is_probe) {
                next_round = pass + SECOND / 4;
            }
            delay.run(&mut cluster, 1);
        }
        assert!(cluster.confirmed(0) > before);
    }
}

/// With stalls of 150 ms, round trips are long on average, although no link is full.
#[test]
fn no_follower_is_skipped_for_a_shortage_of_cpu() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let snapshots = cluster.count(Count::SnapshotsSent);
    cluster.servers.iter_mut().for_each(|it| it.pass.backlogged = true);
    for _ in 0..50 {
        let mut held = Vec::new();
        for _ in 0..15 {
            held.append(&mut cluster.to_peers);
            cluster.run(1);
        }
        cluster.to_peers.splice(..0, held);
        cluster.run(4);
    }
    assert_eq!(cluster.count(Count::SnapshotsSent), snapshots);
}

#[test]
fn the_first_follower_is_skipped_if_its_queue_is_far_longer() {
    let (mut cluster, mut delays) = (Cluster::playing(), [Delay::of(4), Delay::of(12)]);
    cluster.players.extend((2..100).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    let followers = &cluster.placement.1.active.as_ref().unwrap().followers;
    let [first, second] = [0, 1].map(|nth| ports(followers[nth].worker.server.0.into()).peers);
    let mut bytes = [0; 2];
    for _ in 0..10 * SECOND {
        cluster.run(1);
        for (bytes, to) in bytes.iter_mut().zip([first, second]) {
            let its_own = cluster.to_peers.iter().filter(|it| it.to == to);
            *bytes += its_own.map(|it| it.bytes.len()).sum::<usize>();
        }
        let (long, short) = cluster.to_peers.drain(..).partition(|it| it.to == first);
        for (delay, sent) in delays.iter_mut().zip([short, long]) {
            delay.0.push_back(sent);
            cluster.to_peers.extend(delay.0.pop_front().unwrap());
        }
    }
    assert!(bytes[0] < bytes[1], "{bytes:?}");
}
