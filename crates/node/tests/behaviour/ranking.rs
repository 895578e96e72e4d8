//! Who is given a shard or a replica, while some worker has a trouble that the others have not.

use std::cell::RefCell;
use std::time::Duration;

use surefoot_game::SessionId;
use surefoot_node::map;
use surefoot_node::settings::{Saved, Settings};
use surefoot_node::status::{Condition, Load, ShardHealth, StoreHealth};
use surefoot_wire::ShardId;

use crate::carrying::cut_from_players;
use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, PASS, SERVERS, ports, record};
use crate::disks::fail_disk;
use crate::lasting_faults::{SECOND, longest_pause, members};

pub fn load<const N: usize>(cluster: &Cluster<N>, server: usize) -> Load {
    cluster.servers[server].worker.as_ref().unwrap().load()
}

/// The leader, and then its followers.
pub fn replicas<const N: usize>(cluster: &Cluster<N>) -> Vec<usize> {
    let members = cluster.placement.1.active.iter().flat_map(|it| it.members());
    members.map(|it| it.worker.server.0.into()).collect()
}

fn blind<const N: usize>(cluster: &mut Cluster<N>, server: usize) {
    (cluster.lacks_coordinator[server], cluster.proposes_in_vain[server]) = (true, true);
}

fn drain<const N: usize>(cluster: &mut Cluster<N>, server: usize) {
    cluster.servers[server].worker.as_mut().unwrap().drain_for_good();
}

fn is_drained<const N: usize>(cluster: &Cluster<N>, server: usize) -> bool {
    cluster.servers[server].worker.as_ref().unwrap().is_drained()
}

/// Returns the leader, its only follower, and the spare server too.
fn with_one_follower() -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::playing_with(Settings { followers: 1, ..Settings::default() });
    cluster.run(200);
    let set = replicas(&cluster);
    let spare = (0..SERVERS).find(|it| !set.contains(it)).unwrap();
    (cluster, [set[0], set[1], spare])
}

#[test]
fn a_failing_leader_passes_over_a_follower_that_lacks_the_coordinator() {
    for at in 1..3 {
        let mut cluster = Cluster::playing();
        cluster.run(200);
        let servers = members(&cluster);
        blind(&mut cluster, servers[at]);
        cluster.run(100);
        fail_disk(&mut cluster, servers[0]);
        assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < SECOND / 2);
    }
}

#[test]
fn a_failing_leader_tries_another_follower_once_an_offer_has_run_out() {
    for at in 1..3 {
        let mut cluster = Cluster::playing();
        cluster.run(200);
        let servers = members(&cluster);
        cluster.proposes_in_vain[servers[at]] = true;
        fail_disk(&mut cluster, servers[0]);
        assert!(longest_pause(&mut cluster, 4 * SECOND, |_| {}) < 2 * SECOND);
    }
}

#[test]
fn a_failing_leader_whose_only_follower_lacks_the_coordinator_hands_over_to_a_third_server() {
    let (mut cluster, [leader, follower, spare]) = with_one_follower();
    blind(&mut cluster, follower);
    cluster.run(100);
    fail_disk(&mut cluster, leader);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < SECOND);
    assert_eq!(cluster.leader(), spare);
}

#[test]
fn a_server_on_probation_replaces_a_follower_that_is_leaving() {
    let (mut cluster, [leader, follower, spare]) = with_one_follower();
    longest_pause(&mut cluster, SECOND, |it| it.to_peers.retain(|it| it.to != ports(spare).peers));
    cluster.run(50);
    drain(&mut cluster, follower);
    cluster.run(100);
    assert_eq!(load(&cluster, spare).condition, Condition::Reconnected);
    assert_eq!(replicas(&cluster), [leader, spare]);
}

#[test]
fn a_drained_server_takes_no_replica_until_it_restarts() {
    let (mut cluster, [leader, follower, spare]) = with_one_follower();
    drain(&mut cluster, spare);
    cluster.run(100);
    let status = cluster.servers[leader].worker.as_ref().unwrap().status();
    cluster.servers[follower].worker = None;
    cluster.run(250);
    assert!(is_drained(&cluster, spare));
    assert_eq!(status.shards[0].health, ShardHealth::Unprotected);
    cluster.start(spare);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < 2 * SECOND);
}

#[test]
fn a_server_whose_old_map_does_not_name_it_is_not_drained_while_it_follows() {
    let (mut cluster, [leader, follower, spare]) = with_one_follower();
    blind(&mut cluster, spare);
    cluster.servers[follower].worker = None;
    cluster.run_until(|it| replicas(it) == [leader, spare]);
    drain(&mut cluster, spare);
    cluster.run(100);
    assert!(!is_drained(&cluster, spare));
}

#[test]
fn a_leader_that_misses_the_opening_after_a_patch_hands_over() {
    let mut cluster = Cluster::playing();
    let [leader, followers @ ..] = members(&cluster);
    let set_patching = |cluster: &mut Cluster, server: usize, is_patching| {
        cluster.servers[server].worker.as_mut().unwrap().set_patching(is_patching);
    };
    (0..SERVERS).for_each(|it| set_patching(&mut cluster, it, true));
    blind(&mut cluster, leader);
    cluster.run(200);
    assert_eq!(cluster.leader(), leader);
    followers.into_iter().for_each(|it| set_patching(&mut cluster, it, false));
    cluster.run(100);
    assert_ne!(cluster.leader(), leader);
}

