//! An heir gets ready in good time, and so evenly that its own players do not notice (T4).

use std::cell::Cell;
use std::time::Duration;

use surefoot_node::counters::{Count, Dropped};
use surefoot_node::map;
use surefoot_node::settings::{Admit, Settings};

use crate::cluster::player::Player;
use crate::cluster::toy::ON_STEP;
use crate::cluster::{Cluster, PASS, record};

const PLAYERS: u8 = 200;

thread_local! {
    static IS_SERVER: Cell<bool> = const { Cell::new(false) };
    static SERVERS_STEPS: Cell<u64> = const { Cell::new(0) };
}

fn after_a_crash() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..PLAYERS).map(|number| Player::new(cluster.now, number)));
    cluster.run_until(|it| it.players.iter().all(|it| it.client.round_trip().is_some()));
    // A new client repeats its inputs more than one that has played for a while.
    (0..3).for_each(|_| cluster.run(200));
    let dead = cluster.leader();
    cluster.servers[dead].worker = None;
    cluster
}

/// Returns how many passes it takes until the heir leads and every player has a new state.
fn catch_up(cluster: &mut Cluster, meddle: impl Fn(&mut Cluster)) -> u32 {
    let mut passes = 0;
    let mut pass = |cluster: &mut Cluster| {
        passes += 1;
        assert!(passes < 100, "some have not caught up");
        cluster.run(1);
    };
    while cluster.count(Count::Failovers) == 0 {
        pass(cluster);
    }
    let before = Vec::from_iter((0..PLAYERS.into()).map(|player| cluster.confirmed(player)));
    while before.iter().enumerate().any(|(player, tick)| cluster.confirmed(player) == *tick) {
        meddle(cluster);
        pass(cluster);
    }
    cluster.run(150);
    assert_eq!(cluster.count(Count::Fillers), 0);
    cluster.players.iter().for_each(|it| assert_eq!(it.audit.findings().violations, []));
    passes
}

/// The steps that each pass after a crash replays, and the new inputs that it steps.
fn steps_by_pass(
    mut cluster: Cluster,
    gap: Duration,
    has_queue: fn(usize) -> bool,
) -> [(u64, u64); 60] {
    cluster.servers.iter_mut().for_each(|server| server.quirk = Some(&IS_SERVER));
    ON_STEP.set(|_| SERVERS_STEPS.set(SERVERS_STEPS.get() + u64::from(IS_SERVER.get())));
    std::array::from_fn(|pass| {
        cluster.servers.iter_mut().for_each(|server| server.pass.backlogged = has_queue(pass));
        let before = cluster.count(Count::Inputs);
        cluster.run_spaced(1, gap);
        let inputs = cluster.count(Count::Inputs) - before;
        (SERVERS_STEPS.take() - inputs, inputs)
    })
}

#[test]
fn no_pass_steps_more_than_the_inputs_of_one_outage_and_none_beside_the_replay() {
    let (passes, usual) = (steps_by_pass(after_a_crash(), PASS, |_| false), u64::from(PLAYERS));
    let fits = |&(replayed, inputs): &(u64, u64)| inputs <= 30 * usual && replayed * inputs == 0;
    assert!(passes.iter().all(fits), "{passes:?}");
    let mut inputs = passes.iter().map(|it| it.1).skip_while(|it| *it == 0);
    assert!(inputs.by_ref().take(8).sum::<u64>() > 4_000, "{passes:?}");
    assert_eq!(inputs.max(), Some(usual), "{passes:?}");
}

#[test]
fn a_dead_leaders_steps_are_spread_over_the_time_that_it_takes_to_suspect_it() {
    let replayed = steps_by_pass(after_a_crash(), PASS, |_| false).map(|it| it.0);
    let all: u64 = replayed.iter().sum();
    assert!(all > 15_000 && replayed.iter().all(|it| *it < all / 8), "{replayed:?}");
    assert!(replayed[24..].iter().all(|it| *it == 0), "{replayed:?}");
}

