//! Machines that stall, are slow or have a poor link. Each fault must show in the trace as what it is.
//!
//! The faults are far larger than a busy machine's own noise.

use crate::harness::{Report, trial};

const JITTER: &str = "action = 'jitter'\ndelay_ms = [70, 90]\nevery_s = [0.2, 0.4]";

fn play(target: &str, keys: &str) -> Report {
    play_with("", target, keys)
}

fn play_with(flags: &str, target: &str, keys: &str) -> Report {
    let scenario = format!("duration_s = 11\n[[fault]]\nat_s = 2\ntarget = '{target}'\n{keys}");
    // The sample needs more players than servers on shared cores would admit.
    let flags = format!("--sessions 600 --admit everyone --servers 3 --bundled --lean 0.9 {flags}");
    let report = trial(&flags, &scenario);
    report.assert_nothing_lost();
    assert_eq!(report.get("/sample/inconsistent"), 0.0);
    report
}

#[test]
fn stalls_make_inputs_late_and_the_trace_blames_the_machine() {
    let report = play("all", "action = 'stalls'\nstall_ms = [70, 90]\nevery_s = [0.2, 0.4]");
    report.assert_played_through(0);
    assert!(report.get("/on_time_share") < 0.9);
    assert!(report.get("/late_causes/stalled") > 0.3);
    assert!(report.get("/stages_ms/socket_queue/p99") > 40.0);
    assert!(report.get("/servers/0/time_shares/waiting_for_core") > 0.15);
}

#[test]
fn a_slow_server_spends_its_time_waiting_for_a_core() {
    let report = play("all", "action = 'slow'\nshare = 0.2");
    assert!(report.fault(0, "victims") > 0.0 && report.fault(0, "pause_max_ms") <= 2_000.0);
    assert_eq!(report.fault(0, "corrections"), 0.0);
    // Servers that are this short may slow their players' time, and only that may cost an input.
    let parked = (report.get("/parked_share") * report.get("/inputs_scheduled")).round();
    assert!(report.fault(0, "inputs_dropped") <= parked);
    assert!(report.get("/servers/0/time_shares/waiting_for_core") > 0.25);
}

/// Only one server has it. Otherwise its followers' links would rightly take much of the blame.
#[test]
fn jitter_makes_inputs_late_and_the_trace_blames_the_network() {
    let report = play_with("--set node.balances_players=false", "busiest", JITTER);
    report.assert_played_through(0);
    assert!(report.get("/worst_server_on_time_share") < 0.9);
    assert!(report.get("/late_causes/network") > 0.3);
    assert!(report.get("/stages_ms/network/p99") > 40.0);
}

#[test]
fn a_server_with_a_jittery_link_loses_its_players() {
    let report = play("busiest", JITTER);
    report.assert_played_through(0);
    assert!(report.get("/moves/ejection") > 0.0);
}
