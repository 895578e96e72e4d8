//! The memif path, whose lab needs root. `SUREFOOT_IO=memif` puts the other trials on it too,
//! except those that need sockets.

use crate::harness::{Bench, run};
use crate::xdp::trial_as_root;

#[test]
fn a_killed_server_is_played_through_and_connects_again() {
    // The second kill gives players to the server that came back.
    let scenario = r#"
        duration_s = 19
        fault = [
            { id = "first", at_s = 2, for_s = 2, action = "kill" },
            { at_s = 15, action = "kill", target = "heir:first" },
        ]"#;
    let report = trial_as_root("--io memif --servers 3 --workers 2 --generators 2", scenario);
    (0..2).for_each(|fault| report.assert_played_through(fault));
    report.assert_nothing_lost();
    assert_eq!(report.get("/data_plane_cores"), 0.0);
}

#[test]
fn players_play_through_dpdk_and_through_a_kill() {
    let scenario = "duration_s = 7\nfault = [{ at_s = 2, action = 'kill' }]";
    let report = trial_as_root("--io memif --data-plane dpdk --generators 2", scenario);
    report.assert_played_through(0);
    report.assert_nothing_lost();
    assert_eq!(report.get("/data_plane_cores"), 1.0);
}

#[test]
fn a_data_plane_without_memif_is_refused() {
    let printed =
        run(&mut Bench::new().trial_command("--io sockets --data-plane dpdk", "duration_s = 2"), 2);
    assert!(printed.contains("--data-plane needs --io memif"));
}
