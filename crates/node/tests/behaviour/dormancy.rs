//! Shards with no player, which a worker's passes and timers skip.

use std::time::Duration;

use crate::cluster::Cluster;

fn deserted() -> Cluster<4> {
    let mut cluster = Cluster::new(Default::default());
    cluster.players.iter_mut().for_each(|it| it.client.leave());
    // A follower's sessions learn of the evictions by its next checkpoint at the latest.
    (0..30).for_each(|_| cluster.run(100));
    cluster
}

fn members(cluster: &Cluster<4>) -> Vec<usize> {
    let members = cluster.placement.1.active.iter().flat_map(|it| it.members());
    members.map(|it| it.worker.server.0.into()).collect()
}

#[test]
fn an_empty_shard_replaces_any_lost_replica_as_soon_as_a_busy_one_would() {
    for lost in 0..3 {
        let mut cluster = deserted();
        let (lost, since) = (members(&cluster)[lost], cluster.now);
        cluster.servers[lost].worker = None;
        cluster.run_until(|it| members(it).len() == 3 && !members(it).contains(&lost));
        assert!(cluster.now - since < Duration::from_millis(700), "{:?}", cluster.now - since);
    }
}

#[test]
fn a_login_wakes_an_empty_shard_and_nobody_is_blamed_for_the_silence() {
    let mut cluster = deserted();
    let placement = cluster.placement.clone();
    cluster.players[0].log_in_again(cluster.now);
    cluster.run(20);
    assert!(cluster.confirmed(0).is_some());
    assert_eq!(cluster.placement, placement);
    let mut workers = cluster.servers.iter().flat_map(|it| &it.worker);
    assert!(workers.all(|it| it.counters().suspicions.values().sum::<u64>() == 0));
}
