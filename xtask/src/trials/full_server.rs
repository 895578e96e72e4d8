//! One server with a whole crowd of direct players, and what its trial must show.

use serde_json::Value;

use super::line::number;

const PATH: &str =
    "--io memif --servers 3 --lean 0.9 --admit everyone --set node.balances_players=false";
const LEAST_ON_TIME_SHARE: f64 = 0.999;
const PAUSE_LIMIT_MS: f64 = 600.0;

/// Nine workers have the crowd, and two heirs of six only follow until the kill.
pub const CORES: usize = 9 + 2 * 6 + 11;

pub fn flags(is_rehearsal: bool) -> String {
    let size = match is_rehearsal {
        false => "--sessions 50000 --workers 6 --more-in-first 3 --generators 11",
        true => "--sessions 2000 --workers 1 --generators 1",
    };
    format!("{PATH} {size}")
}

/// What the report lacks, beyond the promises that the lab has judged.
pub fn misses(report: &Value) -> Vec<&'static str> {
    let get = |pointer| number(report, pointer);
    let wanted = [
        (get("/sessions_joined") == get("/sessions_offered"), "not every player got in"),
        (
            get("/faults/0/victims") == get("/sessions_offered"),
            "the server that died had not every player",
        ),
        (get("/on_time_share") >= LEAST_ON_TIME_SHARE, "under 99.9% were on time"),
        (get("/faults/0/pause_max_ms") < PAUSE_LIMIT_MS, "the pause was not under 600 ms"),
        (get("/inputs_applied") == get("/inputs_scheduled"), "inputs were dropped"),
        (get("/corrections") == 0.0, "players were corrected"),
    ];
    wanted.into_iter().filter(|(holds, _)| !holds).map(|(_, miss)| miss).collect()
}

#[test]
fn each_shortfall_is_a_miss() {
    let good = serde_json::json!({
        "sessions_offered": 9, "sessions_joined": 9, "on_time_share": 0.999, "corrections": 0,
        "inputs_scheduled": 90, "inputs_applied": 90, "faults": [{ "victims": 9, "pause_max_ms": 599 }],
    });
    assert!(misses(&good).is_empty());
    for (pointer, value) in [
        ("/sessions_joined", 8.0),
        ("/faults/0/victims", 8.0),
        ("/on_time_share", 0.9989),
        ("/faults/0/pause_max_ms", 600.0),
        ("/inputs_applied", 89.0),
        ("/corrections", 1.0),
    ] {
        let mut report = good.clone();
        *report.pointer_mut(pointer).unwrap() = value.into();
        assert_eq!(misses(&report).len(), 1, "{pointer}");
    }
}
