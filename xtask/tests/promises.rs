//! Runs the shortest schedule of `testing/promises`, and has its judge catch forgeries of that record.

use std::path::Path;
use std::process::Command;

#[test]
fn promises_hold_through_a_kill_and_forgeries_are_caught() {
    let test = std::env::current_exe().unwrap();
    let programs = test.ancestors().find(|it| it.join("build").is_dir()).unwrap();
    let check = Path::new(env!("CARGO_MANIFEST_DIR")).join("../testing/promises/check.py");
    let kept = programs.with_file_name("promises");
    let mut python = Command::new("python3");
    python.arg(check).arg(programs).args(["--schedule", "brief", "--keep"]).arg(&kept);
    assert!(python.status().unwrap().success(), "the logs and the record are in {kept:?}");
}
