//! One clock that is wrong or steps, at the moments when it is hardest to outvote.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_client::{Ending, Refusal, Status};
use surefoot_game::{Era, SessionId};
use surefoot_node::admin::{Act, Failure, Request, Response};

use super::{alone, log_in_dated, set_wall_clocks};
use crate::cluster::{Cluster, SERVERS, ports};
use crate::damage::answer;

const MINUTE_MS: u64 = 60_000;
const DAY_MS: u64 = 86_400_000;
const BARRED: Status = Status::Refused(Refusal::Superseded);

fn kick(cluster: &mut Cluster) {
    let kick = Request::Kick { session: SessionId(0), asked_unix_ms: cluster.unix_ms() };
    assert_eq!(answer(cluster, kick), Response::Done);
}

/// No time passes, so the others have yet to have their say.
fn step_clock(cluster: &mut Cluster, server: usize, by_ms: i64) {
    let unix_ms = cluster.unix_ms().saturating_add_signed(by_ms);
    cluster.servers[server].worker.as_mut().unwrap().set_wall_clock(cluster.now, unix_ms);
}

#[test]
fn a_clock_that_steps_back_admits_no_kicked_or_expired_token_even_for_a_moment() {
    // Servers compare their clocks once in ten passes.
    for (phase, is_kicked) in (0..10).flat_map(|phase| [(phase, true), (phase, false)]) {
        let mut cluster = alone();
        let (issued, leader) = (cluster.unix_ms(), cluster.leader());
        if is_kicked {
            kick(&mut cluster);
        }
        (0..if is_kicked { 2 } else { 31 }).for_each(|_| cluster.run(200));
        cluster.run(phase);
        let back_to_issue = issued as i64 - cluster.unix_ms() as i64;
        step_clock(&mut cluster, leader, back_to_issue - 2_000);
        let refused = if is_kicked { BARRED } else { Status::Refused(Refusal::Expired) };
        assert_eq!(log_in_dated(&mut cluster, issued - 2_000), refused);
    }
}

#[test]
fn a_kick_holds_that_was_made_while_one_clock_of_two_was_ahead() {
    for wrong in 0..2 {
        let mut cluster = alone();
        let (issued, leader) = (cluster.unix_ms(), cluster.leader());
        let absent = (leader + 2) % SERVERS;
        set_wall_clocks(&mut cluster, [(leader + wrong) % SERVERS], issued + MINUTE_MS / 2);
        cluster.stop(absent);
        cluster.run(250);
        kick(&mut cluster);
        cluster.start(absent);
        cluster.run(250);
        assert_eq!(log_in_dated(&mut cluster, issued), BARRED);
        let today = cluster.unix_ms();
        assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
    }
}

#[test]
fn a_bar_that_most_clocks_set_too_far_ahead_stands_until_the_next_kick() {
    let mut cluster = alone();
    let issued = cluster.unix_ms();
    set_wall_clocks(&mut cluster, 0..SERVERS, issued + DAY_MS);
    cluster.run(100);
    kick(&mut cluster);
    let today = cluster.unix_ms();
    set_wall_clocks(&mut cluster, 0..SERVERS, today);
    // By now the player is only in the store.
    (0..5).for_each(|_| cluster.run(200));
    assert_eq!(log_in_dated(&mut cluster, issued), BARRED);
    kick(&mut cluster);
    assert_eq!(log_in_dated(&mut cluster, issued), BARRED);
    cluster.run(100);
    let today = cluster.unix_ms();
    assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
}

#[test]
fn after_all_clocks_fall_a_new_kick_ends_the_connection_and_frees_no_token() {
    for fall_ms in [2_900, 12_000] {
        let mut cluster = alone();
        let issued = cluster.unix_ms();
        kick(&mut cluster);
        cluster.run(200);
        let today = cluster.unix_ms();
        assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
        let fallen = cluster.unix_ms() - fall_ms;
        set_wall_clocks(&mut cluster, 0..SERVERS, fallen);
        let again =
            Request::Kick { session: SessionId(0), asked_unix_ms: cluster.unix_ms() - fall_ms };
        assert_eq!(answer(&mut cluster, again), Response::Done);
        (0..5).for_each(|_| cluster.run(200));
        assert_eq!(cluster.players[0].client.status(cluster.now), Status::Ended(Ending::Kicked));
        let Response::Players(read) = answer(&mut cluster, Request::Read { session: SessionId(0) })
        else {
            panic!("it cannot be read")
        };
        assert!(read[0].barred_before_unix_ms > issued);
    }
}

