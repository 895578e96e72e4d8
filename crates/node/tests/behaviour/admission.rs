//! Logins that wait for room.

use surefoot_client::Status;
use surefoot_node::Pass;
use surefoot_node::counters::Count;
use surefoot_node::settings::Settings;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, Datagram, PASS, SERVERS, ports};
use crate::lasting_faults::SECOND;
use crate::overload::{press_others, run_s};

/// A crowd joins workers whose limits rise a little with each player that they admit. `meddle` is
/// called before each pass, with its number. Returns the passes until the last player had an answer.
fn join_while_limits_rise(cluster: &mut Cluster, meddle: impl Fn(&mut Cluster, u32)) -> u32 {
    press_others(cluster, SERVERS, 60, false);
    run_s(cluster, 3);
    cluster.players.extend((2..250).map(|number| Player::new(cluster.now, number)));
    let mut waiting = Vec::from_iter(2..cluster.players.len());
    let is_over = |pass: &u32| {
        meddle(cluster, *pass);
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
            let passes = join_while_limits_rise(&mut Cluster::playing(), |cluster, pass| {
                if handovers.contains(&pass) {
                    cluster.servers[cluster.leader()].worker.as_mut().unwrap().drain();
                }
            });
            assert!(passes <= 2 * SECOND, "{passes} passes, with handovers at {handovers:?}");
        }
    }
}

#[test]
fn every_login_is_answered_in_time_although_each_server_sees_it_at_another_address() {
    let passes = join_while_limits_rise(&mut Cluster::playing(), |cluster, _| {
        for Datagram { from, to, .. } in &mut cluster.from_players {
            from.set_port((0..SERVERS).position(|it| ports(it).players == *to).unwrap() as u16 + 2);
        }
        for Datagram { from, to, bytes } in cluster.to_strangers.drain(..) {
            let player = cluster.players.iter_mut().find(|it| it.address.ip() == to.ip()).unwrap();
            player.hear(cluster.now, from, &bytes);
        }
    });
    assert!(passes <= 2 * SECOND, "{passes} passes");
}

#[test]
fn nobody_is_refused_while_limits_rise_in_a_fleet_that_has_room() {
    let mut cluster = Cluster::playing();
    let passes = join_while_limits_rise(&mut cluster, |_, _| {});
    assert!((SECOND..=2 * SECOND).contains(&passes), "{passes} passes");
    assert_eq!(cluster.count(Count::LoginsRefused), 0);
}

/// One that is carried would notice the crash of its carrier too.
#[test]
fn a_player_who_was_refused_comes_back_by_no_detour() {
    let settings = Settings { max_sessions_per_worker: Some(20), ..Settings::default() };
    let mut cluster = Cluster::playing_with(settings);
    for crowd in [2..20, 20..40] {
        cluster.players.extend(crowd.map(|number| Player::new(cluster.now, number)));
        cluster.run(160);
    }
    assert!(cluster.count(Count::LoginsRefused) >= 20);
    cluster.players[..20].iter_mut().for_each(|it| it.client.leave());
    let carried = cluster.count(Count::Carried);
    run_s(&mut cluster, 4);
    assert!((20..40).all(|player| cluster.confirmed(player).is_some()));
    assert_eq!(cluster.count(Count::Carried), carried);
}

#[test]
fn a_login_that_waits_for_room_takes_no_detour() {
    let mut cluster = Cluster::playing();
    join_while_limits_rise(&mut cluster, |_, _| {});
    assert_eq!(cluster.count(Count::Carried), 0);
}

/// The host takes a fifth of every core, in stops that come to pass for a queue.
#[test]
fn a_worker_that_is_often_stopped_takes_back_those_whose_room_nobody_has_taken() {
    let mut cluster = Cluster::playing();
    let run_s = |cluster: &mut Cluster, seconds: u32, preempted, backlogged| {
        for _ in 0..10 * seconds {
            let sessions = crate::overload::load(cluster, cluster.leader()).sessions;
            let previous_took = preempted + PASS * sessions / 400;
            let pass = Pass { backlogged, previous_took, preempted, ..Pass::default() };
            cluster.servers.iter_mut().for_each(|it| it.pass = pass);
            cluster.run(10);
        }
    };
    cluster.players.extend((2..190).map(|number| Player::new(cluster.now, number)));
    run_s(&mut cluster, 3, Default::default(), false);
    run_s(&mut cluster, 30, PASS / 5, false);
    assert!((0..190).all(|it| cluster.confirmed(it).is_some()));
    cluster.players[80..].iter_mut().for_each(|it| it.client.leave());
    run_s(&mut cluster, 3, PASS / 5, false);
    run_s(&mut cluster, 10, PASS / 5, true);
    for player in 80..190 {
        cluster.players[player].log_in_again(cluster.now);
    }
    run_s(&mut cluster, 2, PASS / 5, true);
    assert_eq!((0..190).filter(|it| cluster.confirmed(*it).is_none()).count(), 0);
}
