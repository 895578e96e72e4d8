//! How the faults that make a machine bad are read and judged.

use std::time::Duration;

use surefoot_load::Scenario;

use crate::rig::{Passing, Rig};

/// The rig aims its first fault at server 0.
const SLOW: &str = "duration_s = 18\nmeasure_from_s = 1.5\n\
    [[fault]]\nat_s = 2\nfor_s = 14\naction = 'slow'\nshare = 0.5\n";

/// Delays server 0's replies by 30 ms for a while.
fn late(from_s: f64, to_s: f64) -> impl FnMut(&Passing) -> Option<u64> {
    move |it| {
        Some(30 * u64::from(it.server == 0 && it.to_player && (from_s..to_s).contains(&it.at_s)))
    }
}

#[test]
fn a_bad_machine_has_ten_seconds_in_which_its_late_inputs_count_only_overall() {
    let report = Rig::new(SLOW).meddling(late(2.1, 2.4)).play().passed();
    assert!(report.faults[0].victims > 0 && report.worst_server_on_time_share < 0.99);
    assert_eq!(report.faults[0].worst_server_after_10_s_on_time_share, Some(1.0));
    assert_eq!(Rig::new(SLOW).meddling(late(2.1, 5.0)).play().broken(), ["T1"]);
}

#[test]
fn a_bad_machine_that_is_still_late_after_them_breaks_t7() {
    assert_eq!(Rig::new(SLOW).meddling(late(12.1, 12.16)).play().broken(), ["T7"]);
}

#[test]
fn a_run_that_ends_within_them_has_shown_nothing() {
    let short =
        "duration_s = 6\nmeasure_from_s = 4\n[fault]\nat_s = 2\naction = 'slow'\nshare = 0.5";
    let outcome = Rig::new(short).play();
    assert_eq!(outcome.broken(), ["T1"]);
    assert!(outcome.report.warnings.iter().any(|it| it.contains("T7 was not judged")));
}

#[test]
fn hiccups_are_drawn_afresh_each_time() {
    let hiccups = |keys: &str| {
        let scenario: Scenario = format!("[[fault]]\nat_s = 1\n{keys}").parse().unwrap();
        Vec::from_iter(scenario.faults[0].hiccups(1).unwrap().take(100))
    };
    let ms = Duration::from_millis;
    let stalls = hiccups("action = 'stalls'\nstall_ms = [5, 50]\nevery_s = 0.5");
    assert!(
        stalls
            .iter()
            .all(|[stop, calm]| (ms(5)..=ms(50)).contains(stop) && *stop + *calm == ms(500))
    );
    assert_ne!(stalls[0], stalls[1]);
    let [stop, calm] = hiccups("action = 'slow'\nshare = 0.25")[0];
    assert_eq!(stop, 3 * calm);
}

#[test]
fn a_mistake_in_their_keys_is_named() {
    let throttle =
        "[[fault]]\nat_s = 2\nfor_s = 2\naction = 'throttle'\nresource = 'network_in'\nshare = 0.5";
    for (keys, key) in [
        ("action = 'stalls'\nevery_s = 1", "stall_ms"),
        ("action = 'stalls'\nstall_ms = 5", "every_s"),
        ("action = 'stalls'\nstall_ms = [5, 500]\nevery_s = [0.4, 1]", "every_s"),
        ("action = 'jitter'\nstall_ms = 5\nevery_s = 1", "stall_ms"),
        ("action = 'kill'\ndelay_ms = 5", "delay_ms"),
        ("action = 'slow'", "share"),
        ("action = 'slow'\nshare = 1", "share"),
        ("action = 'slow'\nshare = 0.5\ntarget = 'relay'", "target"),
        (&format!("action = 'jitter'\ndelay_ms = 5\nevery_s = 1\n{throttle}"), "at_s"),
    ] {
        let error = format!("[[fault]]\nat_s = 1\n{keys}").parse::<Scenario>().unwrap_err();
        assert_eq!(error.key, key, "{keys}: {error}");
    }
}
