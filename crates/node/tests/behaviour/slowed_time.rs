//! A worker that cannot afford its players lets their time pass more slowly.

use std::time::Duration;

use surefoot_game::SessionId;
use surefoot_node::counters::Count;
use surefoot_node::settings::Settings;

use crate::cluster::player::Player;
use crate::cluster::toy::{HAS_WORLD, world};
use crate::cluster::{Cluster, SERVERS, UNIX_MS};
use crate::falling_behind::assert_sound;
use crate::lasting_faults::SECOND;
use crate::overload::{press_others, run_s};
use crate::restores::read;
use crate::slow_players::{joining, take_dropped};

/// The lowest rate that any player is shown, and the highest.
fn time_percents(cluster: &Cluster) -> (u8, u8) {
    let each = cluster.players.iter().map(|it| it.client.time_percent());
    (each.clone().min().unwrap(), each.max().unwrap())
}

pub fn slowed() -> Cluster {
    slowed_with(Settings::default())
}

fn slowed_with(settings: Settings) -> Cluster {
    let mut cluster = Cluster::playing_with(settings);
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    // The checker holds the world's time against this date.
    cluster.players.iter_mut().for_each(|it| it.audit.set_date(UNIX_MS - 1_000));
    run_s(&mut cluster, 1);
    slow_down(&mut cluster);
    cluster
}

/// Every server's receive queue is full from now on. Until all clients know of the slowed time, it loses
/// all packets but the last player's, so the others can only be told unasked.
pub fn slow_down(cluster: &mut Cluster) {
    press_others(cluster, SERVERS, 99, true);
    run_s(cluster, 2);
    let heard = cluster.players.last().unwrap().address;
    for _ in 0..2 * SECOND {
        if time_percents(cluster).1 == 100 {
            cluster.from_players.retain(|it| it.from == heard);
        }
        cluster.run(1);
    }
    run_s(cluster, 10);
    assert!(time_percents(cluster).1 < 50);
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

/// Each server has the CPU for so many inputs a second, and loses the packets that would bring more.
fn run_short_of_cpu(
    cluster: &mut Cluster,
    seconds: u32,
    inputs_per_s: i64,
    mut look: impl FnMut(&Cluster),
) {
    let mut hundredths_owed = 0;
    for _ in 0..seconds * SECOND {
        let before = cluster.count(Count::Inputs);
        let is_behind = hundredths_owed > 5 * inputs_per_s;
        press_others(cluster, SERVERS, if is_behind { 99 } else { 50 }, is_behind);
        let waiting = (hundredths_owed > 10 * inputs_per_s)
            .then(|| std::mem::take(&mut cluster.from_players));
        cluster.run(1);
        cluster.from_players.splice(..0, waiting.into_iter().flatten());
        let made = (cluster.count(Count::Inputs) - before).cast_signed();
        hundredths_owed = (hundredths_owed + 100 * made - inputs_per_s).max(0);
        look(cluster);
    }
}

#[test]
fn players_with_a_long_round_trip_or_few_frames_lose_no_input_in_slowed_time() {
    let players =
        [(10, 10), (200, 10), (300, 20), (600, 20), (10, 100), (10, 200), (200, 200), (10, 400)];
    let mut cluster = joining(players);
    run_s(&mut cluster, 8);
    slow_down(&mut cluster);
    run_short_of_cpu(&mut cluster, 15, 500, |_| {});
    take_dropped(&mut cluster);
    run_short_of_cpu(&mut cluster, 30, 500, |_| {});
    assert!(time_percents(&cluster).1 < 100);
    assert_eq!(take_dropped(&mut cluster), []);
    assert_sound(&cluster);
}

#[test]
fn a_goodbye_in_slowed_time_has_all_its_inputs_stepped() {
    let mut cluster = slowed();
    let (tick, state) =
        cluster.players[0].client.predicted().map(|(tick, it)| (tick, *it)).unwrap();
    assert!(tick.since(cluster.confirmed(0).unwrap()) > 50);
    cluster.players[0].client.leave();
    cluster.run(5);
    let saved = read(&mut cluster, SessionId(0)).unwrap();
    assert_eq!((saved.tick, &saved.state[..]), (tick, &state[..]));
}

#[test]
fn online_players_are_saved_as_often_in_slowed_time() {
    let mut cluster = slowed_with(Settings { store_online_every_ms: 3_000, ..Settings::default() });
    for _ in 0..5 {
        let ticks = Vec::from_iter((0..10).map(|it| cluster.confirmed(it).unwrap()));
        run_s(&mut cluster, 3);
        cluster.run(50);
        let is_new =
            |row: &&mut surefoot_node::store::Row| row.tick >= ticks[row.session.0 as usize];
        assert_eq!(cluster.store.contents.rows().filter(is_new).count(), 10);
    }
}

#[test]
fn the_world_time_of_a_step_in_slowed_time_trails_by_no_more_than_a_bank() {
    HAS_WORLD.set(true);
    let mut cluster = slowed();
    let delay = Duration::from_millis(900);
    (cluster.players[0].withholds_inputs, cluster.players[0].delay) = (true, delay);
    let (mut most, mut seen) = (Duration::ZERO, cluster.confirmed(0));
    run_short_of_cpu(&mut cluster, 120, 300, |cluster| {
        let (tick, state) = cluster.players[0].client.confirmed().unwrap();
        if seen.replace(tick) < Some(tick) {
            // A step takes two passes to be saved.
            let made = Duration::from_millis(cluster.unix_ms() - 20) - delay;
            most = most.max(made.saturating_sub(Duration::from_millis(10 * world(state).now().0)));
        }
    });
    assert!((2_300..=2_400).contains(&most.as_millis()), "{most:?}");
}

/// A second in which nobody sends anything ends the slowed time at once. Both followers get their
/// copies at some moment of that second, perhaps after the last slow tick.
#[test]
fn an_heir_whose_copy_was_made_in_slowed_time_grants_nothing_for_it() {
    for copied_after in (0..SECOND).step_by(8) {
        let mut cluster = slowed();
        cluster.players.iter_mut().for_each(|it| it.withholds_inputs = true);
        let old = cluster.leader();
        for pass in 0..9 * SECOND / 2 {
            for server in (0..SERVERS).filter(|it| *it != old && pass == copied_after) {
                cluster.servers[server].disk = Default::default();
                cluster.start(server);
            }
            if pass == SECOND {
                press_others(&mut cluster, SERVERS, 10, false);
            }
            cluster.from_players.clear();
            cluster.run(1);
        }
        run_s(&mut cluster, 8);
        let (leader, before) = (cluster.leader(), cluster.players[0].granted);
        cluster.servers[leader].worker.as_mut().unwrap().drain();
        run_s(&mut cluster, 4);
        let after = cluster.players[0].granted;
        let (ticks, passed) =
            (after.1.since(before.1), (after.0 - before.0).as_millis() as u64 / 10);
        assert!(cluster.leader() != leader && passed > 350);
        assert!(ticks <= passed + 1, "{ticks} ticks in {passed}, with copies after {copied_after}");
    }
}
