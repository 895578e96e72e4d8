//! Players who come back to a cluster that has changed while they were away.

use std::process::Command;

#[test]
fn players_who_come_back_after_two_kills_lose_no_input() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("scenario.toml"), include_str!("back-after-two-kills.toml"))
        .unwrap();
    // T2 is not promised to more players than the cores can carry.
    let sessions = 250 * std::thread::available_parallelism().map_or(1, usize::from).min(6);
    let flags = format!(
        "trial scenario.toml --sessions {sessions} --servers 5 --no-pin --rigour safety_and_pause"
    );
    let mut lab = Command::new(env!("CARGO_BIN_EXE_surefoot-lab"));
    lab.args(flags.split(' ')).arg("--report=report.json").current_dir(&dir);
    lab.env("TMPDIR", dir.path()).output().unwrap();
    let report = std::fs::read(dir.path().join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["violations"], 0);
    let mut verdicts = report["verdicts"].as_array().unwrap().iter();
    let verdict = verdicts.find(|it| it.to_string().contains("dropped on clean links")).unwrap();
    assert!(verdict["held"] == true, "{verdict}");
}
