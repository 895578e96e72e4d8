//! Logins that wait for room.

use surefoot_client::Status;
use surefoot_node::counters::Count;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS};
use crate::lasting_faults::SECOND;
use crate::overload::{press_others, run_s};

/// A crowd joins workers whose limits rise a little with each player that they admit. Their shard is
/// handed over after each of `handovers` passes. Returns the passes until the last had an answer.
fn join_while_limits_rise(cluster: &mut Cluster, handovers: &[u32]) -> u32 {
    press_others(cluster, SERVERS, 60, false);
    run_s(cluster, 3);
    cluster.players.extend((2..250).map(|number| Player::new(cluster.now, number)));
    let mut waiting = Vec::from_iter(2..cluster.players.len());
    let is_over = |pass: &u32| {
        if handovers.contains(pass) {
            cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain();
        }
        cluster.run(1);
        waiting.retain(|it| cluster.players[*it].client.status(cluster.now) == Status::Joining);
        waiting.is_empty()
    };
    (1..10 * SECOND).find(is_over).expect("some logins were never answered")
}

#[test]
fn every_login_is_answered_in_time_however_often_its_shard_moves() {
    for first in (10..150).step_by(20) {
        for handovers in [&[first][..], &[first, first + 80]] {
            let passes = join_while_limits_rise(&mut Cluster::playing(), handovers);
            assert!(passes <= 2 * SECOND, "{passes} passes, with handovers at {handovers:?}");
        }
    }
}

#[test]
fn nobody_is_refused_while_limits_rise_in_a_fleet_that_has_room() {
    let mut cluster = Cluster::playing();
    let passes = join_while_limits_rise(&mut cluster, &[]);
    assert!((SECOND..=2 * SECOND).contains(&passes), "{passes} passes");
    assert_eq!(cluster.count(Count::LoginsRefused), 0);
}
