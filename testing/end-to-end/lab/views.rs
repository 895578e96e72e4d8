//! Players who watch their neighbours, while view servers and owners fail.

use crate::harness::{Report, trial};

fn watch_through(rest: &str) -> Report {
    let report = trial("--views 2", &format!("duration_s = 9\n{rest}"));
    assert!(report.get("/views/checked") > 10_000.0);
    assert_eq!(report.get("/views/wrong"), 0.0);
    assert!(report.get("/views/pause_max_ms") <= 2_000.0);
    assert!(report.get("/views/staleness_ms/max") <= 2_000.0);
    report
}

/// Each of the two is hit in turn, and the first has to come back for the second.
fn survives_in_view_servers(action: &str) {
    let fault = |id, at_s| {
        format!(
            "{{ id = {id:?}, at_s = {at_s}, for_s = 2.2, action = {action:?}, target = \"view\" }}"
        )
    };
    let report = watch_through(&format!("fault = [{}, {}]", fault("a", 3.0), fault("b", 6.5)));
    assert!(report.get("/views/pause_max_ms") > 350.0, "a fault must have been felt");
    assert_eq!(report.fault(0, "victims") + report.fault(1, "victims"), 0.0);
    assert_eq!(report.get("/corrections") + report.get("/views/unchecked"), 0.0);
}

#[test]
fn views_come_back_after_a_view_servers_kill() {
    survives_in_view_servers("kill");
}

#[test]
fn views_come_back_after_a_view_servers_freeze() {
    survives_in_view_servers("pause");
}

#[test]
fn views_go_on_through_an_owners_kill() {
    let report = watch_through("fault = [{ at_s = 5, action = \"kill\" }]");
    report.assert_played_through(0);
    assert_eq!(report.get("/views/unchecked"), 0.0);
}

#[test]
fn figures_are_right_and_go_on_through_the_kills_of_a_view_server_and_a_server() {
    let faults = r#"fault = [
        { id = "view", at_s = 3, for_s = 2.2, action = "kill", target = "view" },
        { id = "server", at_s = 6.5, action = "kill" }]"#;
    let report = trial("--views 2 --figures 3000", &format!("duration_s = 12\n{faults}"));
    for part in ["/views", "/views/figures"] {
        assert!(report.get(&format!("{part}/checked")) > 10_000.0);
        assert_eq!(report.get(&format!("{part}/wrong")), 0.0);
        assert!(report.get(&format!("{part}/pause_max_ms")) <= 2_000.0);
        assert!(report.get(&format!("{part}/staleness_ms/max")) <= 2_000.0);
    }
    assert!(report.get("/views/figures/staleness_ms/max") > 300.0, "the kill must have been felt");
}
