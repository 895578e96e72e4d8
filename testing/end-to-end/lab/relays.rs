//! Players behind relays, while servers and relays fail.

use crate::harness::{Bench, run, trial};

fn survives_a_servers_kill(flags: &str) {
    let report = trial(flags, "duration_s = 7\nfault = [{ at_s = 3, action = \"kill\" }]");
    report.assert_played_through(0);
    assert!(report.fault(0, "disturbed") > 0.0, "the kill must have been felt");
    assert_eq!(report.get("/sessions_joined"), 60.0);
}

#[test]
fn relayed_players_play_through_a_servers_kill() {
    survives_a_servers_kill("--relays 2");
}

#[test]
fn bundled_players_play_through_a_servers_kill() {
    survives_a_servers_kill("--bundled --bundle-bytes 60000");
}

#[test]
fn whole_states_get_through_a_relay() {
    survives_a_servers_kill("--relays 1 --full-states");
}

fn survives_in_a_relay(flags: &str, fault: &str) {
    let scenario = format!("duration_s = 7\nfault = [{{ at_s = 3, target = \"relay\", {fault} }}]");
    let report = trial(flags, &scenario);
    report.assert_played_through(0);
    report.assert_nothing_lost();
}

#[test]
fn players_move_when_their_relay_is_killed() {
    survives_in_a_relay("--relays 2", r#"action = "kill""#);
}

#[test]
fn a_frozen_relay_that_wakes_does_no_harm() {
    survives_in_a_relay("--relays 2", r#"action = "pause", for_s = 1"#);
}

#[test]
fn players_play_through_the_restart_of_their_only_relay() {
    survives_in_a_relay("--relays 1", r#"action = "restart""#);
}

#[test]
fn a_fault_in_a_relay_needs_a_real_one() {
    let scenario = "fault = [{ at_s = 3, target = 'relay', action = 'kill' }]";
    assert!(run(&mut Bench::new().trial_command("--bundled", scenario), 2).contains("--relays"));
}
