//! The tally raises no false alarm, and has no blind spot: each test spoils one thing, and the
//! verdict that speaks of that thing must fail.

use std::cell::Cell;
use std::rc::Rc;

use surefoot_load::{Rigour, ServerSide, Tally};
use surefoot_wire::Kind;

use crate::rig::{Passing, Rig};

const STEADY: &str = "duration_s = 6\nmeasure_from_s = 2\n";
const KILL: &str = "duration_s = 9\nmeasure_from_s = 2\n[fault]\nat_s = 3\naction = 'kill'\n";
const HOME: &str = "[defaults]\nnetwork = 'home'\n[network.home]\nrtt_ms = 100\n\
    jitter_mean_ms = 8\nloss = 0.05\nloss_burst_packets = 4\nduplicate = 0.02\n\
    duplicate_delay_ms = [1, 500]\n";
/// A State that travels in Parts is counted by its first.
const SECOND_PART: u8 = 16;

fn during(passing: &Passing, from_s: f64, until_s: f64) -> bool {
    (from_s..until_s).contains(&passing.at_s)
}

fn is_state(passing: &Passing) -> bool {
    passing.to_player && Kind::of(passing.bytes) == Ok(Kind::State)
}

#[test]
fn steady_play_passes_with_every_input_counted() {
    let seen = Rc::new(Cell::new((0, 0, 0)));
    let count = {
        let seen = seen.clone();
        move |passing: &Passing| {
            let is_input = passing.at_s <= 6.0 && Kind::of(passing.bytes) == Ok(Kind::Input);
            let (inputs, measured, states) = seen.get();
            seen.set((
                inputs + u64::from(is_input),
                measured + u64::from(is_input && passing.at_s > 2.0),
                states + u64::from(is_state(passing) && passing.bytes[0] != SECOND_PART),
            ));
            Some(0)
        }
    };
    let report = Rig::new(STEADY).meddling(count).play().passed();
    let (players, (input_packets, measured_packets, state_packets)) = (&report.players, seen.get());
    assert_eq!((players.sessions_offered, players.sessions_joined), (24, 24));
    assert_eq!(players.inputs_healthy, 24 * 400);
    assert_eq!(players.inputs_applied, players.inputs_scheduled);
    assert_eq!(players.states_checked, state_packets);
    assert_eq!(players.states_checked, input_packets + 2 * 24);
    assert_eq!(measured_packets, 24 * 400);
    // A client that begins a tick behind the server's clock makes that up with two inputs at once.
    assert!(input_packets + 24 >= players.inputs_applied);
    assert_eq!((players.on_time_share, players.corrections), (1.0, 0));
    assert!(
        report.seconds[2..].iter().all(|row| row.inputs_scheduled == 2_400 && row.sessions == 24)
    );
    assert!(report.warnings.is_empty());
}

#[test]
fn a_kill_disturbs_only_its_victims() {
    let report = Rig::new(KILL).play().passed();
    let fault = &report.faults[0];
    assert!(fault.victims > 0 && fault.victims == fault.disturbed);
    assert_eq!((fault.bystanders_disturbed, fault.inputs_dropped, fault.corrections), (0, 0, 0));
    assert!(fault.pause_max_ms > 200.0 && report.players.pause_max_ms_outside_faults < 50.0);
    assert_eq!(report.players.inputs_healthy, 24 * 700 - fault.victims * 300);
}

#[test]
fn the_limit_is_20_ms() {
    Rig::new(STEADY).meddling(|_| Some(8)).play().passed();
    let outcome = Rig::new(STEADY).meddling(|_| Some(10)).play();
    assert_eq!(outcome.broken(), ["T1"]);
    assert!(outcome.tally.report(&ServerSide::default(), Rigour::SafetyAndPause).passed);
}

#[test]
fn one_slow_server_does_not_hide_in_the_average() {
    let slow = |it: &Passing| Some(if it.server == 1 && during(it, 3.0, 3.1) { 30 } else { 0 });
    let outcome = Rig::new(STEADY).meddling(slow).play();
    assert!(outcome.report.players.on_time_share > 0.99);
    assert!(outcome.broken().contains(&"T1"));
}

#[test]
fn the_emulated_path_is_subtracted_and_nothing_else() {
    let scenario = format!("{STEADY}{HOME}");
    let report = Rig::new(&scenario).play().passed();
    assert!(report.players.latency_ms.p99 < 4.0);
    assert!(report.players.inputs_applied * 1_000 >= report.players.inputs_scheduled * 999);
    let slow = Rig::new(&scenario).meddling(|_| Some(11)).play();
    assert!(slow.report.players.on_time_share < 0.01);
}

