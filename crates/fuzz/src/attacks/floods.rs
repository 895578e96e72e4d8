//! More packets than a worker has time for.

use surefoot_node::counters::{Count, Dropped};

use crate::cluster::Cluster;

#[test]
fn a_worker_that_sheds_packets_still_applies_every_input_within_a_tick() {
    let mut cluster = Cluster::playing();
    let (owner, start) = (cluster.owner(), cluster.confirmed(0).unwrap());
    cluster.servers[owner].worker.as_mut().unwrap().set_shedding(true);
    for ticks in 1..=200 {
        cluster.run(1);
        assert!(cluster.confirmed(0).unwrap().since(start) + 1 >= ticks);
    }
    let shed = cluster.servers[owner].worker.as_ref().unwrap().counters().dropped[Dropped::Shed];
    assert_eq!((shed, cluster.count(Count::Fillers)), (100 * cluster.players.len() as u64, 0));
}
