//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use surefoot_game::fixed::Rng;
use surefoot_node::commands::{Lineage, Outcome};

use crate::cluster::{Cluster, Datagram, ports};
use crate::disks::{lose_the_time_since_a_floor, saving_to_disk};
use crate::lasting_faults::SECOND;
use crate::restores::{as_older_builds_left, later_backup, outcome, restore, send};

fn warmed_up() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    cluster
}

/// The one player who is online cannot be told from a cheat.
#[test]
#[should_panic(expected = "two-old-disks")]
fn disks_that_go_back_by_less_than_a_second_are_noticed_without_two_witnesses() {
    let mut cluster = saving_to_disk();
    cluster.players.truncate(1);
    let placement = cluster.placement.clone();
    lose_the_time_since_a_floor(&mut cluster);
    (0..3).for_each(|_| cluster.run(200));
    assert!(cluster.placement == placement, "two-old-disks: the shard goes on from the copies");
}

/// The cluster that gave the receipt is gone, and its log never meets the backup.
#[test]
#[should_panic(expected = "two-old-histories")]
fn a_receipt_without_a_lineage_from_a_third_cluster_is_not_taken_for_one_of_the_backups() {
    let backup = as_older_builds_left(later_backup(&mut Cluster::playing()));
    let (key, receipt, _) = send(&mut Cluster::playing(), 1);
    let mut cluster = Cluster::playing();
    restore(&mut cluster, &backup);
    let told = outcome(&mut cluster, (key, receipt, Lineage(0)));
    assert_ne!(told, Outcome::Applied, "two-old-histories");
}

#[test]
#[should_panic(expected = "lossy-server")]
fn a_server_that_loses_most_of_its_packets_gives_its_shards_away() {
    for seed in 0..40 {
        let mut cluster = warmed_up();
        let (leader, mut rng) = (cluster.leader(), Rng::new(seed));
        let crosses =
            |it: &Datagram| [it.from.ip(), it.to.ip()].contains(&ports(leader).peers.ip());
        for _ in 0..10 * SECOND {
            cluster.to_peers.retain(|it| !crosses(it) || rng.between(0, 99) >= 60);
            cluster.run(1);
        }
        assert_ne!(cluster.leader(), leader, "lossy-server, with seed {seed}");
    }
}
