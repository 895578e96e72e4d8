//! Changes of facts that race for the head of the log.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use super::*;

const WINDS: i64 = 32;

/// Server 0 is the writer, so it can pass nothing on. A small change that waits for its witnesses leaves
/// a gap, so many are under way at once.
#[test]
fn a_large_change_is_made_while_small_ones_flow_through_another_server() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let at = |name: &str, x| door(name, Region::around([x * 1_000, 0, 0], 10), WorldTime(1));
    let (writer, other) = (studio.client_of(0), studio.client_of(2));
    wait_until("both take changes", || {
        [&writer, &other].iter().all(|it| it.change_facts([at("wind-1", -1)]).is_ok())
    });
    let (is_over, small_changes) = (AtomicBool::new(false), AtomicU32::new(0));
    let blow = |nth: i64| {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !is_over.load(Relaxed) && Instant::now() < deadline {
            let is_made = other.change_facts([at(&format!("wind-{nth}"), -nth)]).is_ok();
            std::thread::sleep(Duration::from_micros(700 * nth.unsigned_abs()));
            small_changes.fetch_add(is_made.into(), Relaxed);
        }
    };
    let outcome = std::thread::scope(|scope| {
        (1..=WINDS).for_each(|nth| _ = scope.spawn(move || blow(nth)));
        let outcome = (0..3).try_for_each(|_| {
            let before = small_changes.load(Relaxed);
            wait_until("small changes flow", || small_changes.load(Relaxed) > before + 50);
            writer
                .change_facts(
                    (0..4_096).map(|it| at(&format!("{}tree-{it}", "forest/".repeat(12)), it)),
                )
                .map(drop)
        });
        is_over.store(true, Relaxed);
        outcome
    });
    outcome.unwrap();
    assert_eq!(admin.facts().unwrap().len(), 4_096 + WINDS as usize);
}
