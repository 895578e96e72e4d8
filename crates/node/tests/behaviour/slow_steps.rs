//! Steps that return, but take long: who is quarantined for that, and who never is.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_client::{Ending, Status};
use surefoot_node::counters::{Count, Dropped};
use surefoot_node::guard::Clocks;

use crate::cluster::player::Player;
use crate::cluster::toy::ON_STEP;
use crate::cluster::{Cluster, PASS};

const PLAYERS: usize = 12;

thread_local! {
    static IS_SERVER: Cell<bool> = const { Cell::new(false) };
    static WALL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static STEPS: Cell<u64> = const { Cell::new(0) };
    static STEPS_OF: [Cell<u64>; PLAYERS] = const { [const { Cell::new(0) }; PLAYERS] };
    static COST: Cell<Cost> = const { Cell::new(|_, _| (0, 0)) };
}

/// From a player's number and the count of all steps so far, to the microseconds that a step spends,
/// and those for which the thread does not run meanwhile.
type Cost = fn(u8, u64) -> (u64, u64);

pub struct ToyClocks;

impl Clocks for ToyClocks {
    fn wall(&self) -> Duration {
        WALL.get()
    }

    fn spent(&self) -> Duration {
        SPENT.get()
    }
}

fn take_time(state: &[u8; 70]) {
    // A server's switch is on only in its own passes, so clients' predictions cost nothing.
    if IS_SERVER.get() {
        STEPS.set(STEPS.get() + 1);
        let (spent, stopped) = COST.get()(state[68], STEPS.get());
        spend(spent, stopped);
    }
}

pub fn spend(spent_us: u64, stopped_us: u64) {
    SPENT.set(SPENT.get() + Duration::from_micros(spent_us));
    WALL.set(WALL.get() + Duration::from_micros(spent_us + stopped_us));
}

fn playing(cost: Cost) -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..PLAYERS as u8).map(|number| Player::new(cluster.now, number)));
    // The toy's own inputs would overwrite the byte of the state that has the player's number.
    cluster.players.iter_mut().for_each(|it| it.input = Some([1, 1, 1]));
    for server in &mut cluster.servers {
        server.quirk = Some(&IS_SERVER);
        server.worker.iter().for_each(|it| it.guard().set_clocks(ToyClocks));
    }
    cluster.run(50);
    ON_STEP.set(take_time);
    COST.set(cost);
    cluster
}

/// Returns the longest time that the steps of one pass took.
pub fn run(cluster: &mut Cluster, passes: u32) -> Duration {
    let pass = |_| {
        let before = WALL.get();
        // As a watchdog does.
        cluster.servers.iter().flat_map(|it| &it.worker).for_each(|it| it.guard().time_calls());
        cluster.run(1);
        WALL.get() - before
    };
    (0..passes).map(pass).max().unwrap()
}

fn quarantined(cluster: &Cluster) -> Vec<usize> {
    let status = |at: &usize| cluster.players[*at].client.status(cluster.now);
    (0..PLAYERS).filter(|at| status(at) == Status::Ended(Ending::Quarantined)).collect()
}

fn crash_leader(cluster: &mut Cluster) {
    cluster.servers[cluster.leader()].worker = None;
}

#[test]
fn a_slow_player_is_quarantined_and_nobody_else_even_if_only_some_of_its_steps_are_slow() {
    let costs: [Cost; 3] = [
        |player, _| (if player == 5 { 15_000 } else { 1 }, 0),
        |player, _| (if player == 5 { 3_000 } else { 1 }, 0),
        |player, nth| (if player == 5 && nth % 60 < 12 { 30_000 } else { 1 }, 0),
    ];
    for cost in costs {
        let mut cluster = playing(cost);
        run(&mut cluster, 150);
        assert_eq!(quarantined(&cluster), [5]);
        COST.set(|_, _| (0, 0));
    }
}

#[test]
fn slow_players_are_quarantined_although_they_are_most_and_make_only_one_pass_long() {
    let mut cluster = playing(|player, _| (if player > 1 { 15_000 } else { 1 }, 0));
    run(&mut cluster, 1);
    let longest = run(&mut cluster, 100);
    assert_eq!(quarantined(&cluster), Vec::from_iter(2..PLAYERS));
    assert!(longest < Duration::from_millis(200), "{longest:?}");
}

