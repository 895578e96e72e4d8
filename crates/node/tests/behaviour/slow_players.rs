//! Players with a long round trip or few frames a second, on links that lose nothing.

use std::time::Duration;

use crate::cluster::Cluster;
use crate::cluster::player::Player;
use crate::falling_behind::assert_sound;
use crate::overload::run_s;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Its only players have these round trips and frames, in milliseconds, and have just begun to log in.
pub fn joining(players: impl IntoIterator<Item = (u64, u64)>) -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.clear();
    for (number, (round_trip, frame)) in (2..).zip(players) {
        let mut player = Player::new(cluster.now, number);
        (player.delay, player.frame) = (ms(round_trip), ms(frame));
        cluster.players.push(player);
    }
    cluster
}

/// The round trip, the frame and the count of each player who has lost inputs since the last call.
pub fn take_dropped(cluster: &mut Cluster) -> Vec<(Duration, Duration, usize)> {
    let each = cluster.players.iter_mut();
    let each = each.map(|it| (it.delay, it.frame, std::mem::take(&mut it.dropped)));
    each.filter(|it| it.2 > 0).collect()
}

#[test]
fn a_client_with_few_frames_keeps_up_once_its_lag_has_fallen_and_come_back() {
    for passes in (100..250).step_by(10) {
        let mut cluster = joining([(400, 70), (400, 100), (600, 70), (600, 100), (600, 200)]);
        run_s(&mut cluster, 8);
        cluster.players.iter_mut().for_each(|it| it.delay -= ms(360));
        cluster.run(passes);
        cluster.players.iter_mut().for_each(|it| it.delay += ms(360));
        run_s(&mut cluster, 10);
        take_dropped(&mut cluster);
        run_s(&mut cluster, 10);
        assert_eq!(take_dropped(&mut cluster), [], "after {passes} passes");
    }
}

#[test]
fn a_client_with_long_frames_keeps_up_soon_after_a_still_longer_one() {
    let mut cluster = joining([(10, 280), (10, 330), (10, 400), (300, 330), (300, 400)]);
    run_s(&mut cluster, 10);
    cluster.players.iter_mut().for_each(|it| it.frame *= 2);
    cluster.run(80);
    cluster.players.iter_mut().for_each(|it| it.frame /= 2);
    run_s(&mut cluster, 5);
    take_dropped(&mut cluster);
    run_s(&mut cluster, 10);
    assert_eq!(take_dropped(&mut cluster), []);
}

#[test]
fn a_login_at_a_low_send_rate_loses_no_input() {
    let mut cluster = joining((380..500).step_by(10).flat_map(|it| [(it, 10), (it, 20)]));
    cluster.players.iter_mut().for_each(|it| it.client.set_send_rate(25));
    run_s(&mut cluster, 8);
    assert!(cluster.players.iter().all(|it| it.client.round_trip().is_some()));
    assert_eq!(take_dropped(&mut cluster), []);
}

#[test]
fn a_planned_move_costs_no_input_on_a_round_trip_of_up_to_two_seconds_and_stops_no_idle_time() {
    let round_trips = [10, 300, 450, 600, 800, 1_200, 1_600, 2_000];
    let mut cluster = joining(round_trips.map(|it| (it, 20)));
    run_s(&mut cluster, 12);
    cluster.players[0].withholds_inputs = true;
    run_s(&mut cluster, 2);
    let (old, idle_at) = (cluster.leader(), cluster.confirmed(0).unwrap());
    cluster.servers[old].worker.as_mut().unwrap().drain();
    cluster.run(80);
    assert!(cluster.leader() != old && cluster.confirmed(0).unwrap().since(idle_at) >= 70);
    run_s(&mut cluster, 8);
    assert_eq!(take_dropped(&mut cluster), []);
    assert_sound(&cluster);
}
