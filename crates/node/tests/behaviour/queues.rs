//! Delay between the servers, which may be a queue or a longer path.

use std::collections::VecDeque;

use surefoot_node::counters::Count;
use surefoot_wire::Kind;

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
