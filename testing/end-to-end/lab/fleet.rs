//! `fleet`, with a network namespace for each machine.

use std::process::Command;

use serde_json::Value;

use crate::harness::{Bench, run};

const REHEARSE: &str = include_str!("../../../plans/rehearse.sh");

const PLAN: &str = r#"
scenario = "scenario.toml"
rigour = "safety_and_pause"
sessions = 60
servers = 4
shards = 32
etcd_members = 1
etcd_on = "generators"
generator_threads = 1
"#;

/// The report of a plan on six machines, each in a network namespace. The one that is `doomed` is
/// destroyed 3 s into play.
fn fleet(bench: &Bench, runs: &str, doomed: Option<&str>, code: i32) -> Value {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount"]).current_dir(bench.path(""));
        command
    };
    assert!(unshare().arg("true").status().unwrap().success(), "namespaces are refused here");
    std::fs::write(bench.path("plan.toml"), format!("{PLAN}{runs}")).unwrap();
    let mut rehearsal = unshare();
    rehearsal.args([
        "sh",
        "-c",
        REHEARSE,
        "rehearse",
        env!("CARGO_BIN_EXE_surefoot-lab"),
        "6",
        "plan.toml",
    ]);
    run(rehearsal.envs(doomed.map(|it| ("DOOMED", it))).env("DOOMED_AT_S", "3"), code);
    serde_json::from_slice(&std::fs::read(bench.path("out0/report.json")).unwrap()).unwrap()
}

#[track_caller]
fn assert_played_through(fault: &Value) {
    assert!(fault["victims"].as_u64() > Some(0));
    assert!(fault["pause_max_ms"].as_f64().unwrap() <= 2_000.0);
    assert_eq!(fault["inputs_dropped"], 0);
}

#[test]
fn a_plan_plays_its_runs_in_turn_with_their_faults_and_floors() {
    let bench = Bench::new();
    bench.write_scenario("duration_s = 6\nfault = [{ at_s = 2, action = 'kill' }]");
    let runs =
        "[[run]]\nname = 'bundled'\n[[run]]\nname = 'relayed'\npath = 'relayed'\nfloor = false";
    let report = fleet(&bench, runs, None, 0);
    for (run, path) in [(&report["runs"][0], "bundled"), (&report["runs"][1], "relayed")] {
        assert_eq!((&run["path"], &run["sessions_joined"]), (&path.into(), &60.into()));
        assert_played_through(&run["faults"][0]);
        assert!(run["moves"].as_object().unwrap().values().any(|count| count.as_u64() > Some(0)));
        assert!(run["fleet"]["machines"][5]["busy_cores"].is_number());
        assert_eq!(run["fleet"]["lateness"].as_object().unwrap().len(), 3);
        assert!(run["stages_ms"]["follower"]["p50"].as_f64() > Some(0.0));
        assert!(run["punctual_input_share"].is_number());
        assert!(!run["warnings"].to_string().contains("freeze"));
    }
    let (run, floor) = (&report["runs"][0], &report["runs"][0]["floor"]);
    assert_eq!(floor["down_bytes"], run["bytes_per_input"]["down"]);
    assert!(floor["worst_server_on_time_share"].as_f64() > Some(0.0));
    assert!(floor["latency_ms"]["p50"].as_f64() > Some(0.0));
    let traces = std::fs::read_to_string(bench.path("out0/bundled-traces.csv")).unwrap();
    assert_eq!(traces.lines().skip(1).count(), run["sample"]["inputs"]);
    assert_eq!(std::fs::read_dir(bench.path("data1")).unwrap().count(), 0);
}

#[test]
fn a_machine_that_is_destroyed_from_outside_is_judged_and_hangs_nobody() {
    let bench = Bench::new();
    bench.write_scenario("duration_s = 8\nfault = [{ id = 'gone', at_s = 2, action = 'kill' }]");
    let runs = "[[run]]\nname = 'first'\nfloor = false\noutside = { fault = 'gone', machine = 3 }\n\
                [[run]]\nname = 'second'\ngenerators = 2";
    let report = fleet(&bench, runs, Some("3"), 2);
    let (first, fault) = (&report["runs"][0], &report["runs"][0]["faults"][0]);
    assert_eq!(first["passed"], true);
    assert_played_through(fault);
    assert!(fault["at_s"].as_f64() > Some(2.5), "it is judged from when it really struck");
    assert_eq!(report["errors"][0], "second: it needs 6 machines, and there are 5");
}
