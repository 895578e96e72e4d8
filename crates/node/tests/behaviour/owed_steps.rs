//! Fillers, backlogs and requests get a fixed part of each pass.

use std::time::Duration;

use surefoot_game::SessionId;
use surefoot_node::OWED_IN_A_PASS;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::counters::Count;
use surefoot_node::map;
use surefoot_node::settings::Settings;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS, record};
use crate::falling_behind::assert_sound;
use crate::overload::{press_others, run_s};
use crate::slow_players::{joining, take_dropped};
use crate::slowed_time::slow_down;

const STEP: Duration = Duration::from_micros(25);
const CROWD: usize = 30;
/// The clock is read after eight steps, and each packet has as many that are due.
const MOST_OWED: u64 = (OWED_IN_A_PASS.as_micros() / STEP.as_micros()) as u64 + 8;

fn crowd_with_dear_steps() -> Cluster {
    let mut cluster = joining([(10, 10); CROWD]);
    for worker in cluster.servers.iter_mut().flat_map(|it| &mut it.worker) {
        worker.set_stopwatch(|steps| STEP * steps as u32);
    }
    run_s(&mut cluster, 8);
    cluster
}

/// Returns the most steps that any of the passes has made.
fn run_counting(cluster: &mut Cluster, passes: u32) -> u64 {
    let steps = |it: &Cluster| it.count(Count::Inputs) + it.count(Count::Fillers);
    let pass = |_| {
        let before = steps(cluster);
        cluster.run(1);
        steps(cluster) - before
    };
    (0..passes).map(pass).max().unwrap()
}

#[test]
fn a_crowd_that_leaves_in_slowed_time_makes_no_pass_long_and_has_every_input_stepped() {
    let mut cluster = crowd_with_dear_steps();
    slow_down(&mut cluster);
    let inputs = cluster.count(Count::Inputs);
    let waiting =
        |it: &Player| it.client.predicted().unwrap().0.since(it.client.confirmed().unwrap().0);
    let owed: u64 = cluster.players[1..].iter().map(waiting).sum();
    assert!(owed > 50 * CROWD as u64, "only {owed} inputs wait");
    cluster.players[1..].iter_mut().for_each(|it| it.client.leave());
    cluster.players[0].withholds_inputs = true;
    let most = run_counting(&mut cluster, 300);
    assert!(most <= MOST_OWED + 8 * 2, "{most} steps in one pass");
    assert!(cluster.count(Count::Inputs) - inputs >= owed - 8 * CROWD as u64);
    press_others(&mut cluster, SERVERS, 10, false);
    run_s(&mut cluster, 2);
    assert_eq!(crate::overload::load(&cluster, cluster.leader()).sessions, 1);
    assert_sound(&cluster);
}

#[test]
fn backlogs_that_come_together_make_no_pass_long_and_lose_no_input() {
    let mut cluster = crowd_with_dear_steps();
    cluster.players[1..].iter_mut().for_each(|it| it.frame = Duration::from_millis(400));
    let (first, most) = (cluster.confirmed(0).unwrap(), run_counting(&mut cluster, 400));
    assert!(most <= MOST_OWED + 8 * CROWD as u64, "{most} steps in one pass");
    assert!(cluster.confirmed(0).unwrap().since(first) >= 398);
    assert_eq!(take_dropped(&mut cluster), []);
    assert_sound(&cluster);
}

#[test]
fn the_fillers_of_a_crowd_that_falls_silent_make_no_pass_long_and_forgive_no_time() {
    let mut cluster = crowd_with_dear_steps();
    cluster.players.iter_mut().for_each(|it| it.withholds_inputs = true);
    let (first, most) = (cluster.confirmed(0).unwrap(), run_counting(&mut cluster, 400));
    assert!(most <= MOST_OWED + CROWD as u64, "{most} steps in one pass");
    assert!(cluster.confirmed(0).unwrap().since(first) >= 340);
    assert_sound(&cluster);
}

#[test]
fn a_gift_to_offline_players_holds_a_bounded_number_in_a_workers_memory() {
    const SHARDS: u16 = 60;
    let record = map::Cluster { shards: SHARDS, ..record() };
    let sessions = (100..).map(SessionId).filter(|it| record.shard_of(*it).0 == 0);
    let mut cluster = Cluster::<SERVERS>::found(record.clone(), 1, Settings::default());
    run_s(&mut cluster, 5);
    for (nth, session) in sessions.take(2_000).enumerate() {
        cluster.ask(Request::Command { session, key: 1, bytes: [0; _] });
        cluster.run((nth % 1_000 == 999).into());
    }
    cluster.run(10);
    let count = |is: fn(&&Response) -> bool| cluster.responses.iter().filter(is).count();
    let taken = count(|it| matches!(it, Response::Commanded(..)));
    assert_eq!(taken + count(|it| **it == Response::Failed(Failure::Busy)), 2_000);
    let shards = crate::overload::load(&cluster, cluster.leader()).shards;
    assert!(
        taken > 0 && taken * usize::from(shards) <= 8_192 + usize::from(shards),
        "{taken} in each of {shards}"
    );
}
