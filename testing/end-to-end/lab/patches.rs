//! Patches under load. `cargo xtask trials patch` has every fault at every stage.

use std::process::Command;

fn trial(flags: &str) {
    let directory = tempfile::tempdir().unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_surefoot-next-lab"));
    lab.args(format!("--no-pin --sessions 100 {flags}").split(' ')).env("TMPDIR", directory.path());
    assert!(lab.status().unwrap().success());
}

#[test]
fn a_migration_that_panics_or_loops_costs_only_those_players() {
    trial("--offline-players 1000 --failing");
}

#[test]
fn nothing_is_lost_if_a_server_dies_as_the_others_seal() {
    trial("--fault server --at switching");
}

#[test]
fn a_patch_that_is_killed_once_the_world_has_closed_can_be_run_again() {
    trial("--fault command --at closing");
}
