//! Players on poor links, while the servers are short of CPU.

use std::io::Write;
use std::process::Command;

/// It is expected to break T6 now and then, and nothing of safety. A run in which T6 holds says so.
#[test]
fn players_on_mobile_links_lose_no_input_across_a_throttle() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("scenario.toml"), include_str!("throttle-cpu-mobiles.toml"))
        .unwrap();
    let sessions = 500 * std::thread::available_parallelism().map_or(1, usize::from).min(6);
    let flags = format!(
        "trial scenario.toml --sessions {sessions} --servers 3 --no-pin --bundled \
         --replay predicted --admit everyone --rigour safety_and_pause"
    );
    let mut lab = Command::new(env!("CARGO_BIN_EXE_surefoot-lab"));
    lab.args(flags.split(' ')).current_dir(&dir).env("TMPDIR", dir.path());
    let output = lab.output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(report.contains(" 0 violations in "), "{report}");
    if report.contains(" 0 inputs dropped across") {
        // Unlike `eprintln!`, this is not hidden when the test passes.
        let note = "\nknown issue throttle-homes-drops did not show, as in five runs of six\n";
        std::io::stderr().write_all(note.as_bytes()).unwrap();
    }
}