#[test]
fn a_kick_while_all_clocks_are_a_day_behind_frees_no_token_once_they_are_right() {
    let mut cluster = alone();
    cluster.run(200);
    let issued = cluster.unix_ms();
    kick(&mut cluster);
    cluster.run(200);
    set_wall_clocks(&mut cluster, 0..SERVERS, issued - DAY_MS);
    cluster.run(100);
    let again = Request::Kick { session: SessionId(0), asked_unix_ms: issued - DAY_MS };
    assert_eq!(answer(&mut cluster, again), Response::Done);
    let today = cluster.unix_ms();
    set_wall_clocks(&mut cluster, 0..SERVERS, today);
    // By now the player is only in the store.
    (0..5).for_each(|_| cluster.run(200));
    assert_eq!(log_in_dated(&mut cluster, issued), BARRED);
    let today = cluster.unix_ms();
    assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
}

#[test]
fn a_late_copy_of_a_kick_spares_a_player_who_has_come_back() {
    let mut cluster = alone();
    let late = Request::Kick { session: SessionId(0), asked_unix_ms: cluster.unix_ms() };
    cluster.run(10);
    kick(&mut cluster);
    cluster.run(200);
    let today = cluster.unix_ms();
    assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
    assert_eq!(answer(&mut cluster, late), Response::Failed(Failure::Overtaken));
    cluster.run(10);
    assert_eq!(cluster.players[0].client.status(cluster.now), Status::Playing);
    kick(&mut cluster);
    assert_eq!(log_in_dated(&mut cluster, today), BARRED);
}

#[test]
fn a_kick_from_a_server_whose_date_trails_is_not_confirmed_until_a_repeat_has_acted() {
    let mut cluster = alone();
    kick(&mut cluster);
    cluster.run(200);
    let today = cluster.unix_ms();
    assert_eq!(log_in_dated(&mut cluster, today), Status::Playing);
    let dated = |asked_unix_ms| Request::Once {
        session: SessionId(0),
        key: 1,
        act: Act::Kick { asked_unix_ms },
    };
    assert_eq!(answer(&mut cluster, dated(today - 3_600)), Response::Failed(Failure::Overtaken));
    let repeat = dated(cluster.unix_ms());
    assert_eq!(answer(&mut cluster, repeat), Response::Done);
    assert_eq!(log_in_dated(&mut cluster, today), BARRED);
}

#[test]
fn a_kick_waits_for_a_leader_whose_date_trails_that_of_its_server() {
    let mut cluster = alone();
    let issued = cluster.unix_ms() + MINUTE_MS;
    let kick = || Request::Kick { session: SessionId(0), asked_unix_ms: issued };
    assert_eq!(answer(&mut cluster, kick()), Response::Failed(Failure::Busy));
    (0..SERVERS).for_each(|server| step_clock(&mut cluster, server, MINUTE_MS as i64));
    cluster.run(100);
    assert_eq!(answer(&mut cluster, kick()), Response::Done);
    assert_eq!(log_in_dated(&mut cluster, issued), BARRED);
}

fn spread_of_dates_ms<const N: usize>(cluster: &Cluster<N>) -> u64 {
    let workers = cluster.servers.iter().flat_map(|it| &it.worker);
    let dates = Vec::from_iter(workers.map(|it| it.unix_ms(cluster.now).unwrap()));
    dates.iter().max().unwrap() - dates.iter().min().unwrap()
}

#[test]
fn four_servers_have_one_date_after_a_cut_though_two_clocks_are_a_little_fast() {
    let mut cluster = Cluster::<4>::new(Default::default());
    cluster.players.clear();
    set_clocks(&mut cluster, [0, 0, 500, 500]);
    cluster.run(200);
    for _ in 0..300 {
        cluster.to_peers.retain(|it| it.from != ports(0).players && it.to != ports(0).peers);
        cluster.run(1);
    }
    assert!(spread_of_dates_ms(&cluster) > 400, "the others' median has not moved");
    cluster.run(200);
    assert!(spread_of_dates_ms(&cluster) < 30);
}

#[test]
fn two_servers_of_five_take_the_others_date_after_a_cut_in_which_that_rose() {
    let mut cluster = Cluster::<5>::new(Default::default());
    cluster.players.clear();
    set_clocks(&mut cluster, [0, 0, 0, 500, 500]);
    cluster.run(200);
    let is_aside = |at: SocketAddr| (0..2).any(|server| at.ip() == ports(server).peers.ip());
    for _ in 0..300 {
        cluster.to_peers.retain(|it| is_aside(it.from) == is_aside(it.to));
        cluster.run(1);
    }
    assert!(spread_of_dates_ms(&cluster) > 400, "the others' median has not moved");
    for _ in 0..40 {
        cluster.run(200);
        assert!(spread_of_dates_ms(&cluster) <= 60);
    }
    assert_no_date_is_wrong(&cluster);
}

#[test]
fn no_date_creeps_up_between_two_middle_clocks() {
    let mut cluster = Cluster::<4>::new(Default::default());
    cluster.players.clear();
    set_clocks(&mut cluster, [0, 0, 500, 500]);
    (0..30).for_each(|_| cluster.run(200));
    assert_no_date_is_wrong(&cluster);
}

