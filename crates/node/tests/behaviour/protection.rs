//! What the status says of a shard, held against what one more crash would do to it.

use std::collections::BTreeSet;

use surefoot_node::map::{self, Peer};
use surefoot_node::settings::Settings;
use surefoot_node::status::{Condition, Exposure, ShardHealth, ShardStatus};

use crate::cluster::{Cluster, SERVERS, ports, record};
use crate::disks::fail_disk;
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::ranking::{load, replicas};

#[track_caller]
fn assert_all_say(cluster: &Cluster, health: ShardHealth, exposure: Option<Exposure>) {
    for worker in cluster.servers.iter().flat_map(|it| &it.worker) {
        let shard = worker.status().shards.remove(0);
        assert_eq!((&shard.health, shard.exposure), (&health, exposure), "to {}", worker.id());
    }
}

fn run_seconds<const N: usize>(cluster: &mut Cluster<N>, seconds: u32) {
    (0..seconds).for_each(|_| cluster.run(100));
}

#[test]
fn two_servers_protect_nothing() {
    for (followers, dead) in [1, 2].into_iter().flat_map(|it| (0..SERVERS).map(move |at| (it, at)))
    {
        let mut cluster = Cluster::playing_with(Settings { followers, ..Settings::default() });
        run_seconds(&mut cluster, 1);
        assert_all_say(&cluster, ShardHealth::Protected, None);
        cluster.servers[dead].worker = None;
        run_seconds(&mut cluster, 4);
        assert_all_say(&cluster, ShardHealth::Unprotected, Some(Exposure::TooFewServers));
    }
}

#[test]
fn a_shard_is_judged_by_the_followers_that_its_leader_wants() {
    let mut cluster = Cluster::playing_with(Settings { followers: 1, ..Settings::default() });
    let set = cluster.placement.1.active.clone().unwrap();
    let is_spare = |at: &usize| set.members().all(|it| usize::from(it.worker.server.0) != *at);
    cluster.settings.followers = 2;
    cluster.start((0..SERVERS).find(is_spare).unwrap());
    run_seconds(&mut cluster, 3);
    assert_eq!(cluster.placement.1.active.as_ref().unwrap().followers.len(), 1);
    assert_all_say(&cluster, ShardHealth::Protected, None);
}

#[test]
fn a_follower_with_a_failed_disk_protects_nothing() {
    let mut cluster = Cluster::playing();
    let [_, follower, _] = members(&cluster);
    fail_disk(&mut cluster, follower);
    for _ in 0..10 {
        run_seconds(&mut cluster, 1);
        let leader = cluster.servers[cluster.leader()].worker.as_ref().unwrap();
        assert_eq!(leader.status().shards[0].health, ShardHealth::Unprotected);
    }
}

#[test]
fn a_shard_that_no_disk_can_keep_is_not_called_served() {
    let mut cluster = Cluster::playing();
    (0..SERVERS).for_each(|server| fail_disk(&mut cluster, server));
    run_seconds(&mut cluster, 3);
    assert_all_say(&cluster, ShardHealth::Moving, None);
}

#[test]
fn a_follower_without_the_coordinator_protects_nothing() {
    let mut cluster = Cluster::playing();
    let [_, blind, _] = members(&cluster);
    cluster.lacks_coordinator[blind] = true;
    run_seconds(&mut cluster, 1);
    assert_all_say(&cluster, ShardHealth::Unprotected, Some(Exposure::NoCoordinator));
    cluster.lacks_coordinator[blind] = false;
    run_seconds(&mut cluster, 1);
    assert_all_say(&cluster, ShardHealth::Protected, None);
}

#[test]
fn followers_that_do_not_hear_each_other_protect_nothing() {
    let mut cluster = Cluster::playing();
    let [_, one, other] = members(&cluster).map(ports);
    for _ in 0..200 {
        cluster.to_peers.retain(|it| (it.from, it.to) != (one.players, other.peers));
        cluster.run(1);
    }
    assert_all_say(&cluster, ShardHealth::Unprotected, Some(Exposure::FollowersApart));
    run_seconds(&mut cluster, 1);
    assert_all_say(&cluster, ShardHealth::Protected, None);
}