#[test]
fn forged_packets_from_the_players_own_addresses_hold_nobody_up() {
    let forge = |cluster: &mut Cluster| {
        let mut forged = cluster.from_players.clone();
        // With the right number, each would draw a Reset that its silent client heeds.
        forged.iter_mut().for_each(|it| it.bytes.insert(5, 0xff));
        cluster.from_players = [&forged[..], &cluster.from_players, &forged].concat();
    };
    let mut attacked = after_a_crash();
    assert_eq!(catch_up(&mut attacked, forge), catch_up(&mut after_a_crash(), |_| {}));
    let workers = attacked.servers.iter().flat_map(|it| &it.worker);
    assert!(workers.map(|it| it.counters().dropped[Dropped::Forged]).sum::<u64>() > PLAYERS.into());
}

#[test]
fn an_heir_that_is_behind_keeps_nobody_waiting_longer() {
    let mut behind = after_a_crash();
    behind.servers.iter_mut().for_each(|server| server.pass.backlogged = true);
    let passes = [catch_up(&mut behind, |_| {}), catch_up(&mut after_a_crash(), |_| {})];
    assert!(passes[0] <= passes[1] && passes[1] <= 40, "{passes:?}");
}

#[test]
fn a_replay_waits_for_the_passes_that_leave_no_packet_queued() {
    // With long passes, each owes as many steps as a full heir's would.
    let replayed = steps_by_pass(after_a_crash(), 3 * PASS, |pass| pass % 2 == 0).map(|it| it.0);
    let [queued, free] = [0, 1].map(|first| replayed[first..].iter().step_by(2).sum::<u64>());
    assert!(queued > 0 && 2 * queued < free, "{replayed:?}");
    assert!(replayed[10..].iter().all(|it| *it == 0), "{replayed:?}");
}

#[test]
fn an_heir_with_time_to_spare_replays_without_a_rest() {
    let mut cluster = after_a_crash();
    // In so few passes the heir makes few steps, and nearly all are due by the last.
    cluster.run_spaced(4, 7 * PASS);
    let has_work_left = |cluster: &Cluster| {
        cluster.servers.iter().flat_map(|it| &it.worker).any(|it| it.has_work_left())
    };
    assert!(has_work_left(&cluster));
    // Each of these passes is too short to earn more than three steps.
    cluster.run_spaced(10, Duration::from_micros(1));
    assert!(!has_work_left(&cluster));
    assert!(steps_by_pass(cluster, PASS, |_| false).iter().map(|it| it.0).sum::<u64>() < 2_000);
}

/// The milliseconds from the first shard that an heir opens to its last, if it is so busy.
fn opening_ms(busy_percent: u32) -> usize {
    let settings = Settings { admit: Admit::Everyone, ..Settings::default() };
    let mut cluster: Cluster = Cluster::found(map::Cluster { shards: 12, ..record() }, 1, settings);
    cluster.servers.iter_mut().for_each(|it| it.pass.previous_took = PASS * busy_percent / 100);
    cluster.players.extend((2..u8::MAX).map(|number| Player::new(cluster.now, number)));
    cluster.run_until(|it| it.players.iter().all(|it| it.client.round_trip().is_some()));
    let gap = Duration::from_millis(1);
    cluster.servers.iter_mut().for_each(|it| it.pass.previous_took = gap * busy_percent / 100);
    (0..4).for_each(|_| cluster.run_spaced(250, gap));
    cluster.servers[0].worker = None;
    let opened = Vec::from_iter((0..600).map(|_| {
        cluster.run_spaced(1, gap);
        cluster.servers[1].worker.as_ref().unwrap().counters().counts[Count::Failovers]
    }));
    let all = opened[opened.len() - 1];
    assert!(all >= 2 && cluster.count(Count::Fillers) == 0, "{all} shards");
    opened.iter().filter(|it| (1..all).contains(it)).count()
}

#[test]
fn a_full_heir_opens_its_shards_one_after_another_and_an_idle_one_all_at_once() {
    let [idle, full] = [0, 85].map(opening_ms);
    assert!(idle == 0 && (3..20).contains(&full), "{idle} ms and {full} ms");
}
