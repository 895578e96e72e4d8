//! The trials of views in a crowd, and what each must show.

use serde_json::Value;

use super::line::number;

/// Each is a scenario, with its flags.
pub const TRIALS: [(&str, &str); 5] = [
    ("crowd-square", "--servers 6 --sessions 20000 --bundled --views 1 --generators 8"),
    ("crowd-party", "--servers 4 --sessions 1008 --views 2"),
    ("crowd-250", "--servers 4 --sessions 1000 --views 1"),
    ("crowd-40", "--servers 3 --sessions 600 --views 1"),
    ("crowd-near", "--servers 3 --sessions 600 --views 1"),
];

const BEHIND_LIMIT_MS: f64 = 130.0;

/// The UDP payload of ten views a second, if each had all of so many neighbours in full.
fn whole_bytes_per_s(neighbours: f64) -> f64 {
    10.0 * (59.0 + 28.0 * neighbours)
}

/// The figures that the targets are about.
pub fn line(report: &Value) -> String {
    let get = |pointer| number(&report["views"], pointer);
    let [p50, p99] =
        [get("/drawn/nearest_16_behind_ms/p50"), get("/drawn/nearest_16_behind_ms/p99")];
    let parts = [
        format!("{:.1} in view", get("/in_view")),
        format!("{:.1} views and {:.0} bytes a second", get("/views_per_s"), get("/bytes_per_s")),
        format!("{} sightings checked, {} not", get("/checked"), get("/unchecked")),
        format!("each sent within {:.0} ms", get("/drawn/between_sightings_ms/max")),
        format!("the nearest 16 behind by p50 {p50:.0} ms, p99 {p99:.0}"),
        format!("{} jumps", get("/drawn/jumps")),
        format!("{:.1}% of the nearest 32 sent", 100.0 * get("/nearest_share")),
        format!("{} of {} off a rewind", get("/drawn/off_rewind"), get("/drawn/rewound")),
        format!(
            "the party missing in {} of {}",
            get("/drawn/favoured_missing"),
            get("/drawn/favoured")
        ),
        format!("{:.1} s of view servers' CPU", get("/cpu_s")),
    ];
    parts.join(", ")
}

/// What the report lacks, beyond the promises that the lab has judged.
pub fn misses(trial: &str, report: &Value) -> Vec<&'static str> {
    let get = |pointer| number(&report["views"], pointer);
    let (in_view, bytes_per_s) = (get("/in_view"), get("/bytes_per_s"));
    // One who comes straight back into view is a cut, where lines must be those of rewinds.
    let is_smooth = get("/drawn/jumps") == 0.0 || trial == "crowd-shots";
    let mut wanted = vec![
        (get("/drawn/count") > 0.0 && is_smooth, "neighbours jumped"),
        (get("/unchecked") <= get("/checked") / 100.0, "over 1% of the sightings went unchecked"),
    ];
    let longest_wait_ms = get("/drawn/between_sightings_ms/max");
    wanted.extend(match trial {
        "crowd-250" => vec![
            (in_view >= 250.0, "under 250 were in view"),
            (bytes_per_s <= whole_bytes_per_s(40.0), "they took more than 40 whole ones"),
            (longest_wait_ms <= 500.0, "some were not sent twice a second"),
        ],
        "crowd-40" => vec![
            (in_view >= 40.0, "under 40 were in view"),
            (get("/sightings_per_view") >= 0.99 * in_view, "not all were in each view"),
            (
                bytes_per_s <= whole_bytes_per_s(in_view) / 3.0,
                "they took over a third of whole ones",
            ),
        ],
        "crowd-near" => vec![
            (
                get("/drawn/nearest_16_behind_ms/p99") <= BEHIND_LIMIT_MS,
                "the nearest 16 were over 130 ms behind",
            ),
            (get("/nearest_share") >= 0.98, "the nearest 32 were not sent ten times a second"),
        ],
        "crowd-shots" => vec![(
            get("/drawn/rewound") > 0.0 && get("/drawn/off_rewind") == 0.0,
            "some were drawn over 10 cm from a rewind",
        )],
        "crowd-square" => vec![
            (number(report, "/sessions_joined") >= 20_000.0, "not every player got in"),
            (in_view >= 100.0, "under 100 were in view"),
            (get("/views_per_s") >= 19.8, "views did not come at the full rate"),
        ],
        _ => vec![(
            get("/drawn/favoured") > 0.0 && get("/drawn/favoured_missing") == 0.0,
            "the party lost sight of somebody",
        )],
    });
    wanted.into_iter().filter(|(holds, _)| !holds).map(|(_, miss)| miss).collect()
}