#[test]
fn nobody_is_quarantined_for_a_costly_game_or_a_server_that_does_not_run_even_after_a_crash() {
    let costs: [(&str, Cost); 6] = [
        ("costly", |_, _| (1_000, 0)),
        ("costly for one", |player, _| (if player == 5 { 1_900 } else { 1 }, 0)),
        ("all are costlier", |_, _| (3_000, 0)),
        ("starved", |_, _| (1_000, 30_000)),
        ("frozen in one player's steps", |player, _| (1, if player == 5 { 200_000 } else { 0 })),
        ("charged for pauses", |_, nth| (if nth % 241 == 0 { 5_000_000 } else { 1 }, 0)),
    ];
    for (case, cost) in costs {
        let mut cluster = playing(cost);
        run(&mut cluster, 300);
        crash_leader(&mut cluster);
        run(&mut cluster, 300);
        assert_eq!(cluster.count(Count::Failovers), 1, "{case}");
        assert_eq!(cluster.count(Count::Quarantines), 0, "{case}");
        COST.set(|_, _| (0, 0));
    }
}

#[test]
fn no_pass_is_long_while_a_costly_game_is_taken_over_and_its_players_catch_up() {
    let costs: [Cost; 3] = [|_, _| (30, 0), |_, _| (300, 0), |_, _| (1_000, 0)];
    for cost in costs {
        let mut cluster = playing(cost);
        run(&mut cluster, 450);
        let before = Vec::from_iter((0..PLAYERS).map(|it| cluster.confirmed(it).unwrap()));
        let steps = STEPS.get();
        crash_leader(&mut cluster);
        let longest = run(&mut cluster, 100);
        assert!(longest <= Duration::from_millis(60), "{longest:?}");
        assert!(STEPS.get() - steps <= 2 * 100 * PLAYERS as u64, "too many were repeated");
        assert!((0..PLAYERS).all(|it| cluster.confirmed(it).unwrap() >= before[it] + 90));
        COST.set(|_, _| (0, 0));
    }
}

#[test]
fn a_worker_takes_on_trust_only_as_many_players_as_it_can_step() {
    let limit_for = |step_us| {
        let mut cluster = Cluster::playing();
        let leader = cluster.leader();
        cluster.servers[leader].pass.previous_took = PASS / 5;
        let guard = cluster.servers[leader].worker.as_ref().unwrap().guard();
        guard.set_clocks(ToyClocks);
        guard.expect_step_cost(Duration::from_micros(step_us));
        cluster.run(50);
        cluster.servers[leader].worker.as_ref().unwrap().load().session_limit
    };
    assert!(limit_for(1) >= 100, "{}", limit_for(1));
    assert!(limit_for(300) <= 18, "{}", limit_for(300));
}

/// Five players, whose packets arrive together, each spend just under the allowance.
const FULL_CORE: Cost = |player, _| (if player < 5 { 1_900 } else { 1 }, 0);

#[test]
fn players_who_fill_a_core_within_their_allowance_cost_nobody_an_input_even_in_a_crash() {
    let mut cluster = playing(FULL_CORE);
    run(&mut cluster, 50);
    let before = Vec::from_iter((0..PLAYERS).map(|it| cluster.confirmed(it).unwrap()));
    run(&mut cluster, 300);
    crash_leader(&mut cluster);
    run(&mut cluster, 300);
    assert!((0..PLAYERS).all(|it| cluster.confirmed(it).unwrap() >= before[it] + 590));
    assert_eq!([Count::Quarantines, Count::Fillers].map(|it| cluster.count(it)), [0, 0]);
}

