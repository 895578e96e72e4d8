//! The lab's own commands: records, exit codes, parts, and cleaning up.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStderr, Command, Stdio};
use std::time::{Duration, Instant};

use skyreach::Skyreach;
use surefoot_check::{Promise, mutation, record};

use crate::harness::{Bench, Report, run};

#[test]
fn a_real_record_passes_and_each_mutated_one_is_rejected_by_name() {
    let bench = Bench::new();
    bench.write_scenario("duration_s = 6\nfault = [{ at_s = 2, action = 'kill' }]");
    let flags = "--sessions 8 --rigour safety_and_pause --no-pin --record real --html report.html";
    run(&mut bench.lab(&format!("trial scenario.toml {flags}")), 0);
    assert!(fs::read_to_string(bench.path("report.html")).unwrap().contains("<svg"));
    run(&mut bench.lab("check real"), 0);

    let file = &record::files(&bench.path("real")).unwrap()[0];
    let real: Vec<_> = record::read(file).unwrap().map(Result::unwrap).collect();
    for promise in Promise::ALL {
        let mut lines = real.clone();
        let session = mutation::forge::<Skyreach>(&mut lines, promise).unwrap();
        record::write(&bench.path("mutated"), "part", &lines).unwrap();
        let verdict = run(&mut bench.lab("check mutated"), 1);
        assert!(verdict.contains(&format!("{promise:?}, session {session}")));
    }
}

#[test]
fn what_cannot_run_exits_with_2_and_says_why() {
    let bench = Bench::new();
    let unknown_key = run(&mut bench.trial_command("", "duration = 5"), 2);
    assert!(unknown_key.contains("line 3") && unknown_key.contains("duration"));
    assert!(run(&mut bench.trial_command("--set node.colour=red", ""), 2).contains("colour"));
    assert!(
        run(&mut bench.trial_command("--server-program /bin/false", ""), 2).contains("unasked")
    );
    assert!(run(&mut bench.lab("check nowhere"), 2).contains("nowhere"));
    assert!(run(&mut bench.lab("merge scenario.toml"), 2).contains("not a report"));
}

#[test]
fn the_parts_of_a_load_merge_into_one_report() {
    let bench = Bench::new();
    let mut up = Command::new(env!("CARGO_BIN_EXE_surefoot"));
    up.args(["up", "--port", "29000", "--dir"]).arg(bench.path("up")).stdout(Stdio::null());
    let _up = Interruptible(up.spawn().unwrap());
    let addresses = || fs::read_to_string(bench.path("up/cluster")).unwrap_or_default();
    eventually("`up` listed its servers", || !addresses().is_empty());
    bench.write_scenario("duration_s = 3");
    let start_at = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    std::thread::scope(|scope| {
        for part in [1, 2] {
            let mut load = bench.lab(&format!(
                "load scenario.toml --cluster {} --secrets up/secrets.toml --sessions 61 \
                 --part {part}/2 --generators {part} --start-at {start_at} \
                 --rigour safety_and_pause --report {part}.json",
                addresses()
            ));
            scope.spawn(move || run(&mut load, 0));
        }
    });
    run(&mut bench.lab("merge 1.json 2.json --report all.json"), 0);
    assert_eq!(Report::read(&bench.path("all.json")).get("/sessions_joined"), 61.0);
    assert!(run(&mut bench.lab("merge 1.json 1.json"), 2).contains("parts 1 to 2"));
}

