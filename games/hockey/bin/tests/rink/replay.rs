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

const POOR_LINKS: &str = "duration_s = 8
    measure_from_s = 1
    [network.far]
    rtt_ms = 300
    loss = 0.05
    loss_burst_packets = 6
    [[population]]
    name = 'all'
    network = 'far'
    join_s = [0, 1]
    [[event]]
    at_s = 3
    action = 'client_outage'
    population = 'all'
    fraction = 0.2
    for_s = [0.5, 2]
    within_s = 1";

#[test]
fn every_state_replays_through_goodbyes_and_the_kills_of_a_server_and_a_view_server() {
    assert_every_state_replays(SCENARIO, &["--views=2"]);
}

/// The lab starts a view server by itself.
#[test]
fn every_state_replays_on_far_links_that_lose_bursts_and_go_away() {
    assert_every_state_replays(POOR_LINKS, &[]);
}

fn assert_every_state_replays(text: &str, flags: &[&str]) {
    let folder = tempfile::tempdir().unwrap();
    let [scenario, report] = ["scenario.toml", "report.json"].map(|it| folder.path().join(it));
    std::fs::write(&scenario, text).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_hockey-lab"));
    lab.arg("trial").arg(scenario).arg("--report").arg(&report).args(flags);
    let output = lab.args("--sessions 24 --no-pin --rigour safety".split(' ')).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{printed}");
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    assert_eq!(report["states_undecided"], 0, "{printed}");
    assert!(report["views"].is_object(), "no view server ran: {printed}");
    assert!(report["corrections"].as_u64() > Some(0), "nobody was touched: {printed}");
}
