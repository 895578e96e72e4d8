//! A worker that cannot afford its players lets their time pass more slowly.

use surefoot_node::counters::Count;

use crate::cluster::player::Player;
use crate::cluster::toy::HAS_WORLD;
use crate::cluster::{Cluster, SERVERS, UNIX_MS};
use crate::falling_behind::assert_sound;
use crate::lasting_faults::SECOND;
use crate::overload::{press_others, run_s};

/// The lowest rate that any player is shown, and the highest.
fn time_percents(cluster: &Cluster) -> (u8, u8) {
    let each = cluster.players.iter().map(|it| it.client.time_percent());
    (each.clone().min().unwrap(), each.max().unwrap())
}

/// Every server's receive queue is full from now on. Until all clients know of the slowed time, it loses
/// all packets but the last player's, so the others can only be told unasked.
pub fn slowed() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    // The checker holds the world's time against this date.
    cluster.players.iter_mut().for_each(|it| it.audit.set_date(UNIX_MS - 1_000));
    run_s(&mut cluster, 1);
    press_others(&mut cluster, SERVERS, 99, true);
    run_s(&mut cluster, 2);
    let heard = cluster.players[9].address;
    for _ in 0..2 * SECOND {
        if time_percents(&cluster).1 == 100 {
            cluster.from_players.retain(|it| it.from == heard);
        }
        cluster.run(1);
    }
    run_s(&mut cluster, 10);
    assert!(time_percents(&cluster).1 < 50);
    cluster
}

/// How many ticks each of the first two players is confirmed in so many seconds.
fn progress(cluster: &mut Cluster, seconds: u32) -> [u64; 2] {
    let before = [0, 1].map(|player| cluster.confirmed(player).unwrap());
    run_s(cluster, seconds);
    [0, 1].map(|player| cluster.confirmed(player).unwrap().since(before[player]))
}

#[track_caller]
fn assert_recovers_with_nothing_lost(cluster: &mut Cluster, fillers: u64) {
    press_others(cluster, SERVERS, 10, false);
    run_s(cluster, 5);
    assert_eq!(time_percents(cluster), (100, 100));
    assert!(progress(cluster, 1)[0] >= 98);
    assert_eq!(cluster.count(Count::Fillers), fillers);
    assert_sound(cluster);
}

#[test]
fn players_in_slowed_time_get_no_filler_and_no_correction() {
    let mut cluster = slowed();
    assert!(progress(&mut cluster, 10)[0] >= 19);
    assert_recovers_with_nothing_lost(&mut cluster, 0);
    assert_eq!(cluster.count(Count::Logins), 10);
    assert!(cluster.players.iter().all(|it| it.corrections == 0));
}

#[test]
fn the_world_time_of_a_slowed_player_keeps_near_the_clusters() {
    HAS_WORLD.set(true);
    let mut cluster = slowed();
    run_s(&mut cluster, 20);
    // Each login has made one.
    assert_recovers_with_nothing_lost(&mut cluster, 10);
}

/// The first player stays connected, and its fillers must keep pace with the others' inputs.
#[test]
fn a_client_that_withholds_its_inputs_in_slowed_time_stops_no_more_of_its_own() {
    let mut cluster = slowed();
    cluster.players[0].withholds_inputs = true;
    let [cheat, honest] = progress(&mut cluster, 300);
    assert!(honest >= 590 && cheat + 240 >= honest, "{cheat} against {honest}");
    assert_sound(&cluster);
}

#[test]
fn no_client_can_slow_time_on_a_worker_that_has_room() {
    let mut cluster = Cluster::playing();
    cluster.players.iter_mut().for_each(|it| it.withholds_inputs = true);
    assert!(progress(&mut cluster, 10)[0] >= 940);
    assert_eq!(time_percents(&cluster), (100, 100));
}

#[test]
fn an_heir_goes_on_at_the_slowed_rate_and_grants_nothing_for_the_time_that_was_stopped() {
    let mut cluster = slowed();
    run_s(&mut cluster, 120);
    let dead = cluster.leader();
    cluster.servers[dead].worker = None;
    press_others(&mut cluster, SERVERS, 10, false);
    let [applied, _] = progress(&mut cluster, 1);
    assert!((1..30).contains(&applied) && cluster.leader() != dead, "{applied}");
    assert_recovers_with_nothing_lost(&mut cluster, 0);
    assert!(cluster.players.iter().all(|it| it.corrections == 0));
}
