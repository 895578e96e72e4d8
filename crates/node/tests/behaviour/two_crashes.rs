//! Three followers: any two servers may crash at once, and a set shrinks only for one that has.

use std::cell::Cell;

use surefoot_node::settings::Settings;
use surefoot_node::status::{Exposure, ShardHealth};
use surefoot_wire::input::PROBE_BYTES;
use surefoot_wire::notice::{Notice, Route};
use surefoot_wire::{Entropy, Key};

use crate::cluster::{Cluster, ports};
use crate::lasting_faults::{SECOND, longest_pause};
use crate::ranking::replicas;

const PAIRS: [[usize; 2]; 6] = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];

fn with_three_followers<const N: usize>(zones: usize) -> Cluster<N> {
    let mut cluster = Cluster::in_zones(zones, Settings { followers: 3, ..Settings::default() });
    run_seconds(&mut cluster, 3);
    cluster
}

fn run_seconds<const N: usize>(cluster: &mut Cluster<N>, seconds: u32) {
    (0..seconds).for_each(|_| cluster.run(100));
}

fn voters<const N: usize>(cluster: &Cluster<N>) -> usize {
    cluster.placement.1.active.as_ref().unwrap().voters().count()
}

/// What the leader says: the crashes that the shard would survive, and why it is unprotected.
fn outlook<const N: usize>(cluster: &Cluster<N>) -> (u8, Option<Exposure>) {
    let leader = cluster.servers[cluster.leader()].worker.as_ref().unwrap();
    let shard = leader.status().shards.remove(0);
    assert_eq!(shard.health == ShardHealth::Protected, shard.exposure.is_none(), "{shard:?}");
    (shard.crashes_survived, shard.exposure)
}

#[track_caller]
fn assert_survives<const N: usize>(cluster: &mut Cluster<N>, crashed: [usize; 2]) {
    crashed.into_iter().for_each(|server| cluster.servers[server].worker = None);
    let pause = longest_pause(cluster, 5 * SECOND, |_| {});
    assert!(pause <= 2 * SECOND, "a pause of {pause} passes after {crashed:?}");
    assert!(cluster.players.iter().all(|it| it.audit.findings().violations.is_empty()));
}

#[test]
fn any_two_replicas_may_crash_at_once_with_zones_or_without() {
    for (zones, pair) in (1..=4).flat_map(|zones| PAIRS.map(|pair| (zones, pair))) {
        let mut cluster = with_three_followers::<9>(zones);
        assert_eq!(outlook(&cluster), (2, None));
        let set = replicas(&cluster);
        assert_survives(&mut cluster, pair.map(|role| set[role]));
        assert_eq!(outlook(&cluster), (2, None), "{zones} zones, after {pair:?}");
    }
}

/// Returns once the heir is named. A follower hears nothing from it meanwhile, and is returned too.
fn hand_over_past_a_straggler(cluster: &mut Cluster<6>) -> usize {
    let before = replicas(cluster);
    cluster.servers[before[0]].worker.as_mut().unwrap().drain();
    cluster.run_until(|it| it.placement.1.claim.is_some());
    let (heir, claimed_at) = (cluster.leader(), cluster.now);
    let straggler = *before[1..].iter().rfind(|it| **it != heir).unwrap();
    while cluster.placement.1.claim.is_some() {
        cluster
            .to_peers
            .retain(|it| (it.from, it.to) != (ports(heir).players, ports(straggler).peers));
        cluster.run(1);
    }
    // Each message takes a pass here, and the straggler would be suspected after 22.
    assert!((cluster.now - claimed_at).as_millis() <= 120, "the heir waited for the straggler");
    cluster.to_peers.retain(|it| it.to != ports(straggler).peers);
    straggler
}

#[test]
fn a_handover_names_a_straggler_and_any_two_may_crash_before_it_has_caught_up() {
    for pair in PAIRS {
        let mut cluster = with_three_followers::<6>(1);
        let straggler = hand_over_past_a_straggler(&mut cluster);
        let set = replicas(&cluster);
        assert!(set.contains(&straggler) && voters(&cluster) == 3, "{set:?}");
        assert_survives(&mut cluster, pair.map(|role| set[role]));
    }
}