#[test]
fn a_server_is_not_blamed_for_the_bad_link_of_one_whose_id_differs_by_64() {
    let (record, settings) = (map::Cluster { shards: 24, ..record() }, Settings::default());
    let mut cluster = Cluster::<66>::found_by([0, 1, 64, 65], record, 1, settings);
    run_seconds(&mut cluster, 5);
    // The replica sets stay as they are.
    cluster.proposes_in_vain.fill(true);
    let shards = |it: &Cluster<66>| it.servers[0].worker.as_ref().unwrap().status().shards;
    let followers =
        |it: &ShardStatus| BTreeSet::from_iter(it.followers.iter().map(|it| it.server.0));
    let pairs = BTreeSet::from_iter(shards(&cluster).iter().map(followers));
    assert!(pairs.len() > 2, "{pairs:?}");
    for cut in pairs {
        let [one, other] = [cut.first(), cut.last()].map(|it| ports((*it.unwrap()).into()));
        for _ in 0..200 {
            cluster.to_peers.retain(|it| (it.from, it.to) != (one.players, other.peers));
            cluster.run(1);
        }
        let apart =
            shards(&cluster).into_iter().filter(|it| it.exposure == Some(Exposure::FollowersApart));
        assert_eq!(BTreeSet::from_iter(apart.map(|it| followers(&it))), [cut].into());
        run_seconds(&mut cluster, 3);
    }
}

#[test]
fn an_only_follower_protects_nothing_if_it_or_its_leader_hears_no_third_server() {
    for at in 0..2 {
        let mut cluster = Cluster::playing_with(Settings { followers: 1, ..Settings::default() });
        let set = cluster.placement.1.active.clone().unwrap();
        let members = Vec::from_iter(set.members().map(|it| usize::from(it.worker.server.0)));
        let spare = (0..SERVERS).find(|it| !members.contains(it)).unwrap();
        let (member, spare) = (ports(members[at]), ports(spare));
        for _ in 0..200 {
            cluster.to_peers.retain(|it| (it.from, it.to) != (member.players, spare.peers));
            cluster.run(1);
        }
        assert_all_say(&cluster, ShardHealth::Unprotected, Some(Exposure::SpareApart));
        run_seconds(&mut cluster, 1);
        assert_all_say(&cluster, ShardHealth::Protected, None);
    }
}

/// Six servers in so many zones, and which of them are in the leader's.
fn in_zones(zones: usize) -> (Cluster<6>, [bool; 6]) {
    let mut cluster = Cluster::<6>::in_zones(zones, Settings::default());
    cluster.run(200);
    let leader = cluster.leader();
    (cluster, std::array::from_fn(|server| server % zones == leader % zones))
}

/// The zone has etcd's leader too, so only its own proposals land until etcd has elected another.
#[test]
fn a_leader_that_can_send_but_not_hear_keeps_a_follower_in_another_zone() {
    [2, 3].into_iter().for_each(deafen_and_kill_leaders_zone);
}

fn deafen_and_kill_leaders_zone(zones: usize) {
    let (mut cluster, is_deaf) = in_zones(zones);
    let is_inside = |address| (0..6).any(|it| is_deaf[it] && ports(it).players.ip() == address);
    let deafen = |cluster: &mut Cluster<6>| {
        cluster.to_peers.retain(|it| is_inside(it.from.ip()) || !is_inside(it.to.ip()));
    };
    (cluster.lacks_coordinator, cluster.proposes_in_vain) = (is_deaf, is_deaf.map(|it| !it));
    longest_pause(&mut cluster, 70, deafen);
    let replicas = Vec::from_iter(cluster.placement.1.active.iter().flat_map(|it| it.members()));
    let is_outside = |it: &Peer| !is_deaf[usize::from(it.worker.server.0)];
    assert!(replicas.iter().any(is_outside), "all are in one zone");

    cluster.proposes_in_vain = is_deaf;
    (0..6).filter(|it| is_deaf[*it]).for_each(|it| cluster.servers[it].worker = None);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < 2 * SECOND);
}

#[test]
fn a_leader_that_hears_the_coordinator_goes_on_within_its_zone_when_the_other_of_two_dies() {
    let (mut cluster, survives) = in_zones(2);
    (0..6).filter(|it| !survives[*it]).for_each(|it| cluster.servers[it].worker = None);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < SECOND);
}

#[test]
fn one_of_three_zones_saves_nothing_by_itself_and_goes_on_when_a_second_returns() {
    let (mut cluster, survives) = in_zones(3);
    (0..6).filter(|it| !survives[*it]).for_each(|it| cluster.servers[it].worker = None);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) > 3 * SECOND - 10);
    cluster.start((cluster.leader() + 1) % 6);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < 2 * SECOND);
}

/// To its own servers, such a zone looks like the survivor of two that have died.
#[test]
fn a_zone_that_hears_only_the_coordinator_takes_no_shard_with_it() {
    let (mut cluster, is_cut_off) = in_zones(3);
    let is_inside = |address| (0..6).any(|it| is_cut_off[it] && ports(it).players.ip() == address);
    cluster.proposes_in_vain = is_cut_off.map(|it| !it);
    longest_pause(&mut cluster, SECOND, |cluster| {
        cluster.to_peers.retain(|it| is_inside(it.from.ip()) == is_inside(it.to.ip()));
    });
    cluster.proposes_in_vain = is_cut_off;
    (0..6).filter(|it| is_cut_off[*it]).for_each(|it| cluster.servers[it].worker = None);
    assert!(longest_pause(&mut cluster, 3 * SECOND, |_| {}) < SECOND);
}

