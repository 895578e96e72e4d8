//! A trial's report in one line.

use serde_json::Value;

/// The busiest server's sessions over the mean, above which a second counts as uneven.
const UNEVEN: f64 = 1.25;
const REWIND_P99_MS: f64 = 20.0;
/// No figure may stand still or be missing for longer, through a kill.
const FIGURES_PAUSE_MS: f64 = 1_000.0;

pub fn of(report: &Value) -> String {
    let get = |pointer| number(report, pointer);
    let mut parts = vec![
        format!("{} of {} in", get("/sessions_joined"), get("/sessions_offered")),
        format!("{:.3}% on time", 100.0 * get("/on_time_share")),
        format!("p99 {:.1} ms, p99.9 {:.1}", get("/latency_ms/p99"), get("/latency_ms/p999")),
        format!("{} dropped", get("/inputs_scheduled") - get("/inputs_applied")),
        format!("{:.1} us an input", 1e6 * get("/server_cpu_s") / get("/inputs_applied")),
        format!("busiest {:.2}x", get("/busiest_over_mean_sessions")),
    ];
    if !rows(report, "faults").is_empty() {
        let worst =
            |key| rows(report, "faults").iter().map(|it| number(it, key)).fold(0., f64::max);
        parts.push(format!("pause {:.0} ms", worst("/pause_max_ms")));
        parts.push(format!("{} disturbed of {} hit", worst("/disturbed"), worst("/victims")));
        parts.push(format!("{} corrections", get("/corrections")));
        parts.push(format!("protected in {:.0} ms", worst("/protected_after_ms")));
    } else {
        parts.push(format!("join p99 {:.0} ms", get("/join_ms/p99")));
        let is_uneven = |row: &&Value| number(row, "/busiest_over_mean_sessions") > UNEVEN;
        let last = rows(report, "seconds").iter().rfind(is_uneven);
        parts.extend(last.map(|row| format!("uneven until second {}", row["second"])));
    }
    if get("/strangers/bytes_sent") > 0.0 {
        let back = get("/strangers/bytes_received") / get("/strangers/bytes_sent");
        parts.push(format!("strangers got {:.0}% of their bytes", 100.0 * back));
    }
    if report["rewinds"].is_object() {
        let get = |pointer| number(&report["rewinds"], pointer);
        parts.push(format!("{} rewinds, {} unanswered", get("/answered"), get("/unanswered")));
        parts.push(format!("their p99 {:.1} ms", get("/latency_ms/p99")));
        parts.push(format!(
            "{} of their states checked, {} not",
            get("/checked"),
            get("/unchecked")
        ));
    }
    if report["views"]["figures"].is_object() {
        let of = |pointer| number(&report["views"]["figures"], pointer);
        parts.push(format!("{} figures checked, {} not", of("/checked"), of("/unchecked")));
        parts.push(format!(
            "their age p99 {:.0} ms, max {:.0}",
            of("/staleness_ms/p99"),
            of("/staleness_ms/max")
        ));
        let [figures, players] =
            [of("/nearest_share"), get("/views/nearest_share")].map(|it| 100.0 * it);
        parts.push(format!("{figures:.1}% of the nearest figures, {players:.1}% of players"));
    }
    let with_figures = rows(report, "verdicts")
        .iter()
        .filter(|it| (it["promise"] == "Z1" || it["promise"] == "backend") && it["held"] == true);
    parts.extend(with_figures.filter_map(|it| Some(it["finding"].as_str()?.to_string())));
    let failures = rows(report, "failures").iter().filter_map(Value::as_str);
    failures.fold(parts.join(", "), |line, failure| format!("{line}; {failure}"))
}

pub fn has_slow_rewinds(report: &Value) -> bool {
    let get = |pointer| number(&report["rewinds"], pointer);
    get("/latency_ms/p99") > REWIND_P99_MS || get("/unanswered") > 0.0
}

pub fn has_late_figures(report: &Value) -> bool {
    let get = |pointer| number(&report["views"]["figures"], pointer);
    get("/staleness_ms/max").max(get("/pause_max_ms")) > FIGURES_PAUSE_MS
}

pub fn number(value: &Value, pointer: &str) -> f64 {
    value.pointer(pointer).and_then(Value::as_f64).unwrap_or_default()
}

fn rows<'a>(report: &'a Value, key: &str) -> &'a [Value] {
    report[key].as_array().map_or(&[], Vec::as_slice)
}