#[test]
fn the_heir_of_a_handover_may_crash_and_so_may_the_follower_that_displaces_it() {
    let mut cluster = with_three_followers::<6>(1);
    let (epoch, old) = (cluster.placement.1.latest_claim().unwrap().epoch.0, cluster.leader());
    cluster.servers[old].worker.as_mut().unwrap().drain();
    let pause = longest_pause(&mut cluster, 5 * SECOND, |it| {
        if it.placement.1.claim.is_some_and(|claim| claim.epoch.0 <= epoch + 2) {
            it.servers[it.leader()].worker = None;
        }
    });
    assert_eq!(cluster.servers.iter().filter(|it| it.worker.is_none()).count(), 2);
    // Each crash takes a suspicion and a turn or two. To wait for gossip took a second more.
    assert!(pause <= 3 * SECOND / 2, "a pause of {pause} passes");
}

#[test]
fn a_rolling_restart_changes_the_number_of_followers_without_a_pause() {
    let mut cluster = Cluster::<5>::new(Settings::default());
    for (followers, survived) in [(3, 2), (2, 1)] {
        cluster.settings.followers = followers;
        for server in 0..5 {
            cluster.servers[server].worker.as_mut().unwrap().drain();
            let is_restarted = Cell::new(false);
            let pause = longest_pause(&mut cluster, 4 * SECOND, |it| {
                if it.servers[server].worker.as_ref().unwrap().is_drained() {
                    it.stop(server);
                    it.start(server);
                    is_restarted.set(true);
                }
            });
            // That is a handover, in which each message takes a pass.
            assert!(is_restarted.get() && pause <= SECOND / 5, "a pause of {pause} passes");
        }
        assert_eq!((voters(&cluster), outlook(&cluster)), (followers.into(), (survived, None)));
    }
}

#[test]
fn with_three_zones_the_fourth_replica_votes_from_the_leaders_zone() {
    let mut cluster = with_three_followers::<9>(3);
    for _ in 0..4 {
        let set = replicas(&cluster);
        let in_zone = |zone: usize| set.iter().filter(|it| *it % 3 == zone % 3).count();
        assert_eq!([0, 1, 2].map(|step| in_zone(set[0] + step)), [2, 1, 1], "{set:?}");
        assert_ne!(set[1] % 3, set[0] % 3, "the successor would fail with its leader");
        cluster.servers[set[0]].worker.as_mut().unwrap().drain();
        longest_pause(&mut cluster, 3 * SECOND, |it| assert_eq!(voters(it), 3));
        cluster.stop(set[0]);
        cluster.start(set[0]);
        run_seconds(&mut cluster, 4);
    }
}

#[test]
fn the_loss_of_a_followers_zone_stops_no_commit() {
    let mut cluster = with_three_followers::<9>(3);
    let lost = replicas(&cluster)[1] % 3;
    (lost..9).step_by(3).for_each(|server| cluster.servers[server].worker = None);
    assert_eq!(longest_pause(&mut cluster, 3 * SECOND, |_| {}), 0);
}

#[test]
fn the_status_says_how_many_crashes_are_survived_now() {
    let mut cluster = with_three_followers::<4>(1);
    assert_eq!(outlook(&cluster), (2, None));
    let set = replicas(&cluster);
    cluster.lacks_coordinator[set[3]] = true;
    run_seconds(&mut cluster, 1);
    assert_eq!(outlook(&cluster), (1, Some(Exposure::NoCoordinator)));
    for (crashed, survived) in [(set[3], 1), (set[2], 0)] {
        cluster.servers[crashed].worker = None;
        run_seconds(&mut cluster, 3);
        assert_eq!(outlook(&cluster), (survived, Some(Exposure::TooFewServers)));
    }
    // The crash of the two servers that are alone in their zones would leave one zone.
    assert_eq!(outlook(&with_three_followers::<4>(3)), (1, Some(Exposure::TooFewServers)));
}

#[test]
fn a_route_is_no_larger_than_a_probe_even_by_ipv6() {
    let cluster = with_three_followers::<4>(1);
    let routed = cluster.placement.1.active.iter().flat_map(|set| set.routed());
    let endpoints = routed.map(|it| ports(it.worker.server.0.into()).endpoint(true)).collect();
    let mut packet = Vec::new();
    Notice::Route(Route { endpoints, version: 1 }).write(
        &Key([0; _]),
        &mut Entropy::new([0; _]),
        &mut packet,
    );
    assert!(packet.len() <= PROBE_BYTES, "{} bytes", packet.len());
}