#[test]
fn a_follower_in_the_leaders_zone_saves_nothing() {
    let mut cluster = Cluster::<4>::in_zones(3, Settings::default());
    // Servers 0 and 3 share a zone.
    assert_eq!(cluster.leader(), 0);
    cluster.servers[2].worker = None;
    cluster.run_until(|it| it.placement.1.active.iter().any(|set| !set.learners.is_empty()));
    cluster.coordinator_is_down = true;
    let cut = |cluster: &mut Cluster<4>| cluster.to_peers.retain(|it| it.to != ports(1).peers);
    assert!(longest_pause(&mut cluster, SECOND, cut) > SECOND - 10);
    assert!(longest_pause(&mut cluster, 2 * SECOND, |_| {}) < SECOND);
}

#[test]
fn a_leader_whose_only_follower_dies_with_its_zone_tries_no_other_server_there() {
    let mut cluster = Cluster::<9>::in_zones(3, Settings { followers: 1, ..Settings::default() });
    // So the server with the next ID is in the follower's zone.
    cluster.servers[2].worker = None;
    cluster.run(250);
    let follower = cluster.placement.1.active.as_ref().unwrap().followers[0];
    let zone = usize::from(follower.worker.server.0) % 3;
    cluster.servers.iter_mut().skip(zone).step_by(3).for_each(|it| it.worker = None);
    // To suspect a peer takes 22 passes.
    let pause = longest_pause(&mut cluster, 2 * SECOND, |_| {});
    assert!(pause < 2 * 22, "{pause} passes");
}

fn health<const N: usize>(cluster: &Cluster<N>) -> ShardHealth {
    cluster.servers[cluster.leader()].worker.as_ref().unwrap().status().shards.remove(0).health
}

/// Drops what passes between two of so many zones.
fn cut_zones<const N: usize>(zones: usize, [one, other]: [usize; 2]) -> impl Fn(&mut Cluster<N>) {
    let zone = move |ip| (0..N).find(|it| ports(*it).peers.ip() == ip).unwrap() % zones;
    move |cluster| {
        cluster.to_peers.retain(|it| {
            ![[one, other], [other, one]].contains(&[zone(it.from.ip()), zone(it.to.ip())])
        });
    }
}

#[test]
fn a_shard_that_a_cut_has_confined_to_one_of_two_zones_is_not_protected() {
    let (mut cluster, is_inside) = in_zones(2);
    assert_eq!(health(&cluster), ShardHealth::Protected);
    cluster.proposes_in_vain = is_inside.map(|it| !it);
    longest_pause(&mut cluster, 8 * SECOND, cut_zones(2, [0, 1]));
    assert!(replicas(&cluster).iter().all(|it| is_inside[*it]));
    assert_eq!(health(&cluster), ShardHealth::Unprotected);
    cluster.run_until(|it| health(it) == ShardHealth::Protected);
    assert!(replicas(&cluster)[1..].iter().all(|it| !is_inside[*it]));
}

/// A cluster is in this state while its servers are given zones one by one.
#[test]
fn a_second_zone_of_one_server_need_hold_only_one_follower() {
    let mut cluster = Cluster::<3>::in_zones(2, Settings::default());
    run_seconds(&mut cluster, 2);
    assert_eq!(cluster.leader() % 2, 0);
    assert_all_say(&cluster, ShardHealth::Protected, None);
}

#[test]
fn no_shard_is_protected_while_two_of_three_zones_are_cut_apart() {
    for apart in [[0, 1], [1, 2], [0, 2]] {
        let (mut cluster, _) = in_zones(3);
        longest_pause(&mut cluster, 2 * SECOND, cut_zones(3, apart));
        for _ in 0..100 {
            longest_pause(&mut cluster, SECOND / 10, cut_zones(3, apart));
            assert_ne!(health(&cluster), ShardHealth::Protected, "{apart:?} are apart");
        }
        cluster.run_until(|it| health(it) == ShardHealth::Protected);
    }
}

#[test]
fn a_zone_whose_only_server_is_on_probation_protects_a_shard() {
    let mut cluster = Cluster::<3>::in_zones(3, Settings::default());
    let [leader, _, last] = members(&cluster);
    let deafen = |it: &mut Cluster| it.to_peers.retain(|it| it.to != ports(last).peers);
    longest_pause(&mut cluster, SECOND, deafen);
    run_seconds(&mut cluster, 3);
    assert_eq!(load(&cluster, last).condition, Condition::Reconnected);
    assert_all_say(&cluster, ShardHealth::Protected, None);
    cluster.servers[leader].worker = None;
    assert!(longest_pause(&mut cluster, 2 * SECOND, |_| {}) < SECOND);
}