/// Plays for 3 s, in which each pass follows the last at once, as in a server's own loop. Returns
/// the longest that a cheap player has waited for a reply, once the costly ones are known.
fn neighbours_longest_wait(cluster: &mut Cluster) -> Duration {
    const NEIGHBOUR: usize = PLAYERS - 1;
    // A loop sleeps for this long after a pass that had little to do.
    const SHORTEST_PASS: Duration = Duration::from_micros(500);
    let before = Vec::from_iter((0..PLAYERS).map(|it| cluster.confirmed(it).unwrap()));
    let (began, mut took, mut longest) = (cluster.now, PASS, Duration::ZERO);
    let mut made = BTreeMap::new();
    while cluster.now - began < 300 * PASS {
        let wall = WALL.get();
        cluster.servers.iter().flat_map(|it| &it.worker).for_each(|it| it.guard().time_calls());
        cluster.run_spaced(1, took);
        took = (WALL.get() - wall).max(SHORTEST_PASS);
        let (tick, _) = cluster.players[NEIGHBOUR].client.predicted().unwrap();
        // An input that was made in a pass may have waited for all of it.
        made.entry(tick).or_insert(cluster.now);
        for (_, at) in made.extract_if(..=cluster.confirmed(NEIGHBOUR).unwrap(), |_, _| true) {
            if at - began > 50 * PASS {
                longest = longest.max((cluster.now + took) - at);
            }
        }
    }
    assert!((0..PLAYERS).all(|it| cluster.confirmed(it).unwrap() >= before[it] + 290));
    assert_eq!([Count::Quarantines, Count::Fillers].map(|it| cluster.count(it)), [0, 0]);
    longest
}

#[test]
fn players_who_fill_a_core_within_their_allowance_make_no_neighbour_late() {
    let waited = neighbours_longest_wait(&mut playing(FULL_CORE));
    assert!(waited <= Duration::from_millis(20), "it waited {waited:?} for steps");
}

#[test]
fn players_who_fill_a_core_with_several_inputs_in_each_packet_make_no_neighbour_late() {
    let mut cluster = playing(FULL_CORE);
    cluster.players[..5].iter_mut().for_each(|it| it.client.set_send_rate(25));
    let waited = neighbours_longest_wait(&mut cluster);
    assert!(waited <= Duration::from_millis(20), "it waited {waited:?} for steps");
}

#[test]
fn costly_players_with_several_inputs_in_each_packet_lose_none_even_in_a_crash() {
    let mut cluster = playing(FULL_CORE);
    cluster.players[..5].iter_mut().for_each(|it| it.client.set_send_rate(25));
    let before = Vec::from_iter((0..PLAYERS).map(|it| cluster.confirmed(it).unwrap()));
    neighbours_longest_wait(&mut cluster);
    crash_leader(&mut cluster);
    run(&mut cluster, 300);
    assert!((0..PLAYERS).all(|it| cluster.confirmed(it).unwrap() >= before[it] + 585));
    assert_eq!([Count::Quarantines, Count::Fillers].map(|it| cluster.count(it)), [0, 0]);
    assert!(cluster.players.iter().all(|it| it.audit.findings().violations.is_empty()));
}

/// Counts a step of the player's, and returns whether it is one of each `period` that is long.
fn is_long_step(player: u8, period: u64) -> bool {
    let count = |steps: &Cell<u64>| steps.replace(steps.get() + 1);
    STEPS_OF.with(|it| count(&it[usize::from(player)])).is_multiple_of(period)
}

#[test]
fn players_who_fill_a_core_with_every_second_step_make_no_neighbour_late() {
    let cost: Cost = |player, _| (if player < 5 && is_long_step(player, 2) { 3_800 } else { 1 }, 0);
    let waited = neighbours_longest_wait(&mut playing(cost));
    assert!(waited <= Duration::from_millis(20), "it waited {waited:?} for steps");
}

#[test]
#[should_panic(expected = "full-core")]
fn a_player_who_spends_its_allowance_on_a_few_very_long_steps_makes_no_neighbour_late() {
    let cost: Cost =
        |player, _| (if player == 0 && is_long_step(player, 20) { 38_000 } else { 1 }, 0);
    let waited = neighbours_longest_wait(&mut playing(cost));
    assert!(waited <= Duration::from_millis(20), "full-core: it waited {waited:?} for steps");
}

/// The worker is stopped in one step of every few, so each player seems costly now and then.
#[test]
fn no_packet_overtakes_one_of_the_same_player_that_waits_for_its_turn() {
    let mut cluster = playing(|_, nth| (1, if nth % 5 == 0 { 2_000 } else { 0 }));
    run(&mut cluster, 300);
    let leader = cluster.servers[cluster.leader()].worker.as_ref().unwrap();
    assert_eq!(leader.counters().dropped[Dropped::Replayed], 0);
}
