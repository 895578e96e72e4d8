//! The store of offline players goes away, while players come and go.

use crate::harness::{Report, trial};

const POPULATIONS: &str = r#"
population = [
    { name = "regulars", share = 0.4 },
    { name = "reconnecting", share = 0.1, reconnect_every_s = [1, 2] },
    { name = "visitors", share = 0.4, stay_s = [1, 3], replacement_is_returning_share = 0.5 },
    { name = "arrivals", share = 0.1, join_s = [4.2, 5] },
]"#;

/// The store is hit at 4 s, and a server dies a second later.
fn outage(flags: &str, action: &str, for_s: u32, duration_s: u32) -> Report {
    let scenario = format!(
        "duration_s = {duration_s}{POPULATIONS}\nfault = [
            {{ at_s = 4, action = '{action}', target = 'store', for_s = {for_s} }},
            {{ at_s = 5, action = 'kill' }},
        ]"
    );
    let report = trial(&format!("--offline-players 2000 {flags}"), &scenario);
    report.assert_played_through(1);
    assert!(report.fault(0, "store/away_ms") > 2_000.0);
    assert!(report.fault(0, "store/logins_held") >= 6.0, "the arrivals must have waited");
    assert!(report.fault(0, "store/login_wait_after_return_max_ms") <= 2_000.0);
    assert_eq!(report.get("/populations/arrivals/sessions_joined"), 6.0);
    report
}

#[test]
fn the_embedded_store_loses_nobody_when_it_is_killed() {
    outage("", "kill", 3, 10);
}

#[test]
fn logins_wait_for_a_store_that_is_frozen() {
    outage("", "pause", 3, 10);
}

#[test]
fn postgresql_fails_over_when_its_primary_dies() {
    outage("--store postgres", "kill", 600, 22);
}