/// Each server leads a shard, and the first three players are all in the first of those.
fn with_empty_shards() -> Cluster {
    let record = |key| map::Cluster { shards: SERVERS as u16, shard_key: [key; 16], ..record() };
    let suits = |it: &map::Cluster| (0..3).all(|id| it.shard_of(SessionId(id)) == ShardId(0));
    Cluster::found((0..=u8::MAX).map(record).find(suits).unwrap(), 1, Settings::default())
}

/// A new player's login waits for a write.
fn add_newcomer(cluster: &mut Cluster) {
    cluster.players.push(Player::new(cluster.now, 2));
}

#[test]
fn a_leader_that_alone_cannot_write_to_the_store_hands_over() {
    let mut cluster = with_empty_shards();
    let leader = cluster.leader();
    cluster.store.takes_no_writes_of = Some(leader);
    add_newcomer(&mut cluster);
    cluster.run_until(|it| it.confirmed(2).is_some());
    assert_eq!(load(&cluster, leader).condition, Condition::CutOffFromStore);
}

#[test]
fn no_shard_moves_while_the_store_takes_nobodys_writes() {
    let mut cluster = with_empty_shards();
    cluster.run(200);
    let before = cluster.placement.clone();
    cluster.store.takes_no_writes = true;
    add_newcomer(&mut cluster);
    (0..15).for_each(|_| cluster.run(100));
    assert_eq!(load(&cluster, cluster.leader()).store, StoreHealth::NotSaving);
    cluster.store.takes_no_writes = false;
    (0..5).for_each(|_| cluster.run(100));
    assert_eq!(cluster.placement, before);
}

#[test]
fn a_leader_hands_over_if_its_disk_alone_makes_replies_late() {
    for are_all_slow in [false, true] {
        let mut cluster =
            Cluster::playing_with(Settings { saved: Saved::Disk, ..Settings::default() });
        let leader = cluster.leader();
        for server in (0..SERVERS).filter(|it| are_all_slow || *it == leader) {
            cluster.servers[server].sync_takes = Duration::from_millis(200);
        }
        cluster.run(250);
        assert_eq!(cluster.leader() == leader, are_all_slow);
    }
}

/// Holds each datagram between servers up for as many passes as `delay` says.
pub fn delay_by<const N: usize>(
    delay: impl Fn(&Cluster<N>, &Datagram) -> u32,
) -> impl Fn(&mut Cluster<N>) {
    let held = RefCell::new(Vec::new());
    move |cluster| {
        let (mut held, now) = (held.borrow_mut(), cluster.now);
        for datagram in std::mem::take(&mut cluster.to_peers) {
            held.push((now + PASS * delay(cluster, &datagram), datagram));
        }
        cluster.to_peers.extend(held.extract_if(.., |(due, _)| *due <= now).map(|(_, it)| it));
    }
}

#[test]
fn a_far_server_becomes_a_follower_while_a_near_one_commits() {
    let mut cluster = Cluster::<4>::new(Settings::default());
    let [leader, near, dead] = members(&cluster);
    let far = (0..4).find(|it| ![leader, near, dead].contains(it)).unwrap();
    let is_far = |it: &Datagram| [it.from.ip(), it.to.ip()].contains(&ports(far).peers.ip());
    let line = delay_by(|_, it| 20 * u32::from(is_far(it)));
    cluster.start(far);
    longest_pause(&mut cluster, 5 * SECOND, &line);
    cluster.servers[dead].worker = None;
    assert!(longest_pause(&mut cluster, 10 * SECOND, &line) < SECOND / 2);
    assert_eq!(replicas(&cluster), [leader, near, far]);
}

fn twenty_players() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..20).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    cluster
}

#[test]
fn a_server_that_no_player_can_reach_steps_aside_although_all_are_short_of_cpu() {
    let mut cluster = twenty_players();
    cluster.servers.iter_mut().for_each(|it| it.pass.backlogged = true);
    cluster.run(100);
    let leader = cluster.leader();
    longest_pause(&mut cluster, 6 * SECOND, |it| cut_from_players(it, &[leader]));
    assert_ne!(cluster.leader(), leader);
}

/// Every link has a short queue that stands. It delays no reply enough to send a player to a follower.
#[test]
fn so_does_one_that_no_player_hears_while_all_are_mildly_overloaded() {
    let (mut cluster, line) = (twenty_players(), delay_by(|_, _| 2));
    let leader = cluster.leader();
    longest_pause(&mut cluster, SECOND, &line);
    assert!(load(&cluster, leader).level > 0);
    cluster.players.iter_mut().for_each(|it| it.deaf_to = vec![ports(leader).players]);
    longest_pause(&mut cluster, 6 * SECOND, &line);
    assert_ne!(cluster.leader(), leader);
}
