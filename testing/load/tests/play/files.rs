//! Scenario files: those that ship, what is accepted, and what a mistake is told.

use std::path::PathBuf;
use std::time::Duration;

use surefoot_load::Scenario;
use surefoot_load::scenario::{Action, Fault, Span, Target};

use crate::rig::Rig;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn shipped() -> impl Iterator<Item = (PathBuf, String, Scenario)> {
    std::fs::read_dir(format!("{ROOT}/scenarios")).unwrap().map(|entry| {
        let path = entry.unwrap().path();
        let text = std::fs::read_to_string(&path).unwrap();
        let scenario = text.parse().unwrap_or_else(|why| panic!("{path:?}: {why}"));
        (path, text, scenario)
    })
}

#[test]
fn every_short_scenario_with_no_fault_but_a_kill_passes() {
    for (_, text, scenario) in shipped() {
        let is_one_kill = |it: &Fault| {
            (it.action, &it.target, scenario.faults.len()) == (Action::Kill, &Target::Busiest, 1)
        };
        if scenario.duration_s < 60.0 && scenario.faults.iter().all(is_one_kill) {
            // Enough for one of each kind of cheater.
            let sessions = if scenario.name == "cheaters" { 160 } else { 60 };
            Rig::new(&text).with(|rig| rig.sessions = sessions).play().passed();
        }
    }
}

#[test]
fn every_scenario_parses_and_is_documented() {
    let page = |name| std::fs::read_to_string(format!("{ROOT}/docs/test/{name}.md")).unwrap();
    let (guide, list) = (page("scenarios"), page("scenario-list"));
    for (path, _, scenario) in shipped() {
        assert_eq!(path.file_stem().unwrap(), scenario.name.as_str());
        assert!(list.contains(&format!("`{}`", scenario.name)), "{path:?} is not in the list");
        for fault in &scenario.faults {
            assert!(!scenario.may_stall(fault) || fault.expect.is_some(), "{path:?} waives T3");
        }
    }
    let example = guide.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    example.parse::<Scenario>().unwrap();
}

#[test]
fn a_mistake_is_named_with_its_key_and_line() {
    for (text, line, key) in [
        ("seed = 1\nduraton_s = 3", 2, "duraton_s"),
        ("[[population]]\n[[population]]\n\nsendhz = 3", 4, "sendhz"),
        ("[defaults]\njoin_s = [3, 1]", 2, "join_s"),
        ("[defaults]\njoin_s = nan", 2, "join_s"),
        ("[[population]]\nname = 'late'\njoin_s = 9000", 3, "join_s"),
        ("[defaults]\njoin_s = 'soon'", 2, "join_s"),
        ("[defaults]\nsend_hz = 0", 2, "send_hz"),
        ("[[fault]]\nat_s = 1\naction = 'pause'\nwith = 'successor'", 4, "with"),
        ("[defaults]\nsilent_windows_s = 4", 2, "silent_windows_s"),
        ("[defaults]\n\nnetwork = 'moon'\n[[population]]", 3, "network"),
        ("[[population]]\nname = 'a'\n[[population]]\nname = 'a'", 4, "name"),
        ("[network.home]\nloss = 5", 2, "loss"),
        ("[network.home]\nrtt = 5", 2, "rtt"),
        ("\n[weather]\nrain = 1", 2, "weather"),
        ("[outsider]\nbehaviour = 'rude'", 2, "behaviour"),
        ("\n[[fault]]\nat_s = 1", 2, "fault"),
        ("[[fault]]\nat_s = 1\naction = 'kill'\ntarget = 'heir:x'", 4, "target"),
        ("[[fault]]\nat_s = 31\naction = 'kill'", 2, "at_s"),
        ("[event]\nat_s = 1\naction = 'command'\npopulation = 'x'", 4, "population"),
        ("duration_s = 5\nmeasure_from_s = 5", 2, "measure_from_s"),
    ] {
        let error = text.parse::<Scenario>().unwrap_err();
        assert_eq!((error.line, error.key.as_str()), (line, key), "{text}: {error}");
    }
}

#[test]
fn defaults_lie_under_every_population() {
    let text = "[defaults]\njoin_s = [1, 2]\nsend_hz = 60\n[[population]]\nshare = 0.335\n\
        [[population]]\nshare = 0.665\nsend_hz = 30.5";
    let scenario: Scenario = text.parse().unwrap();
    let [first, second] = &scenario.populations[..] else { panic!() };
    assert_eq!((first.join_s, second.join_s), (Span::between(1.0, 2.0), Span::between(1.0, 2.0)));
    assert_eq!([first.send_hz, second.send_hz], [60.0, 30.5].map(|hz| Some(Span::exactly(hz))));
    assert_eq!(scenario.sizes(100), [34, 66]);
}

#[test]
fn only_faults_beyond_a_single_crash_may_stall() {
    let may_stall = |faults: &[(u32, &str, &str)]| {
        let table = |(at_s, action, target): &(u32, &str, &str)| {
            format!("[[fault]]\nat_s = {at_s}\naction = '{action}'\ntarget = '{target}'\n")
        };
        let scenario: Scenario = faults.iter().map(table).collect::<String>().parse().unwrap();
        assert!(scenario.faults[0].at() == Duration::from_secs(5));
        scenario.faults.iter().map(|fault| scenario.may_stall(fault)).collect::<Vec<_>>()
    };
    let kill = (5, "kill", "busiest");
    assert_eq!(may_stall(&[kill, (15, "kill", "heir:fault-1")]), [false, false]);
    assert_eq!(may_stall(&[kill, (14, "kill", "heir:fault-1")]), [false, true]);
    assert_eq!(may_stall(&[kill, (7, "kill", "heir:fault-1")]), [true, true]);
    assert_eq!(may_stall(&[kill, (7, "restart", "same:fault-1")]), [false, false]);
    assert_eq!(may_stall(&[(5, "kill", "all"), (20, "restart", "same:fault-1")]), [true, true]);
    assert_eq!(
        may_stall(&[(5, "coordinator_outage", "all"), (9, "kill", "random")]),
        [false, true]
    );
}