#[test]
fn a_server_that_starts_while_the_date_follows_a_fall_has_the_others_date() {
    let mut cluster = alone();
    cluster.players.clear();
    cluster.stop(0);
    (1..SERVERS).for_each(|server| step_clock(&mut cluster, server, -900));
    cluster.run(200);
    cluster.start(0);
    step_clock(&mut cluster, 0, -900);
    for _ in 0..60 {
        cluster.run(200);
        assert!(spread_of_dates_ms(&cluster) < 30);
    }
    let date = cluster.servers[0].worker.as_ref().unwrap().unix_ms(cluster.now).unwrap();
    assert!((date + 900).abs_diff(cluster.unix_ms()) < 30, "it has not followed the fall");
}

#[test]
fn links_that_stay_slow_move_no_date_and_leave_no_server_without_one() {
    let (mut cluster, mut on_the_way) = (alone(), VecDeque::new());
    cluster.players.clear();
    for pass in 0..1_500 {
        if pass == 500 {
            cluster.start(0);
        }
        on_the_way.push_back(std::mem::take(&mut cluster.to_peers));
        // The delay grows to 1.5 s.
        if on_the_way.len() > (pass / 2).min(150) {
            cluster.to_peers = on_the_way.pop_front().unwrap();
        }
        cluster.run(1);
        for (server, it) in cluster.servers.iter().enumerate() {
            match it.worker.as_ref().unwrap().unix_ms(cluster.now) {
                Some(date) => assert_eq!(date, cluster.unix_ms()),
                None => assert!(server == 0 && (500..1_000).contains(&pass), "it has no date"),
            }
        }
    }
}

#[test]
fn the_wrong_clock_of_the_last_server_to_start_names_no_era_or_epoch() {
    for wrong in 0..SERVERS {
        let mut cluster = alone();
        cluster.players.clear();
        (0..SERVERS).for_each(|server| cluster.stop(server));
        cluster.to_peers.clear();
        // The coordinator takes no claim until every server has answered its roll call.
        cluster.coordinator_is_down = true;
        (0..SERVERS).filter(|it| *it != wrong).for_each(|server| cluster.start(server));
        cluster.run(100);
        cluster.start(wrong);
        step_clock(&mut cluster, wrong, DAY_MS as i64);
        cluster.coordinator_is_down = false;
        cluster.proposes_in_vain = std::array::from_fn(|server| server != wrong);
        cluster.run_spaced(250, Duration::from_millis(1));
        cluster.run_until(|it| it.placement.1.era > Era(0));
        let placement = &cluster.placement.1;
        for named in [placement.era, Era(placement.active.as_ref().unwrap().epoch.0)] {
            assert!(named.began_before(cluster.unix_ms() + MINUTE_MS), "{placement:?}");
        }
    }
}

#[test]
fn two_servers_that_start_alone_and_disagree_begin_no_era_until_a_third_decides() {
    let mut cluster = alone();
    cluster.players.clear();
    (0..SERVERS).for_each(|server| cluster.stop(server));
    (0..2).for_each(|server| cluster.start(server));
    step_clock(&mut cluster, 1, DAY_MS as i64);
    (0..3).for_each(|_| cluster.run(200));
    assert_eq!(cluster.placement.1.era, Era(0));
    assert!(cluster.servers[0].worker.as_ref().unwrap().status().servers[1].loads[0].lacks_date);
    cluster.start(2);
    cluster.run_until(|it| it.placement.1.era > Era(0));
    assert!(cluster.placement.1.era.began_before(cluster.unix_ms() + MINUTE_MS));
}

const TIE: [u64; 4] = [DAY_MS, 0, DAY_MS, 0];

fn set_clocks<const N: usize>(cluster: &mut Cluster<N>, errors: [u64; N]) {
    let (now, date) = (cluster.now, cluster.unix_ms());
    let workers = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    workers.zip(errors).for_each(|(it, error)| it.set_wall_clock(now, date + error));
}

/// Four servers, two of whose clocks have gone a day ahead.
fn at_a_tie() -> Cluster<4> {
    let mut cluster = Cluster::<4>::new(Default::default());
    cluster.players.clear();
    set_clocks(&mut cluster, TIE);
    cluster.run(200);
    cluster
}

/// Stops all of those, and starts them with these `errors`.
fn start_at_a_tie(errors: [u64; 4]) -> Cluster<4> {
    let mut cluster = at_a_tie();
    let workers = cluster.servers.iter().flat_map(|it| &it.worker);
    let saved = Vec::from_iter(workers.map(|it| it.clock_error_ms().unwrap()));
    (0..4).for_each(|server| cluster.stop(server));
    (0..4).for_each(|server| cluster.start(server));
    set_clocks(&mut cluster, errors);
    let workers = cluster.servers.iter_mut().flat_map(|it| &mut it.worker);
    workers.zip(saved).for_each(|(it, error_ms)| it.recall_clock_error(error_ms));
    cluster
}

