//! The AF_XDP path, which needs root. `SUREFOOT_IO=xdp` puts all the other trials on it too.

use crate::harness::{Report, trial};

pub fn trial_as_root(flags: &str, scenario: &str) -> Report {
    assert!(rustix::process::geteuid().is_root(), "the testbed needs root");
    trial(flags, scenario)
}

#[test]
fn a_killed_server_is_played_through_and_gets_its_interface_back() {
    let scenario = "duration_s = 9\nfault = [{ at_s = 2, for_s = 3, action = 'kill' }]";
    let flags = "--io xdp --workers 2 --generators 2";
    let report = trial_as_root(flags, scenario);
    report.assert_played_through(0);
    assert!(report.fault(0, "disturbed") > 0.0, "the kill must have been felt");
    assert_eq!(report.at_the_end("servers_up"), 4.0);
}

#[test]
fn a_partition_from_the_players_is_felt_though_no_filter_sees_them() {
    let scenario = r#"
        duration_s = 9
        fault = [{ at_s = 2, for_s = 4, action = "partition", drop = "target_to_clients" }]"#;
    let report = trial_as_root("--io xdp --coordinator etcd", scenario);
    assert!(report.fault(0, "disturbed") > 0.0);
}

#[test]
fn players_reach_relays_by_xdp_and_a_killed_one_gets_its_interface_back() {
    // The second kill sends everyone to the relay that came back.
    let scenario = r#"
        duration_s = 13
        fault = [
            { at_s = 2, for_s = 1, target = "relay", action = "kill" },
            { at_s = 9, target = "relay", action = "kill" },
        ]"#;
    let flags = "--relays 2 --relay-io xdp --generators 2";
    let report = trial_as_root(flags, scenario);
    (0..2).for_each(|fault| report.assert_played_through(fault));
    report.assert_nothing_lost();
}
