//! `cargo xtask trials scaling`, in small.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::studio::{Studio, run};

/// Three of seven are no majority, so play would stop in the outage if the other four still counted.
const SCENARIO: &str = "duration_s = 40
measure_from_s = 3
defaults = { join_s = [0, 1] }
fault = [
    { at_s = 7, action = 'stop', target = 'beyond:3', for_s = 16, disk = 'empty' },
    { at_s = 15, action = 'coordinator_outage', for_s = 5 },
    { at_s = 29, action = 'stop', target = 'beyond:3', for_s = 6, disk = 'old' },
]";

#[test]
fn seven_servers_become_three_and_seven_again_while_players_play_and_facts_change() {
    let (studio, lab) = (Studio::new(), Path::new(env!("CARGO_BIN_EXE_puck-lab")));
    let backend = lab.with_file_name("examples/world_trial");
    assert!(backend.exists(), "build it first: cargo build -p puck-bin --examples");
    std::fs::write(studio.path("nights.toml"), SCENARIO).unwrap();
    let flags = "--servers 7 --shards 32 --sessions 60 --rigour safety_and_pause --no-pin";
    let mut lab = Command::new(lab);
    lab.arg("trial").arg(studio.path("nights.toml")).args(flags.split(' '));
    lab.arg(format!("--backend={backend:?} doors --facts 80 --changes-per-s 10"));
    println!("{}", run(lab.arg("--report").arg(studio.path("report.json")), 0));
    let report: Value =
        serde_json::from_slice(&std::fs::read(studio.path("report.json")).unwrap()).unwrap();
    assert_eq!(report["sessions_joined"], 60);
}
