//! More packets than a worker has time for.

use std::collections::VecDeque;

use surefoot_node::counters::{Count, Dropped};
use surefoot_node::pressure::{Pressure, Queue};

use crate::cluster::{Cluster, Datagram};
use crate::pressure::press;

fn with(queue: Queue) -> Pressure {
    Pressure { queue, ..Pressure::default() }
}

#[test]
fn no_filler_is_made_while_a_players_packets_may_be_waiting_in_the_queue() {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    cluster.run(200);
    cluster.players.clear();
    press(&mut cluster, leader, with(Queue::Behind));
    cluster.run(70);
    assert_eq!(cluster.count(Count::Fillers), 0);
    press(&mut cluster, leader, with(Queue::Emptied));
    cluster.run(6);
    assert!(cluster.count(Count::Fillers) > 0);
}

#[test]
fn a_worker_that_sheds_packets_still_applies_every_input_within_a_tick() {
    let mut cluster = Cluster::playing();
    let (leader, start) = (cluster.leader(), cluster.confirmed(0).unwrap());
    press(&mut cluster, leader, with(Queue::Shedding));
    for ticks in 1..=200 {
        cluster.run(1);
        assert!(cluster.confirmed(0).unwrap().since(start) + 1 >= ticks);
    }
    let shed = cluster.servers[leader].worker.as_ref().unwrap().counters().dropped[Dropped::Shed];
    assert_eq!((shed, cluster.count(Count::Fillers)), (100 * cluster.players.len() as u64, 0));
}

/// The first player plays once in `frame` passes, and its packets take `delay` passes to arrive.
/// It moves to another port after `moves_at`. Returns its longest wait for a new state, in passes.
fn longest_wait_while_shedding(frame: usize, delay: usize, moves_at: usize) -> usize {
    let mut cluster = Cluster::playing();
    let leader = cluster.leader();
    press(&mut cluster, leader, with(Queue::Shedding));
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