fn restart_at_a_tie(errors: [u64; 4]) -> Cluster<4> {
    let mut cluster = start_at_a_tie(errors);
    (0..3).for_each(|_| cluster.run(200));
    cluster
}

fn assert_no_date_is_wrong<const N: usize>(cluster: &Cluster<N>) {
    let workers = cluster.servers.iter().flat_map(|it| &it.worker);
    for date in workers.filter_map(|it| it.unix_ms(cluster.now)) {
        assert!(date.abs_diff(cluster.unix_ms()) < 100, "{date} at {}", cluster.unix_ms());
    }
}

/// Runs for 4 s, in the first `late_ms` of which server 0 hears nothing from the `unheard`.
fn hear_late(cluster: &mut Cluster<4>, unheard: &[usize], late_ms: u32) {
    let links = Vec::from_iter(unheard.iter().map(|it| (ports(*it).players, ports(0).peers)));
    for ms in 0..4_000 {
        cluster.to_peers.retain(|it| ms >= late_ms || !links.contains(&(it.from, it.to)));
        cluster.run_spaced(1, Duration::from_millis(1));
        assert_no_date_is_wrong(cluster);
    }
    let mut workers = cluster.servers.iter().flat_map(|it| &it.worker);
    assert!(workers.all(|it| it.unix_ms(cluster.now).is_some()));
}

const LATE_MS: [u32; 6] = [5, 20, 90, 150, 400, 2_000];

#[test]
fn a_server_that_starts_in_a_tie_keeps_the_date_though_it_hears_the_right_clocks_late() {
    for (late_ms, phase) in LATE_MS.into_iter().flat_map(|it| (0..10).map(move |nth| (it, nth))) {
        let mut cluster = at_a_tie();
        cluster.stop(0);
        cluster.run(phase);
        cluster.start(0);
        set_clocks(&mut cluster, TIE);
        hear_late(&mut cluster, &[1, 3], late_ms);
    }
}

#[test]
fn a_restart_of_all_in_a_tie_keeps_the_date_though_a_server_hears_the_right_clocks_late() {
    for late_ms in LATE_MS {
        let mut cluster = start_at_a_tie(TIE);
        hear_late(&mut cluster, &[1, 3], late_ms);
        assert!(cluster.placement.1.era > Era(0));
    }
}

#[test]
fn a_start_of_all_gives_no_date_by_a_slow_clock_while_the_last_answer_is_on_its_way() {
    let mut cluster = alone();
    cluster.players.clear();
    (0..SERVERS).for_each(|server| cluster.stop(server));
    (0..2).for_each(|server| cluster.start(server));
    step_clock(&mut cluster, 1, -900);
    for pass in 0..200 {
        if pass == 30 {
            cluster.start(2);
        }
        cluster.run(1);
        assert_no_date_is_wrong(&cluster);
    }
    assert!(cluster.placement.1.era > Era(0));
}

#[test]
fn a_restart_of_all_goes_on_at_the_right_date_if_a_tie_is_as_it_was_or_has_been_mended() {
    for errors in [TIE, [0, 0, DAY_MS, 0], [0; 4]] {
        let cluster = restart_at_a_tie(errors);
        assert!(cluster.placement.1.era > Era(0), "{errors:?}");
        for worker in cluster.servers.iter().flat_map(|it| &it.worker) {
            assert!(worker.unix_ms(cluster.now).unwrap().abs_diff(cluster.unix_ms()) < 100);
        }
    }
}

#[test]
fn a_tie_between_clocks_that_were_set_while_all_were_stopped_begins_no_era() {
    for errors in [[0, DAY_MS, 0, DAY_MS], [DAY_MS, DAY_MS, 0, 0], [2 * DAY_MS, 0, DAY_MS, 0]] {
        assert_eq!(restart_at_a_tie(errors).placement.1.era, Era(0), "{errors:?}");
    }
}

/// To the leader, it is the same if the others' clocks run slow.
#[test]
fn a_leader_whose_clock_runs_fast_gives_its_players_only_the_agreed_time() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (leader, before) = (cluster.leader(), cluster.confirmed(0).unwrap());
    for second in 1..=120 {
        (1..SERVERS)
            .for_each(|nth| step_clock(&mut cluster, (leader + nth) % SERVERS, -5 * second));
        cluster.run(100);
    }
    // The others have counted 11,940 ticks, and a client may use up some of its spare credit.
    let played = cluster.confirmed(0).unwrap().since(before);
    assert!((11_935..=11_955).contains(&played), "{played}");
}
