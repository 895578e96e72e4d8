//! Workers that are short of time, in the ways that a fleet can be.

use std::collections::VecDeque;

use surefoot_node::counters::Count;
use surefoot_node::pressure::{Gait, Pressure, Queue};
use surefoot_node::status::Condition;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS, ports};

pub(super) fn press(cluster: &mut Cluster, server: usize, pressure: Pressure) {
    cluster.servers[server].worker.as_mut().unwrap().set_pressure(pressure);
}

fn condition(cluster: &Cluster, server: usize) -> Condition {
    cluster.servers[server].worker.as_ref().unwrap().load().condition
}

fn run_s(cluster: &mut Cluster, seconds: u32) {
    (0..seconds).for_each(|_| cluster.run(100));
}

fn busy(busy_percent: u8) -> Pressure {
    Pressure { busy_percent, ..Pressure::default() }
}

/// Whether a newcomer got in, and how often it was refused, after this long.
fn join(leader_is: Pressure, others_are: Pressure, seconds: u32) -> (bool, u64) {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    (0..SERVERS).for_each(|it| press(&mut cluster, it, others_are));
    cluster.run(50);
    press(&mut cluster, leader, leader_is);
    cluster.players.push(Player::new(cluster.now, 2));
    run_s(&mut cluster, seconds);
    (cluster.confirmed(2).is_some(), cluster.count(Count::LoginsRefused))
}

#[test]
fn an_uneven_crowded_worker_admits_or_refuses() {
    let leader = Pressure { crowded: true, gait: Gait::Uneven, ..busy(95) };
    assert_ne!(join(leader, busy(30), 20), (false, 0));
}

#[test]
fn a_limping_crowded_worker_that_may_not_rest_admits_or_refuses() {
    let leader = Pressure { crowded: true, gait: Gait::Limping, ..busy(95) };
    assert_ne!(join(leader, busy(70), 20), (false, 0));
}

#[test]
fn a_shedding_worker_in_a_fleet_with_no_time_lets_nobody_in() {
    let leader = Pressure { crowded: true, queue: Queue::Shedding, ..busy(99) };
    assert!(!join(leader, busy(99), 2).0);
}

#[test]
fn a_recovered_worker_ends_its_rest_when_the_others_are_overloaded() {
    let mut cluster = Cluster::playing();
    let limper = cluster.leader();
    for _ in 0..5 {
        while condition(&cluster, limper) != Condition::Fit {
            cluster.run(10);
        }
        press(&mut cluster, limper, Pressure { gait: Gait::Limping, ..busy(50) });
        cluster.run(50);
        press(&mut cluster, limper, busy(0));
    }
    let overloaded =
        Pressure { queue: Queue::Strained, crowded: true, gait: Gait::Limping, ..busy(99) };
    (0..SERVERS).filter(|it| *it != limper).for_each(|it| press(&mut cluster, it, overloaded));
    let since = cluster.now;
    while condition(&cluster, limper) != Condition::Fit {
        cluster.run(10);
    }
    let idle = cluster.now - since;
    assert!(idle.as_secs() < 3, "it sat idle for {idle:?}");
}

#[test]
fn two_that_limp_at_once_do_not_flap() {
    let mut cluster = Cluster::playing();
    let pair = [cluster.leader(), (cluster.leader() + 1) % SERVERS];
    pair.iter()
        .for_each(|it| press(&mut cluster, *it, Pressure { gait: Gait::Uneven, ..busy(20) }));
    cluster.run(30);
    pair.iter()
        .for_each(|it| press(&mut cluster, *it, Pressure { gait: Gait::Limping, ..busy(20) }));
    let (mut changes, mut last) = (0, [Condition::Fit; 2]);
    for _ in 0..300 {
        cluster.run(1);
        let now = pair.map(|it| condition(&cluster, it));
        changes += usize::from(std::mem::replace(&mut last, now) != now);
    }
    pair.iter().for_each(|it| press(&mut cluster, *it, busy(0)));
    let since = cluster.now;
    while pair.iter().any(|it| condition(&cluster, *it) != Condition::Fit) {
        cluster.run(10);
    }
    let rest = cluster.now - since;
    assert!(changes <= 4 && rest.as_secs() <= 5, "{changes} changes, then a rest of {rest:?}");
}

#[test]
fn a_queue_that_is_never_long_does_not_hold_fillers_for_ever() {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    cluster.run(200);
    cluster.players.clear();
    press(&mut cluster, leader, Pressure { queue: Queue::Behind, ..busy(60) });
    run_s(&mut cluster, 30);
    let playing = cluster.servers[leader].worker.as_ref().unwrap().load().sessions;
    assert!(cluster.count(Count::Fillers) > 0, "no filler in 30 s, and {playing} still playing");
}

#[test]
fn a_limping_leader_steps_aside_unless_that_would_overload_the_others() {
    for (others_busy_percent, steps_aside) in [(60, true), (90, false)] {
        let mut cluster = Cluster::playing();
        let leader = cluster.leader();
        (0..SERVERS).for_each(|it| press(&mut cluster, it, busy(others_busy_percent)));
        cluster.run(50);
        press(&mut cluster, leader, Pressure { gait: Gait::Limping, ..busy(50) });
        run_s(&mut cluster, 1);
        assert_eq!(cluster.leader() != leader, steps_aside);
    }
}

#[test]
fn only_the_server_whose_network_is_slow_blames_itself() {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    cluster.run(100);
    let blames_itself = |cluster: &Cluster, it: usize| {
        cluster.servers[it].worker.as_ref().unwrap().has_slow_links()
    };
    assert!((0..SERVERS).all(|it| !blames_itself(&cluster, it)));
    let mut queue = VecDeque::from(vec![Vec::new(); 10]);
    for _ in 0..50 {
        cluster.run(1);
        let its_own =
            cluster.to_peers.extract_if(.., |it| it.from.ip() == ports(leader).peers.ip());
        queue.push_back(its_own.collect());
        cluster.to_peers.extend(queue.pop_front().unwrap());
    }
    assert!((0..SERVERS).all(|it| blames_itself(&cluster, it) == (it == leader)));
}

#[test]
fn a_server_that_is_missed_but_too_slow_for_its_players_still_backs_off() {
    let mut cluster = Cluster::playing();
    let slow = cluster.leader();
    press(&mut cluster, (slow + 1) % SERVERS, Pressure { gait: Gait::Uneven, ..busy(10) });
    let (mut rests, mut was_fit) = (0, true);
    for _ in 0..60 {
        let gait = if was_fit { Gait::Limping } else { Gait::Steady };
        press(&mut cluster, slow, Pressure { gait, ..busy(10) });
        run_s(&mut cluster, 1);
        let is_fit = condition(&cluster, slow) == Condition::Fit;
        rests += u32::from(std::mem::replace(&mut was_fit, is_fit) && !is_fit);
    }
    assert!((1..=4).contains(&rests), "{rests} rests in a minute");
}
