//! S12: one player sets off a bug in the game. The lab fails a trial in which any server ends
//! that no fault awaits.

use crate::harness::{Report, trial};

fn poisoned(bug: &str, rest: &str) -> Report {
    let poisoner = format!("behaviour = 'poison', bug = '{bug}', act_at_s = 2, share = 0.02");
    let populations = format!("[{{ name = 'players' }}, {{ name = 'poisoner', {poisoner} }}]");
    let report = trial("", &format!("duration_s = 6\npopulation = {populations}\n{rest}"));
    assert_eq!(report.get("/poisoners_told"), 1.0);
    report.assert_nothing_lost();
    report
}

#[test]
fn a_panic_costs_no_server() {
    poisoned("panic", "");
}

#[test]
fn a_loop_costs_one_server() {
    poisoned("loop", "fault = [{ at_s = 2, action = 'await_crash' }]").assert_played_through(0);
}

#[test]
fn a_crash_costs_one_server() {
    poisoned("crash", "fault = [{ at_s = 2, action = 'await_crash' }]").assert_played_through(0);
}
