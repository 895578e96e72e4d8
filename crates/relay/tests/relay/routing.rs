//! Packets go to the right workers, and the map is followed.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use surefoot_game::Time;
use surefoot_net::Endpoint;
use surefoot_relay::counters::Count;
use surefoot_relay::{Limits, RelayIo, Setup};
use surefoot_wire::Kind;

use crate::rig::{Rig, SHAPE, SHARDS, endpoint, keys, packet, relay_address};

fn destinations(rig: &mut Rig, player: u32, kind: Kind, shard: u16) -> Vec<SocketAddr> {
    rig.send(player, &packet(kind, shard)).into_iter().map(|(to, _)| to).collect()
}

fn every_leader_is(rig: &mut Rig, leader: impl Fn(u16) -> u16) -> bool {
    (0..SHARDS).all(|it| destinations(rig, it.into(), Kind::Input, it) == [endpoint(leader(it))])
}

#[test]
fn only_a_players_probe_goes_to_more_than_the_leader() {
    let mut rig = Rig::new(Limits::default());
    assert_eq!(destinations(&mut rig, 7, Kind::Join, 4), [endpoint(1)]);
    assert_eq!(destinations(&mut rig, 7, Kind::Probe, 4), [endpoint(1)]);
    rig.admit(7);
    assert_eq!(destinations(&mut rig, 7, Kind::Input, 4), [endpoint(1)]);
    let probed = BTreeSet::from_iter((0..20).map(|_| destinations(&mut rig, 7, Kind::Probe, 4)));
    assert_eq!(probed, [vec![endpoint(0), endpoint(1)], vec![endpoint(1), endpoint(2)]].into());
    assert_eq!(destinations(&mut rig, 7, Kind::Input, SHARDS), []);
}

