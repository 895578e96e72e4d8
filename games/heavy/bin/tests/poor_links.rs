//! The heavy game's players on links that reorder and lose bursts.

use std::process::Command;

/// The inputs of a round trip do not fit one packet.
#[test]
fn no_large_input_is_dropped_on_a_mobile_link() {
    let scenario = "duration_s = 10
        population = [{ network = 'mobile', join_s = [0, 1], frame_hz = [30, 60] }]
        [network.mobile]
        rtt_ms = 160
        jitter_mean_ms = 15
        loss = 0.05
        loss_burst_packets = [2, 10]";
    let dir = std::path::Path::new(env!("CARGO_TARGET_TMPDIR"));
    let file = dir.join(format!("mobile-{}.toml", std::process::id()));
    std::fs::write(&file, scenario).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_heavy-lab"));
    lab.arg("trial").arg(&file).args("--sessions 40 --no-pin --rigour safety".split(' '));
    let output = lab.output().unwrap();
    std::fs::remove_file(file).unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{report}");
    let row = report.lines().find(|line| line.starts_with("players ")).unwrap();
    let column = |nth| row.split_whitespace().nth(nth).unwrap().parse::<f64>().unwrap();
    let (inputs, applied) = (column(3), column(4));
    assert!(applied >= 0.999 * inputs, "{applied} of {inputs} applied");
}
