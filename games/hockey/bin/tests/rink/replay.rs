//! The lab replays every state of a game with contact, even those that no client was there for.

use std::process::Command;

/// Half of those who leave say nothing, and their fillers go by offers that nobody hears.
const SCENARIO: &str = "duration_s = 8
    measure_from_s = 1
    fault = [
        { id = 'view', at_s = 2, for_s = 2, action = 'kill', target = 'view' },
        { id = 'owner', at_s = 5, action = 'kill', target = 'busiest' },
    ]
    [network.far]
    rtt_ms = 100
    loss = 0.01
    [[population]]
    network = 'far'
    join_s = [0, 1]
    stay_s = [2, 6]
    leave_silently_share = 0.5
    replacement_is_returning_share = 0.5";

#[test]
fn every_state_replays_through_goodbyes_and_the_kills_of_a_server_and_a_view_server() {
    let folder = tempfile::tempdir().unwrap();
    let [scenario, report] = ["scenario.toml", "report.json"].map(|it| folder.path().join(it));
    std::fs::write(&scenario, SCENARIO).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_hockey-lab"));
    lab.arg("trial").arg(scenario).arg("--report").arg(&report);
    let output =
        lab.args("--sessions 24 --views 2 --no-pin --rigour safety".split(' ')).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{printed}");
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    assert_eq!(report["states_undecided"], 0, "{printed}");
    assert!(report["corrections"].as_u64() > Some(0), "nobody was touched: {printed}");
}