/// The inputs that are put down to a throttle, for players on this link.
fn dropped_in_throttle(network: &str, meddle: fn(&Passing) -> Option<u64>) -> u64 {
    let scenario = format!(
        "duration_s = 13\n[defaults]\nnetwork = 'poor'\n[network.poor]\n{network}\n\
        [fault]\nat_s = 2\nfor_s = 6\naction = 'throttle'\nresource = 'cpu'\nshare = 0.9\n"
    );
    Rig::new(&scenario).meddling(meddle).play().report.faults[0].inputs_dropped
}

#[test]
fn long_bursts_on_a_players_link_cost_no_input_that_got_through_in_time() {
    let network = "rtt_ms = 300\nloss = 0.1\nloss_burst_packets = [36, 38]";
    assert_eq!(dropped_in_throttle(network, |_| Some(0)), 0);
}

#[test]
fn bursts_do_not_hide_a_throttles_losses() {
    let loses = |it: &Passing| (it.to_player || !during(it, 4.0, 4.6)).then_some(0);
    for rtt_ms in [20, 300] {
        let network = format!("rtt_ms = {rtt_ms}\nloss = 0.15\nloss_burst_packets = [3, 4]");
        let idle = dropped_in_throttle(&network, |_| Some(0));
        assert!(dropped_in_throttle(&network, loses) > idle, "{rtt_ms} ms");
    }
}

#[test]
#[should_panic(expected = "stopped-time-called-dropped")]
fn inputs_that_are_made_and_lost_in_a_deep_shortage_fail_the_run() {
    let scenario = "duration_s = 20\n\
        [fault]\nat_s = 2\nfor_s = 6\naction = 'throttle'\nresource = 'cpu'\nshare = 0.2\n";
    let loses = |it: &Passing| (it.to_player || !during(it, 3.0, 7.0)).then_some(0);
    let outcome = Rig::new(scenario).meddling(loses).play();
    assert!(outcome.report.faults[0].inputs_dropped > 0);
    assert!(outcome.broken().contains(&"T8"), "stopped-time-called-dropped");
}

#[test]
fn a_late_generator_counts_against_the_run() {
    let outcome = Rig::new(STEADY).with(|rig| rig.generator_freezes_s = (3.0, 3.2)).play();
    assert!(outcome.broken().contains(&"T1"));
    assert_eq!(outcome.report.players.inputs_healthy, 24 * 400);
    assert!((outcome.report.generator_late_share - 0.05).abs() < 0.002);
    assert!(outcome.report.warnings[0].contains("generator"));
}

#[test]
fn a_late_generator_sends_its_overdue_inputs_together_and_loses_none() {
    let [punctual, late] = [(0.0, 0.0), (3.0, 3.3)]
        .map(|freeze| Rig::new(STEADY).with(|rig| rig.generator_freezes_s = freeze).play().report);
    assert_eq!(late.players.inputs_applied, punctual.players.inputs_applied);
    assert!(late.datagrams_sent + 24 * 20 < punctual.datagrams_sent);
}

#[test]
fn missing_replies_break_t2() {
    let mut count = 0u32;
    let lose_some = move |it: &Passing| {
        count += u32::from(is_state(it));
        (!is_state(it) || !count.is_multiple_of(13)).then_some(0)
    };
    assert_eq!(Rig::new(STEADY).meddling(lose_some).play().broken(), ["T2"]);
}

#[test]
fn one_silent_session_breaks_t2() {
    let deaf = |it: &Passing| (it.device_address.user != 5 || !during(it, 3.0, 3.26)).then_some(0);
    let outcome = Rig::new(STEADY).with(|rig| rig.sessions = 200).meddling(deaf).play();
    assert_eq!(outcome.broken(), ["T2"]);
}

#[test]
fn inputs_that_could_not_be_made_are_not_forgotten() {
    let cut = |it: &Passing| (it.device_address.user != 5 || !during(it, 2.5, 5.5)).then_some(0);
    let players = Rig::new(STEADY).meddling(cut).play().report.players;
    let beyond_the_buffer = 300 - surefoot_client::MAX_UNCONFIRMED as u64;
    assert!(players.inputs_unmade >= beyond_the_buffer && players.inputs_healthy >= 24 * 400);
    assert!(players.inputs_scheduled - players.inputs_applied > players.inputs_unmade);
    assert_eq!(players.latency_ms.max, 1e6);
}

