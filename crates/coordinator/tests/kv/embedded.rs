//! The log file, under writers that are frozen, killed or cut short.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use surefoot_coordinator::{Config, Coordinator, Kv};
use surefoot_types::map::ServerId;

use crate::{contract, version, wait_until, write};

const RACER_DIR: &str = "RACER_DIR";

fn connect(dir: &Path) -> Kv {
    Kv::connect(&Config::embedded(dir), None).unwrap()
}

fn logs(dir: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    all.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with("log-")).collect()
}

#[test]
fn keeps_the_contract() {
    contract::check(&Config::embedded(tempfile::tempdir().unwrap().path()));
}

#[test]
fn half_a_line_costs_only_its_own_writes() {
    let dir = tempfile::tempdir().unwrap();
    let kv = connect(dir.path());
    kv.settle(&write("key", 0, "before")).unwrap();
    let mut log = OpenOptions::new().append(true).open(&logs(dir.path())[0]).unwrap();
    log.write_all(b"\n0badf00d {\"writes\":[{\"key\":\"key\",\"expected\":1,\"val").unwrap();
    assert_eq!(kv.settle(&write("key", 1, "after")).unwrap().value, "after");
    assert_eq!(connect(dir.path()).get("key"), kv.get("key"));
}

#[test]
fn a_hole_in_the_history_is_an_error_and_no_rollback() {
    let dir = tempfile::tempdir().unwrap();
    let kv = connect(dir.path());
    kv.settle(&write("key", 0, "first")).unwrap();
    kv.settle(&write("key", 1, "second")).unwrap();
    drop(kv);
    let log = &logs(dir.path())[0];
    fs::write(log, fs::read_to_string(log).unwrap().replace("first", "fir5t")).unwrap();
    let error = Kv::connect(&Config::embedded(dir.path()), None).err().unwrap();
    assert!(format!("{error:#}").contains("version 1 of `key` is missing"), "{error:#}");
}

#[test]
fn a_write_that_another_process_has_only_just_seen_is_not_taken_for_lost() {
    let (dir, id) = (tempfile::tempdir().unwrap(), ServerId(1));
    let connect = || Coordinator::connect(&Config::embedded(dir.path()), None).unwrap();
    let (ending, starting) = (connect(), connect());
    for _ in 0..20 {
        ending.bookmark(id).unwrap();
        let lost = starting.catch_up_and_find_lost_write(id, &ending.versions_for(id));
        assert_eq!(lost.unwrap(), None);
    }
}

#[test]
fn no_single_rotten_byte_loses_a_write() {
    let dir = tempfile::tempdir().unwrap();
    let written = connect(dir.path()).settle(&write("key", 0, "its last write")).unwrap();
    let log = fs::read(&logs(dir.path())[0]).unwrap();
    for at in 0..log.len() {
        let (copy, mut rotten) = (tempfile::tempdir().unwrap(), log.clone());
        rotten[at] ^= 1;
        fs::write(copy.path().join("log-1"), rotten).unwrap();
        assert_eq!(connect(copy.path()).get("key").as_ref(), Some(&written), "byte {at}");
    }
}

#[test]
fn a_log_that_is_replaced_or_overwritten_by_a_copy_is_never_written_again() {
    for is_replaced in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let (kv, log) = (connect(dir.path()), dir.path().join("log-1"));
        let copy = fs::read(&log).unwrap();
        kv.settle(&write("key", 0, "value")).unwrap();
        if is_replaced {
            fs::remove_file(&log).unwrap();
        }
        fs::write(&log, copy).unwrap();
        wait_until("it notices", || !kv.is_reachable());
        let error = kv.settle(&write("key", 1, "forked")).unwrap_err();
        assert!(format!("{error:#}").contains("restored from a copy"), "{error:#}");
    }
}

/// This test again, in a process of its own, where it races for ever and notes what it sees.
struct Racer(Child);

impl Racer {
    fn start(dir: &Path) -> Racer {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("frozen_and_killed_writers").env(RACER_DIR, dir).stdout(Stdio::null());
        Racer(command.spawn().unwrap())
    }

    fn race(dir: &Path) -> ! {
        let (kv, me) = (connect(dir), std::process::id());
        let mut notes = File::create(dir.join(format!("seen-{me}"))).unwrap();
        // Large, so that lines span pages and the log is rotated often.
        let value = format!("{me:<40000}");
        loop {
            let seen = kv.settle(&write("race", version(&kv, "race"), &value)).unwrap();
            notes
                .write_all(format!("{} {}\n", seen.version, seen.value.trim()).as_bytes())
                .unwrap();
        }
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Racer {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn frozen_and_killed_writers_block_nobody_and_fork_nothing() {
    if let Some(dir) = std::env::var_os(RACER_DIR) {
        Racer::race(Path::new(&dir));
    }
    let dir = tempfile::tempdir().unwrap();
    let watcher = connect(dir.path());
    let mut racers = [(); 3].map(|()| Racer::start(dir.path()));
    for round in 0..20 {
        racers[round % 3].signal(Signal::STOP);
        racers[(round + 1) % 3] = Racer::start(dir.path());
        let goal = version(&watcher, "race") + 40;
        wait_until("the others get on", || version(&watcher, "race") >= goal);
        racers[round % 3].signal(Signal::CONT);
    }
    drop(racers);

    let mut winners = BTreeMap::new();
    for path in fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path()) {
        if path.to_str().unwrap().contains("seen-") {
            for (version, by) in
                fs::read_to_string(path).unwrap().lines().flat_map(|it| it.split_once(' '))
            {
                let first = winners.entry(version.parse::<u32>().unwrap()).or_insert(by.to_owned());
                assert_eq!(first, by, "version {version} had two values");
            }
        }
    }
    assert!(version(&connect(dir.path()), "race") >= *winners.last_key_value().unwrap().0);
    let left = logs(dir.path());
    assert!(left.len() <= 2 && !left[0].ends_with("log-1"), "it was not compacted: {left:?}");
}
