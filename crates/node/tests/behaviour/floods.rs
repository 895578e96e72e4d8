//! More packets than a worker has time for.

use std::collections::VecDeque;

use surefoot_node::counters::Count;

use crate::cluster::SERVERS;
use crate::cluster::{Cluster, Datagram};
use crate::overload::press;

/// Every server has a queue that never empties, so none hands over.
fn overload_all(cluster: &mut Cluster, backlogged: bool) {
    (0..SERVERS).for_each(|server| press(cluster, server, 0, backlogged));
}

#[test]
fn no_filler_is_made_while_a_players_packets_may_be_waiting_in_the_queue() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    // The hold ends with one of the controller's intervals, so the set-up's length must not matter.
    cluster.run_until(|it| it.now.millis() % 100 == 90);
    cluster.players.clear();
    overload_all(&mut cluster, true);
    cluster.run(70);
    assert_eq!(cluster.count(Count::Fillers), 0);
    overload_all(&mut cluster, false);
    // Clients get a second to resend.
    cluster.run(130);
    assert!(cluster.count(Count::Fillers) > 0);
}

/// The controller's level falls once an interval, so when fillers resume varies by as much.
#[test]
fn fillers_wait_for_a_second_after_a_backlog_and_keep_s11_whenever_it_begins() {
    for phase in (0..100).step_by(10) {
        let mut cluster = Cluster::playing();
        cluster.run(200);
        cluster.run_until(|it| it.now.millis() % 100 == phase);
        cluster.players.clear();
        overload_all(&mut cluster, true);
        cluster.run(70);
        overload_all(&mut cluster, false);
        cluster.run(100);
        assert_eq!(cluster.count(Count::Fillers), 0, "at {phase} ms");
        cluster.run(40);
        // Each has been silent for 210 ticks, and may trail by 50 now that the trouble is over.
        assert!(cluster.count(Count::Fillers) >= 2 * (210 - 50), "at {phase} ms");
    }
}

#[test]
fn a_worker_that_is_behind_answers_every_second_input_and_so_each_within_a_tick() {
    let mut cluster = Cluster::playing();
    let (start, replies) = (cluster.confirmed(0).unwrap(), cluster.count(Count::Replies));
    for ticks in 1..=200 {
        overload_all(&mut cluster, ticks % 8 != 0);
        cluster.run(1);
        assert!(cluster.confirmed(0).unwrap().since(start) + 1 >= ticks);
    }
    let replies = (cluster.count(Count::Replies) - replies) / cluster.players.len() as u64;
    assert!((100..=130).contains(&replies), "{replies} replies");
    assert_eq!(cluster.count(Count::Fillers), 0);
}

#[test]
fn a_worker_with_a_standing_queue_still_applies_every_input_within_four_ticks() {
    let mut cluster = Cluster::playing();
    let start = cluster.confirmed(0).unwrap();
    overload_all(&mut cluster, true);
    for ticks in 1..=250 {
        cluster.run(1);
        assert!(cluster.confirmed(0).unwrap().since(start) + 4 >= ticks);
    }
    assert_eq!(cluster.count(Count::Fillers), 0);
}

/// The first player plays once in `frame` passes, and its packets take `delay` passes to arrive.
/// It moves to another port after `moves_at`. Returns its longest wait for a new state, in passes.
fn longest_wait_while_shedding(frame: usize, delay: usize, moves_at: usize) -> usize {
    let mut cluster = Cluster::playing();
    overload_all(&mut cluster, true);
    let mut player = cluster.players.remove(0);
    let mut path = VecDeque::from(vec![Vec::new(); delay]);
    let (mut confirmed, mut confirmed_at, mut longest) = (None, 0, 0);
    for pass in 0..400 {
        if pass == moves_at {
            player.address.set_port(2);
        }
        cluster.run(1);
        let (from, mut sent) = (player.address, Vec::new());
        if pass % frame == 0 {
            for it in cluster.to_strangers.drain(..).filter(|it| it.to == from) {
                player.hear(cluster.now, it.from, &it.bytes);
            }
            player.play(cluster.now, |to, bytes| sent.push(Datagram { from, to, bytes }));
        }
        path.push_back(sent);
        cluster.from_players.extend(path.pop_front().unwrap());
        let tick = player.client.confirmed().map(|(tick, _)| tick);
        if std::mem::replace(&mut confirmed, tick) != tick {
            confirmed_at = pass;
        }
        longest = longest.max(pass - confirmed_at);
    }
    longest
}

#[test]
fn shedding_starves_no_player_who_changes_address_whatever_its_frame_rate_and_link() {
    for frame in [1, 2, 3, 6, 12] {
        for (delay, moves_at) in [(0, 50), (0, 51), (2, 50), (6, 53), (12, 56)] {
            let wait = longest_wait_while_shedding(frame, delay, moves_at);
            assert!(wait < 100, "{wait} passes, with {frame} to a frame and a delay of {delay}");
        }
    }
}
