//! One server's datagrams to the others are late, or overtake each other.

use std::cell::RefCell;

use surefoot_game::fixed::Rng;
use surefoot_node::counters::Suspicion;
use surefoot_node::map;
use surefoot_node::settings::Settings;
use surefoot_node::status::Condition;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, PASS, ports, record};
use crate::lasting_faults::SECOND;
use crate::lossy_links::lose;
use crate::ranking::{delay_by, load};

const SLOW: usize = 2;

fn busy_cluster(followers: u8) -> Cluster<4> {
    let settings = Settings { founding_servers: 4, followers, ..Settings::default() };
    let mut cluster = Cluster::found(map::Cluster { shards: 24, ..record() }, 1, settings);
    cluster.players.extend((2..60).map(|number| Player::new(cluster.now, number)));
    (0..5).for_each(|_| cluster.run(100));
    cluster
}

/// The most passes in a row in which some player had no input of its own confirmed.
fn worst_pause(cluster: &mut Cluster<4>, passes: u32, fault: impl Fn(&mut Cluster<4>)) -> u32 {
    let progress = |cluster: &Cluster<4>| {
        let players = cluster.players.iter().enumerate();
        Vec::from_iter(players.map(|(at, it)| (cluster.confirmed(at), it.corrections)))
    };
    let (mut worst, mut pauses) = (0, vec![0; cluster.players.len()]);
    for _ in 0..passes {
        let before = progress(cluster);
        fault(cluster);
        cluster.run(1);
        for ((pause, before), after) in pauses.iter_mut().zip(before).zip(progress(cluster)) {
            *pause = if after.0 > before.0 && after.1 == before.1 { 0 } else { *pause + 1 };
            worst = worst.max(*pause);
        }
    }
    worst
}

fn is_from_it(datagram: &Datagram) -> bool {
    datagram.from.ip() == ports(SLOW).peers.ip()
}

fn is_to_it(datagram: &Datagram) -> bool {
    datagram.to == ports(SLOW).peers
}

/// The delay of the datagrams that `are_slow` grows by 0.6 s a second to `most` passes, and varies by
/// `jitter_percent`.
fn growing_delay(
    cluster: &Cluster<4>,
    are_slow: fn(&Datagram) -> bool,
    (most, jitter_percent): (u32, i64),
) -> impl Fn(&mut Cluster<4>) + use<> {
    let (began, rng) = (cluster.now, RefCell::new(Rng::new(0)));
    delay_by(move |cluster: &Cluster<4>, it| {
        let passes = (cluster.now - began).div_duration_f32(PASS) as u32;
        let mean = i64::from(most.min(passes * 6 / 10) * u32::from(are_slow(it)));
        let jitter = mean * jitter_percent / 100;
        rng.borrow_mut().between(mean - jitter, mean + jitter) as u32
    })
}

fn moves(cluster: &Cluster<4>) -> u64 {
    let workers = cluster.servers.iter().flat_map(|it| &it.worker);
    workers.flat_map(|it| it.counters().moves.values()).sum()
}

fn assert_relieved(
    followers: u8,
    are_slow: fn(&Datagram) -> bool,
    delay: (u32, i64),
    seconds: u32,
) {
    let mut cluster = busy_cluster(followers);
    let (line, before) = (growing_delay(&cluster, are_slow, delay), moves(&cluster));
    let pause = worst_pause(&mut cluster, seconds * SECOND, line);
    let (load, moves) = (load(&cluster, SLOW), moves(&cluster) - before);
    println!(
        "{followers} followers, {delay:?}: {pause} passes, {moves} moves, {:?}",
        load.condition
    );
    assert!(pause <= 2 * SECOND && load.shards == 0 && moves <= 12);
    assert_ne!(load.condition, Condition::Fit);
    assert!(cluster.players.iter().all(|it| it.audit.findings().violations.is_empty()));
}

/// It lasts for longer than a delay takes to be taken for the path's, and a probation more.
#[test]
fn a_server_behind_a_growing_queue_loses_its_shards_and_gets_none_back() {
    assert_relieved(2, is_from_it, (200, 0), 60);
    assert_relieved(2, is_to_it, (600, 0), 10);
    assert_relieved(1, is_from_it, (600, 0), 15);
}

#[test]
fn so_does_one_whose_datagrams_overtake_each_other() {
    for delay in [(4, 100), (15, 50), (50, 80), (150, 50)] {
        assert_relieved(2, is_from_it, delay, 20);
    }
    assert_relieved(2, is_to_it, (15, 50), 10);
    assert_relieved(1, is_from_it, (15, 50), 10);
}

#[test]
fn no_shard_moves_while_every_link_is_as_slow_or_one_alone_is() {
    let one_link = |it: &Datagram| is_from_it(it) && it.to == ports(0).peers;
    for are_slow in [|_: &Datagram| true, one_link] {
        for delay in [(100, 0), (4, 100), (15, 50)] {
            let mut cluster = busy_cluster(2);
            let (line, before) = (growing_delay(&cluster, are_slow, delay), moves(&cluster));
            worst_pause(&mut cluster, 6 * SECOND, line);
            assert_eq!(moves(&cluster), before, "{delay:?}");
        }
    }
}

#[test]
fn a_link_that_repeats_old_datagrams_does_not_lag() {
    let mut cluster = busy_cluster(2);
    let line = delay_by(|_, it| 2 * u32::from(is_from_it(it)));
    let earlier = RefCell::new(Vec::new());
    worst_pause(&mut cluster, 5 * SECOND, |cluster| {
        line(cluster);
        let these = cluster.to_peers.iter().filter(|it| is_from_it(it)).cloned().collect();
        let repeated = earlier.replace(these);
        cluster.to_peers.extend([repeated.clone(), repeated].concat());
    });
    let mut workers = cluster.servers.iter().flat_map(|it| &it.worker);
    assert!(workers.all(|it| it.counters().suspicions[Suspicion::Lagging] == 0));
}

#[test]
#[should_panic(expected = "slow-lossy-leader-stays")]
fn a_server_whose_link_is_just_too_quick_to_lag_and_is_lossy_pauses_nobody_for_long() {
    for (seed, percent) in (0..24).flat_map(|seed| [(seed, 25), (seed, 35), (seed, 45)]) {
        let mut cluster = busy_cluster(2);
        let line = growing_delay(&cluster, is_from_it, (55, 0));
        let loss = lose(seed, percent, |from, _| from == SLOW);
        let pause = worst_pause(&mut cluster, 15 * SECOND, |it| {
            line(it);
            loss(it);
        });
        assert!(pause <= 2 * SECOND, "slow-lossy-leader-stays: a pause of {pause} passes");
    }
}
