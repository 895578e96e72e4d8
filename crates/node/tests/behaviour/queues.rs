//! Delay between the servers, which may be a queue or a longer path.

use std::collections::VecDeque;

use surefoot_node::counters::Count;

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
