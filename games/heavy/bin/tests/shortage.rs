//! T6 for a game whose inputs take most of the bandwidth.

use std::path::Path;
use std::process::Command;

const SCENARIO: &str = "duration_s = 32
measure_from_s = 2
defaults = { join_s = [0, 1] }
[[fault]]
at_s = 12
for_s = 15
action = 'throttle'
target = 'all'
resource = 'network_in'
share = 0.75";

#[test]
fn play_slows_down_and_goes_on_with_three_quarters_of_the_bandwidth() {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("heavy-{}", std::process::id()));
    std::fs::create_dir_all(&dir).unwrap();
    std::fs::write(dir.join("scenario.toml"), SCENARIO).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_heavy-lab"));
    lab.args("trial scenario.toml --sessions 300 --servers 3 --no-pin --bundled".split(' '));
    lab.args(["--rigour=safety_and_pause", "--replay=predicted"]).current_dir(&dir);
    let output = lab.env("TMPDIR", &dir).output().unwrap();
    std::fs::remove_dir_all(dir).unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(report.contains(" 0 violations in "), "{report}");
    assert!(report.contains("ok     T6") && !report.contains("FAILED T6"), "{report}");
}