#[test]
fn a_load_fails_if_its_kill_never_struck_and_passes_if_it_did() {
    let bench = Bench::new();
    let mut up = Command::new(env!("CARGO_BIN_EXE_surefoot"));
    up.args(["up", "--port", "29500", "--dir"]).arg(bench.path("up")).stdout(Stdio::null());
    let up = Interruptible(up.spawn().unwrap());
    let addresses = || fs::read_to_string(bench.path("up/cluster")).unwrap_or_default();
    eventually("`up` listed its servers", || !addresses().is_empty());
    bench.write_scenario("duration_s = 7\nfault = [{ id = 'it', at_s = 2, action = 'kill' }]");
    let flags = "--secrets up/secrets.toml --sessions 8 --rigour safety_and_pause --struck it=2";
    let load = || bench.lab(&format!("load scenario.toml --cluster {} {flags}", addresses()));
    assert!(run(&mut load(), 1).contains("`it` never struck"));

    let mut lab = load().stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines();
    assert!(progress.nth(2).is_some());
    let threads = fs::read_dir(format!("/proc/{}/task", up.0.id())).unwrap();
    let children = threads.flat_map(|it| fs::read_to_string(it.unwrap().path().join("children")));
    let children = String::from_iter(children);
    let is_it = |id: &&str| {
        fs::read_to_string(format!("/proc/{id}/cmdline")).is_ok_and(|it| it.contains("server-2"))
    };
    signal("KILL", children.split_whitespace().find(is_it).unwrap());
    assert!(lab.wait().unwrap().success());
}

#[test]
fn the_whole_line_of_a_backend_is_run() {
    let bench = Bench::new();
    let mut trial = bench.trial_command("--sessions 4", "duration_s = 2");
    let printed = run(trial.args(["--backend", "cd . && true && echo it was checked && false"]), 1);
    assert!(printed.contains("it was checked"));
}

/// Gets a Ctrl-C when it is dropped.
struct Interruptible(Child);

impl Drop for Interruptible {
    fn drop(&mut self) {
        signal("INT", &self.0.id().to_string());
        self.0.wait().unwrap();
    }
}

/// A trial in mid-play.
struct Running {
    lab: Child,
    /// Kept open, so that the lab can go on printing.
    _progress: Lines<BufReader<ChildStderr>>,
    servers: Vec<String>,
}

fn start_trial(bench: &Bench) -> Running {
    let mut command = bench.trial_command("", "duration_s = 6");
    let mut lab = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("60 sessions")));
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", lab.id())).unwrap();
    let servers: Vec<_> = children.split_whitespace().filter(|id| is_server(id)).collect();
    assert_eq!(servers.len(), 4);
    Running { servers: servers.into_iter().map(String::from).collect(), lab, _progress: progress }
}

/// A process that has ended, and waits only to be reaped, has no command line.
fn is_server(id: &str) -> bool {
    fs::read_to_string(format!("/proc/{id}/cmdline")).is_ok_and(|line| line.contains("\0serve\0"))
}

fn signal(name: &str, id: &str) {
    run(Command::new("sh").args(["-c", &format!("kill -{name} {id}")]), 0);
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(20), "never: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn has_workspace(directory: &Path) -> bool {
    let mut names = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
    names.any(|name| name.to_string_lossy().starts_with("surefoot-trial-"))
}

#[test]
fn a_lab_that_is_interrupted_or_killed_leaves_nothing_behind() {
    for name in ["INT", "KILL"] {
        let bench = Bench::new();
        let mut trial = start_trial(&bench);
        assert!(has_workspace(&bench.path("")));
        signal(name, &trial.lab.id().to_string());
        assert!(!trial.lab.wait().unwrap().success());
        eventually("the servers ended", || !trial.servers.iter().any(|id| is_server(id)));
        eventually("the directory went", || !has_workspace(&bench.path("")));
    }
}

#[test]
fn a_server_that_ends_unasked_fails_the_run_and_its_logs_are_kept() {
    let bench = Bench::new();
    let trial = start_trial(&bench);
    signal("KILL", &trial.servers[0]);
    let output = trial.lab.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("ended unasked"));
    assert!(has_workspace(&bench.path("")));
}

#[test]
fn observers_are_fed_through_a_kill() {
    let kill = "duration_s = 8\nfault = [{ at_s = 2, action = 'kill' }]";
    let report = Bench::new().trial("--observers", kill);
    report.assert_played_through(0);
    assert!(report.get("/observers/feed_frames") >= 40.0);
    assert!(report.get("/observers/sightings") > report.get("/observers/feed_frames"));
    assert!(report.get("/observers/scrapes") >= 18.0);
}
