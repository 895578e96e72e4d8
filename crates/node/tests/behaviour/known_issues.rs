//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use surefoot_node::commands::{Lineage, Outcome};
use surefoot_node::status::Condition;
use surefoot_wire::input::Report;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, SERVERS, ports};
use crate::disks::{lose_the_time_since_a_floor, saving_to_disk};
use crate::lasting_faults::{SECOND, longest_pause};
use crate::lossy_links::lose;
use crate::restores::{as_older_builds_left, later_backup, outcome, restore, send};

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

/// Twice, the players hear no server at all for 0.3 s. Nothing is wrong with any server.
#[test]
#[should_panic(expected = "turned-out-in-turn")]
fn brief_complaints_of_many_players_do_not_leave_one_server_with_every_shard() {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    for _ in 0..2 {
        (0..3).for_each(|_| cluster.run(200));
        let all = Vec::from_iter((0..SERVERS).map(|it| ports(it).players));
        cluster.players.iter_mut().for_each(|it| it.deaf_to.clone_from(&all));
        cluster.run(30);
        cluster.players.iter_mut().for_each(|it| it.deaf_to.clear());
    }
    (0..5).for_each(|_| cluster.run(200));
    let workers = cluster.servers.iter().flat_map(|it| &it.worker);
    let fit = workers.filter(|it| it.load().condition == Condition::Fit).count();
    assert!(fit > 1, "turned-out-in-turn: all is well, and only one server takes shards");
}

/// The disks are the latest, and the two accounts name a tick that they were never confirmed.
#[test]
#[should_panic(expected = "false-witnesses")]
fn two_cheats_cannot_stall_a_shard_whose_disks_are_the_latest() {
    let mut cluster = saving_to_disk();
    cluster.players.push(Player::new(cluster.now, 2));
    cluster.run(100);
    let mut cheats = cluster.players.split_off(1);
    (0..SERVERS).for_each(|server| cluster.start(server));
    cluster.to_peers.clear();
    let before = cluster.confirmed(0).unwrap();
    let report = Report { confirmed: Some(before + 30), ..Report::default() };
    for _ in 0..60 {
        for server in 0..SERVERS {
            for cheat in &mut cheats {
                let (from, to, mut bytes) = (cheat.address, ports(server).players, Vec::new());
                cheat.client.uplink().unwrap().write_probe(&report, [], &mut bytes);
                cluster.from_players.push(Datagram { from, to, bytes });
            }
        }
        cluster.run(10);
    }
    assert!(cluster.confirmed(0).unwrap() > before + 100, "false-witnesses: the shard stalls");
}

/// A reply is late if it trails that of a clean cluster by over two passes, which are 20 ms.
#[test]
#[should_panic(expected = "light-loss")]
fn the_players_of_a_server_that_loses_some_of_its_packets_are_on_time_after_three_seconds() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (lossy, start) = (cluster.leader(), cluster.confirmed(0).unwrap());
    let fault = lose(0, 15, |from, to| from == lossy || to == lossy);
    longest_pause(&mut cluster, 3 * SECOND, &fault);
    let mut late = 0;
    for pass in 3 * SECOND + 1..=23 * SECOND {
        fault(&mut cluster);
        cluster.run(1);
        late += u32::from(cluster.confirmed(0).unwrap() + 2 < start + u64::from(pass));
    }
    assert!(late <= 20, "light-loss: {late} of 2,000 replies are late");
}