#[test]
fn repeats_of_a_first_join_try_every_server() {
    let mut rig = Rig::new(Limits::default());
    let tried = (0..30).flat_map(|_| destinations(&mut rig, 7, Kind::Join, u16::MAX));
    assert_eq!(tried.collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn a_failover_is_followed_within_200_ms_though_the_only_seed_has_died() {
    let mut rig = Rig::new(Limits::default());
    rig.alive = vec![1, 2];
    (0..SHARDS).step_by(3).for_each(|shard| rig.place(shard, 3, 1));
    rig.run(Duration::from_millis(200));
    assert!(every_leader_is(&mut rig, |shard| (shard % 3).max(1)));
}

#[test]
fn it_routes_on_when_nobody_answers_but_says_that_it_is_not_ready() {
    let mut rig = Rig::new(Limits::default());
    rig.alive.clear();
    rig.run(Duration::from_secs(30));
    assert!(!rig.relay.is_ready(rig.now));
    assert!(every_leader_is(&mut rig, |shard| shard % 3));
}

#[test]
fn queries_back_off_while_nobody_answers_and_resume_with_the_first_answer() {
    let mut rig = Rig::new(Limits::default());
    let alive = std::mem::take(&mut rig.alive);
    rig.run(Duration::from_secs(1));
    let waits = BTreeSet::from_iter((0..10).map(|_| {
        rig.now = rig.relay.next_deadline();
        rig.flush();
        rig.relay.next_deadline() - rig.now
    }));
    assert!(waits.len() > 5 && waits.iter().all(|wait| (100..300).contains(&wait.as_millis())));
    rig.alive = alive;
    rig.run(Duration::from_millis(300));
    assert!(rig.relay.next_deadline() - rig.now <= Duration::from_millis(15));
}

#[test]
fn a_new_clusters_map_replaces_the_old_whatever_its_versions() {
    let mut rig = Rig::new(Limits::default());
    rig.refound();
    (0..SHARDS).for_each(|shard| rig.place(shard, 1, 2));
    rig.run(Duration::from_millis(100));
    assert!(every_leader_is(&mut rig, |_| 2));
}

#[test]
fn a_site_that_is_put_back_is_followed_though_its_versions_are_lower() {
    let mut rig = Rig::new(Limits::default());
    (0..SHARDS).for_each(|shard| rig.place(shard, 9, 1));
    rig.run(Duration::from_millis(100));
    let alive = std::mem::take(&mut rig.alive);
    rig.run(Duration::from_millis(500));
    rig.put_back();
    (0..SHARDS).for_each(|shard| rig.place(shard, 2, 2));
    rig.alive = alive;
    rig.run(Duration::from_millis(400));
    assert!(every_leader_is(&mut rig, |_| 2));
}

#[test]
fn a_worker_that_is_behind_takes_no_route_back_and_after_a_silence_only_until_another_answers() {
    let mut rig = Rig::new(Limits::default());
    let answer_with = |rig: &mut Rig, version, leader| {
        rig.put_back();
        (0..SHARDS).for_each(|shard| rig.place(shard, version, leader));
        rig.run(Duration::from_millis(400));
    };
    answer_with(&mut rig, 9, 1);
    answer_with(&mut rig, 2, 2);
    rig.run(Duration::from_secs(10));
    assert!(every_leader_is(&mut rig, |_| 1));

    let alive = std::mem::take(&mut rig.alive);
    rig.run(Duration::from_secs(1));
    rig.alive = alive;
    answer_with(&mut rig, 2, 2);
    answer_with(&mut rig, 9, 1);
    assert!(every_leader_is(&mut rig, |_| 1));
}

#[test]
fn a_copied_query_draws_no_more_than_its_own_size() {
    let mut rig = Rig::new(Limits::default());
    (0..SHARDS).for_each(|shard| rig.place(shard, 2, 1));
    rig.now = rig.relay.next_deadline();
    let (_, query) = rig.flush().remove(0);
    let drawn = rig.ask(([203, 0, 113, 9], 53).into(), query.clone());
    assert!(drawn.concat().len() <= query.len());
    assert!(rig.ask(relay_address(), query).is_empty(), "a replay draws nothing");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_datagram_is_passed_on_or_counted(
        junk in vec(vec(prop_oneof![0..12u8, any::<u8>()], 0..1_500), 0..50),
    ) {
        let mut rig = Rig::new(Limits::default());
        for mut bytes in junk.clone() {
            rig.relay.handle_player(rig.now, 7, &bytes, |_, _| {});
            rig.relay.handle_server(rig.now, endpoint(0), &mut bytes, |_, _| panic!("junk was let out"));
        }
        let counters = rig.relay.counters();
        let accounted = counters.dropped.values().sum::<u64>() + counters.counts[Count::PacketsUp];
        prop_assert_eq!(accounted, 2 * junk.len() as u64);
    }
}

#[test]
fn a_relay_learns_of_a_failover_though_its_seed_and_every_leader_are_dead() {
    let mut rig = Rig::new(Limits::default());
    (0..SHARDS).for_each(|shard| rig.place(shard, 2, 0));
    rig.run(Duration::from_millis(200));
    assert!(every_leader_is(&mut rig, |_| 0));
    rig.alive = vec![1, 2];
    rig.run(Duration::from_millis(300));
    (0..SHARDS).for_each(|shard| rig.place(shard, 3, 1));
    rig.run(Duration::from_millis(200));
    assert!(every_leader_is(&mut rig, |_| 1));
}

#[test]
fn a_relay_reaches_servers_of_both_families_whatever_its_first_seed_is() {
    let servers = ["127.0.0.1:0", "[::1]:0"].map(|it| UdpSocket::bind(it).unwrap());
    let seeds = Vec::from_iter(servers.iter().map(|it| it.local_addr().unwrap()));
    let setup = Setup { seeds, keys: keys(), shape: SHAPE, limits: Limits::default() };
    let mut relay = RelayIo::<u32>::open(Time(0), None, setup, [0; 32]).unwrap();
    for server in servers {
        relay.servers.send(server.local_addr().unwrap(), b"bundle");
        relay.servers.flush();
        server.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        assert_eq!(server.recv(&mut [0; 16]).unwrap(), 6);
    }
}
