//! Delay between the servers, which may be a queue or a longer path.

use std::collections::VecDeque;

use crate::cluster::{Cluster, Datagram, SERVERS};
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
