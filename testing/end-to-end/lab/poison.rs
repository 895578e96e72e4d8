//! S12: one player sets off a bug in the game. The lab fails a trial in which any server ends
//! that no fault awaits.

use std::fs;

use surefoot_game::Bug;
use surefoot_game::bytemuck::bytes_of;

use crate::harness::{Bench, Report, run, trial};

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

#[test]
fn a_bot_that_is_no_poisoner_is_left_in_quarantine_and_fails_the_trial() {
    let bench = Bench::new();
    let scenario =
        "duration_s = 5\npopulation = [{ name = 'all', ids = 'sequential', id_start = 7 }]";
    let flags = format!("--sessions 4 --server-program {}", env!("CARGO_BIN_EXE_surefoot-buggy"));
    let command = Bug::Panic.trigger::<skyreach::Command>();
    let hex = String::from_iter(bytes_of(&command).iter().map(|it| format!("{it:02x}")));
    let backend = format!(
        r#"
import http.client, os, time, tomllib
key = tomllib.load(open(os.environ["SUREFOOT_SECRETS"], "rb"))["admin"][0]
link = http.client.HTTPConnection(os.environ["SUREFOOT_CLUSTER"].split(",")[0])
headers = {{"Authorization": "Bearer " + key, "Content-Type": "application/json"}}
headers["Surefoot-Not-After"] = str(int(time.time() + 600) * 100)
link.request("POST", "/v1/players/7/commands", '{{"key": "k", "hex": "{hex}"}}', headers)
assert link.getresponse().status == 200"#
    );
    fs::write(bench.path("backend.py"), backend).unwrap();
    let mut trial = bench.trial_command(&flags, scenario);
    let printed = run(trial.args(["--backend", "python3 backend.py"]), 1);
    assert!(printed.contains("1 players were quarantined for no bug of their own"));
    let logs = printed.lines().find_map(|it| it.strip_prefix("logs: ")).unwrap();
    let texts = fs::read_dir(logs).unwrap().flat_map(|it| fs::read_to_string(it.unwrap().path()));
    assert_eq!(String::from_iter(texts).matches("the game's code panicked").count(), 1);
}
