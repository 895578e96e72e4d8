//! Servers that die, and servers that come back.

use crate::harness::trial;

const KILL: &str = r#"
duration_s = 7
fault = [{ at_s = 3, action = "kill" }]"#;

fn survives_a_kill(flags: &str) {
    let report = trial(flags, KILL);
    report.assert_played_through(0);
    assert!(report.fault(0, "disturbed") > 0.0, "the kill must have been felt");
    assert!(report.fault(0, "protected_after_ms") < 10_000.0);
    assert_eq!(report.get("/sessions_joined"), 60.0);
}

#[test]
fn a_kill_costs_only_a_pause() {
    survives_a_kill("--workers 2");
}

#[test]
fn a_kill_costs_only_a_pause_with_etcd() {
    survives_a_kill("--coordinator etcd");
}

#[test]
fn a_kill_costs_only_a_pause_when_saved_means_disk() {
    survives_a_kill("--saved disk");
}

#[test]
fn a_kill_costs_only_a_pause_with_whole_states() {
    survives_a_kill("--full-states");
}

#[test]
fn etcds_leader_can_die_with_a_server() {
    let scenario = r#"
        duration_s = 7
        fault = [{ at_s = 3, action = "kill", target = "coordinator" }]"#;
    trial("", scenario).assert_played_through(0);
}

#[test]
fn clients_that_forgot_everything_or_were_silent_find_every_saved_input() {
    let scenario = r#"
        duration_s = 8
        fault = [{ at_s = 3, action = "kill" }]
        population = [
            { name = "forgetful", share = 0.5, forget_everything_at_s = 3, rejoin_after_s = 1 },
            { name = "silent", share = 0.5, silent_windows_s = [2.7, 4] },
        ]"#;
    let report = trial("", scenario);
    report.assert_nothing_lost();
    assert!(report.fault(0, "victims") > 0.0);
    assert_eq!(report.get("/seconds/7/sessions"), 60.0);
}

#[test]
fn three_kills_each_of_the_last_ones_heir_lose_nothing() {
    let scenario = r#"
        duration_s = 26
        fault = [
            { id = "first", at_s = 2, action = "kill" },
            { id = "second", at_s = 12, action = "kill", target = "heir:first" },
            { id = "third", at_s = 22, action = "kill", target = "heir:second" },
        ]"#;
    let report = trial("--servers 6", scenario);
    (0..3).for_each(|kill| report.assert_played_through(kill));
}

/// The second kill shows that the server which came back can be leaned on.
fn comes_back_with(disk: &str) {
    let scenario = format!(
        r#"
        duration_s = 18
        fault = [
            {{ id = "down", at_s = 4, action = "kill" }},
            {{ at_s = 6, action = "restart", target = "same:down", disk = "{disk}" }},
            {{ at_s = 14, action = "kill", target = "peer:down" }},
        ]"#
    );
    let report = trial("", &scenario);
    report.assert_played_through(0);
    report.assert_played_through(2);
    assert_eq!(report.at_the_end("servers_up"), 3.0);
}

#[test]
fn a_server_comes_back_with_its_disk() {
    comes_back_with("kept");
}

#[test]
fn a_server_comes_back_with_an_empty_disk() {
    comes_back_with("empty");
}

#[test]
fn a_server_comes_back_with_an_old_disk() {
    comes_back_with("old");
}

#[test]
fn a_server_comes_back_with_a_damaged_disk() {
    comes_back_with("damaged");
}

#[test]
fn a_kill_of_a_peer_passes_over_one_that_has_no_players_any_more() {
    let scenario = r#"
        duration_s = 15
        fault = [
            { id = "down", at_s = 2, action = "kill" },
            { at_s = 4, for_s = 6, action = "starve", target = "peer:down" },
            { at_s = 10.5, action = "kill", target = "peer:down" },
        ]"#;
    trial("--servers 5", scenario).assert_played_through(2);
}

#[test]
fn a_server_that_restarts_before_it_is_missed_counts_as_new() {
    let scenario = r#"
        duration_s = 7
        fault = [{ at_s = 3, action = "restart", disk = "empty" }]"#;
    trial("", scenario).assert_played_through(0);
}

const TWO_AT_ONCE: &str = r#"
duration_s = 10
[[fault]]
id = "one"
at_s = 3
action = "kill"
[[fault]]
at_s = 3
action = "kill"
target = "peer:one"
"#;

#[test]
fn two_kills_at_once_may_stall_but_never_roll_back() {
    assert_eq!(trial("--servers 5", TWO_AT_ONCE).get("/progress_lost"), 0.0);
}

#[test]
fn clients_are_told_when_an_operator_accepts_a_loss() {
    let scenario = format!("{TWO_AT_ONCE}[[fault]]\nat_s = 6\naction = 'accept_loss'");
    let report = trial("--servers 5", &scenario);
    assert!(report.get("/progress_lost") > 0.0);
    assert_eq!(report.get("/sessions_stalled"), 0.0);
}

const ALL_KILLED: &str = r#"
duration_s = 10
fault = [{ at_s = 3, action = "kill", target = "all", for_s = 1 }]"#;

#[test]
fn killing_every_server_never_rolls_back() {
    assert_eq!(trial("--saved memory", ALL_KILLED).get("/progress_lost"), 0.0);
}

#[test]
fn killing_every_server_loses_nothing_when_saved_means_disk_and_an_operator_resumes() {
    let scenario = r#"
        duration_s = 14
        fault = [
            { at_s = 3, action = "kill", target = "all", for_s = 1 },
            { at_s = 7, action = "resume" },
        ]"#;
    let report = trial("--saved disk", scenario);
    report.assert_nothing_lost();
    assert_eq!(report.get("/seconds/6/inputs_applied"), 0.0, "it went on unasked");
}

#[test]
fn offline_players_survive_a_kill_and_none_is_taken_for_new() {
    let scenario = "duration_s = 6\nfault = [{ at_s = 2, action = 'kill' }]";
    let report = trial("--offline-players 5000", scenario);
    let logged_in = report.get("/offline_players/logged_in");
    assert!(logged_in > 4.0 && report.get("/reads_checked") > 0.0);
    assert_eq!(logged_in + report.get("/offline_players/read_back"), 5_000.0);
}