#[test]
fn one_long_pause_breaks_t3_at_any_rigour_that_times() {
    let cut = |it: &Passing| (it.device_address.user != 5 || !during(it, 3.0, 5.1)).then_some(0);
    let outcome = Rig::new(KILL).meddling(cut).play();
    let lenient = |rigour| outcome.tally.report(&ServerSide::default(), rigour);
    assert!(lenient(Rigour::SafetyAndPause).failures[0].starts_with("T3"));
    assert!(lenient(Rigour::Safety).passed);
}

#[test]
fn slow_bystanders_break_t4() {
    let slow = |it: &Passing| Some(if during(it, 3.0, 3.045) { 30 } else { 0 });
    assert!(Rig::new(KILL).meddling(slow).play().broken().contains(&"T4"));
}

#[test]
fn slow_reprotection_breaks_t3() {
    let servers = ServerSide { protected_after_ms: vec![Some(10_000.0)], ..ServerSide::default() };
    let report = Rig::new(KILL).play().tally.report(&servers, Rigour::Full);
    assert!(report.failures.len() == 1 && report.failures[0].contains("protected"));
}

#[test]
fn an_ignored_join_breaks_t5() {
    let outcome = Rig::new(STEADY).meddling(|it| (it.device_address.user != 5).then_some(0)).play();
    assert_eq!(outcome.broken(), ["T5"]);
    assert_eq!(outcome.report.players.sessions_joined, 23);
}

#[test]
fn a_lossy_link_does_not_hide_a_slow_join() {
    let slow = |it: &Passing| (it.device_address.user != 5 || it.at_s > 4.0).then_some(0);
    assert_eq!(Rig::new(&format!("{STEADY}{HOME}")).meddling(slow).play().broken(), ["T5"]);
}

#[test]
fn a_full_cluster_may_refuse_and_the_refused_are_counted() {
    let scenario = format!("{STEADY}[join_retry]\nevery_ms = 20\n");
    let small = |rig: &mut Rig| (rig.sessions, rig.max_sessions_per_worker) = (120, 15);
    let report = Rig::new(&scenario).with(small).play().passed();
    let absent = 120 - report.players.sessions_joined;
    assert!(absent >= 40 && report.players.joins_refused >= absent);
    assert!(report.datagrams_sent > report.players.inputs_scheduled + absent * 5 * 50);
}

#[test]
fn a_session_that_cannot_be_read_back_fails_the_run_and_is_not_called_lost() {
    let cut = |it: &Passing| (it.device_address.user != 5 || it.at_s < 6.1).then_some(0);
    let outcome = Rig::new(STEADY).meddling(cut).play();
    let players = &outcome.report.players;
    assert_eq!((players.sessions_unanswered, players.sessions_lost), (1, 0));
    assert_eq!(outcome.broken(), ["read-back"]);
    let [shard] = Vec::from_iter(outcome.report.slow_read_backs.values())[..] else { panic!() };
    assert_eq!((shard.unanswered, shard.answered), (1, 0));
    assert!(shard.example.ends_with("and heard nothing"), "{shard}");
}

#[test]
fn beyond_a_single_crash_sessions_may_stall() {
    let kills = "[[fault]]\nat_s = 3\naction = 'kill'\n".repeat(3);
    let report = Rig::new(&format!("{STEADY}{kills}")).play().passed();
    assert!(report.players.sessions_stalled > 0 && report.faults[0].may_stall);
    let promised_more = Rig::new(&format!("{STEADY}{kills}expect = 'resume'")).play();
    assert_eq!(promised_more.broken(), ["read-back"]);
}

#[test]
fn parts_add_up_to_the_whole_even_through_json() {
    let whole = Rig::new(STEADY).play().report;
    let parts = Rig::new(STEADY).with(|rig| rig.parts = 3).play();
    let sent: Tally = serde_json::from_str(&serde_json::to_string(&parts.tally).unwrap()).unwrap();
    let report = sent.report(&ServerSide::default(), Rigour::Full);
    assert_eq!(serde_json::to_value(&report).unwrap(), serde_json::to_value(parts.report).unwrap());
    assert_eq!(report.players.inputs_healthy, whole.players.inputs_healthy);
    assert_eq!(report.busiest_over_mean_sessions, whole.busiest_over_mean_sessions);
}

#[test]
fn one_seed_gives_one_run() {
    let run = || Rig::new(&format!("{KILL}{HOME}")).with(|rig| rig.records = true).play().record;
    assert!(run() == run());
}
