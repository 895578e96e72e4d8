//! Copying a shard between servers.

use std::collections::VecDeque;

use surefoot_game::SessionId;
use surefoot_game::fixed::Rng;
use surefoot_node::admin::Request;
use surefoot_node::settings::Settings;
use surefoot_node::status::{Condition, ShardHealth};

use crate::cluster::Cluster;
use crate::lasting_faults::{SECOND, members};

/// Adds about half a megabyte to the shard.
fn pile_up_commands(cluster: &mut Cluster) {
    cluster.store.takes_no_writes = true;
    for session in (100..104).map(SessionId) {
        for key in 0..4_000 {
            cluster.ask(Request::Command { session, key, bytes: [1; _] });
            cluster.run(if key == 0 { 2 } else { 0 });
        }
    }
}

#[test]
fn a_shard_of_half_a_megabyte_is_copied_over_a_lossy_link_within_ten_seconds() {
    (1..=8).for_each(copy_over_a_lossy_link);
}

fn copy_over_a_lossy_link(seed: u64) {
    let mut cluster = Cluster::playing_with(Settings { mtu: 612, ..Settings::default() });
    pile_up_commands(&mut cluster);
    (0..3).for_each(|_| cluster.run(100));
    let [_, _, newcomer] = members(&cluster);
    cluster.servers[newcomer].disk = Default::default();
    cluster.start(newcomer);
    // A tenth of all packets are lost, and the others take from one pass to three.
    let (mut rng, mut on_the_way) = (Rng::new(seed), VecDeque::from(vec![Vec::new(); 3]));
    for _ in 0..10 * SECOND {
        for datagram in std::mem::take(&mut cluster.to_peers) {
            if rng.between(0, 9) > 0 {
                on_the_way[rng.between(0, 2) as usize].push(datagram);
            }
        }
        cluster.to_peers = on_the_way.pop_front().unwrap();
        on_the_way.push_back(Vec::new());
        cluster.run(1);
        let mut loads = cluster.servers.iter().flat_map(|it| &it.worker).map(|it| it.load());
        assert!(loads.all(|it| it.condition != Condition::CutOffFromPlayers), "with seed {seed}");
    }
    let status = cluster.servers[cluster.leader()].worker.as_ref().unwrap().status();
    assert_eq!(status.shards[0].health, ShardHealth::Protected, "with seed {seed}");
}
