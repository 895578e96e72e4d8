//! Commands, cheats, strangers, storms and home networks.

use crate::harness::trial;

#[test]
fn a_teleport_corrects_each_client_without_a_snap_back() {
    let report = trial("", "duration_s = 5\nevent = [{ at_s = 2, action = 'command' }]");
    assert!(report.get("/corrections") >= 60.0);
    assert_eq!(report.get("/seconds/4/corrections"), 0.0, "every client has converged");
}

#[test]
fn commands_that_race_a_kill_are_applied_once() {
    let scenario = r#"
        duration_s = 8
        event = [{ at_s = [2.8, 3.4], action = "command" }]
        fault = [{ at_s = 3, action = "kill" }]"#;
    assert!(trial("", scenario).get("/corrections") >= 60.0);
}

#[test]
fn bursts_of_commands_and_those_for_cheats_are_told_by_reads_even_across_a_kill() {
    let scenario = r#"
        duration_s = 7
        population = [
            { name = "honest", share = 0.7 },
            { name = "cheats", share = 0.3, honest = false, behaviour = "bad_sequence" },
        ]
        event = [{ at_s = [2.8, 3.4], action = "command", count = 12 }]
        fault = [{ at_s = 3, action = "kill" }]"#;
    let report = trial("", scenario);
    assert_eq!(report.get("/commands_saved"), 12.0 * 60.0);
    assert_eq!(report.get("/states_undecided"), 0.0);
}

#[test]
fn cheaters_and_strangers_gain_nothing_even_across_a_kill() {
    let cheats = [
        "fast_clock",
        "hold_then_dump",
        "extreme_fields",
        "bad_sequence",
        "rollback",
        "two_clients",
        "equivocate",
        "flood",
    ];
    let cheats = cheats
        .map(|it| format!("{{ name = '{it}', share = 0.05, honest = false, behaviour = '{it}' }}"));
    let strangers = ["garbage", "impersonate", "half_open_joins"]
        .map(|it| format!("{{ behaviour = '{it}', packets_per_s_per_n = 4 }}"));
    let scenario = format!(
        "duration_s = 10\npopulation = [{{ name = 'honest', share = 0.6 }}, {}]\noutsider = [{}]
         fault = [{{ at_s = 5, action = 'kill' }}]",
        cheats.join(","),
        strangers.join(","),
    );
    let report = trial("", &scenario);
    report.assert_played_through(0);
    assert!(report.get("/strangers/datagrams_sent") > 0.0);
}

#[test]
fn a_storm_is_admitted_whatever_its_ids() {
    let storms = ["sequential", "strided", "random_64_bit", "same_owner"]
        .map(|ids| format!("{{ name = '{ids}', ids = '{ids}', share = 0.5, join_s = [2, 2.2] }}"));
    let populations = format!("[{{ name = 'playing', share = 0.5 }}, {}]", storms.join(","));
    let report = trial("", &format!("duration_s = 5\npopulation = {populations}"));
    assert_eq!(report.get("/sessions_joined"), 150.0);
    assert_eq!(report.get("/joins_refused"), 0.0);
}

#[test]
fn a_full_cluster_refuses_and_evicts_nobody() {
    let report = trial("--seats 10", "duration_s = 6\nfault = [{ at_s = 3, action = 'kill' }]");
    assert!(report.get("/joins_refused") > 0.0);
    assert!(report.get("/sessions_joined") < 60.0);
    report.assert_played_through(0);
}

#[test]
fn players_who_come_and_go_resume_where_they_were() {
    let scenario = r#"
        duration_s = 12
        fault = [{ at_s = 6, action = "kill" }]
        [[population]]
        stay_s = [1, 3]
        leave_silently_share = 0.3
        replacement_is_returning_share = 0.5"#;
    let report = trial("", scenario);
    report.assert_nothing_lost();
    assert!(report.get("/sessions_joined") > 60.0);
}

#[test]
fn home_networks_lose_almost_no_input() {
    let scenario = r#"
        duration_s = 10
        population = [{ network = "home", frame_hz = [30, 144], change_source_port_every_s = 4 }]
        [network.home]
        rtt_ms = 100
        jitter_mean_ms = 3
        loss = 0.05
        loss_burst_packets = 3
        duplicate = 0.01"#;
    let report = trial("", scenario);
    assert!(report.get("/inputs_applied") >= 0.999 * report.get("/inputs_scheduled"));
}

#[test]
fn a_client_recovers_from_an_outage_longer_than_its_buffer() {
    let scenario = r#"
        duration_s = 13
        event = [{ at_s = 2, action = "client_outage", fraction = 0.3, for_s = 7 }]"#;
    assert_eq!(trial("", scenario).get("/seconds/12/sessions"), 60.0);
}

/// Half of the players come back to whole states that list commands and fillers.
#[test]
fn players_behind_a_small_mtu_play_and_come_back_even_across_a_kill() {
    let scenario = r#"
        duration_s = 9
        event = [{ at_s = 2.5, action = "command", count = 6 }]
        fault = [{ at_s = 6, action = "kill" }]
        [[population]]
        share = 0.5
        [[population]]
        share = 0.5
        silent_windows_s = [2, 4]
        forget_everything_at_s = 3.5
        rejoin_after_s = 1"#;
    let report = trial("--mtu 1280 --saved disk", scenario);
    report.assert_nothing_lost();
    assert_eq!(report.get("/datagrams_too_large"), 0.0);
}
