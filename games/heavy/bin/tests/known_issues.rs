//! Bugs that are still open, by their names in the README. They fill every core, so they are kept
//! apart from the trial with real servers.

use std::process::Command;

/// Simulates shortages behind policers. Returns the longest pause, in ms, of each run that had too
/// long a one or dropped inputs.
fn pauses_behind_policers(args: &str) -> Vec<u32> {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_heavy-lab"));
    lab.args("sim --story shortage --policed".split(' ').chain(args.split(' ')));
    let report = String::from_utf8(lab.output().unwrap().stdout).unwrap();
    assert!(report.contains("seeds that failed"), "{report}");
    let pauses = report.split(": a pause of ").skip(1);
    pauses.map(|it| it.split(' ').next().unwrap().parse().unwrap()).collect()
}

/// About one seed in 200 fails, so there are many.
#[test]
#[should_panic(expected = "shortage-without-queue")]
fn no_large_input_is_dropped_behind_a_policer() {
    for first in (0..3_000).step_by(20) {
        let pauses = pauses_behind_policers(&format!("--seeds {first}..{}", first + 20));
        assert!(pauses.is_empty(), "shortage-without-queue: drops, and pauses of {pauses:?} ms");
    }
}

#[test]
#[should_panic(expected = "crash-in-a-shortage")]
fn a_crash_while_the_network_is_short_pauses_nobody_for_long() {
    for first in (0..96).step_by(8) {
        let args = format!("--short-crash --servers 4 --seeds {first}..{}", first + 8);
        let pauses = pauses_behind_policers(&args);
        assert!(pauses.iter().all(|ms| *ms <= 2_000), "crash-in-a-shortage: {pauses:?} ms");
    }
}

#[test]
#[should_panic(expected = "collapse-outlives-cause")]
fn play_with_large_inputs_recovers_in_time_on_links_with_little_to_spare() {
    for first in (0..200).step_by(4) {
        let mut lab = Command::new(env!("CARGO_BIN_EXE_heavy-lab"));
        lab.args("sim --story shortage --tight-links --servers 3 --seeds".split(' '));
        let output = lab.arg(format!("{first}..{}", first + 4)).output().unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        assert!(report.contains("seeds that failed"), "{report}");
        assert!(!report.contains(" broke T"), "collapse-outlives-cause: {report}");
    }
}
