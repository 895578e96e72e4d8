//! Every command that runs for long takes signals in the same way, as PID 1 too.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use surefoot_server::Secrets;

use crate::rig::Rig;
use crate::views::Running;
use crate::wait_until;

const KEEP_THE_DISKS: i32 = 4;

/// A command that runs as PID 1, as in a container.
struct Contained {
    unshare: Running,
    pid: Pid,
    log: std::path::PathBuf,
}

impl Contained {
    fn start(rig: &Rig, command: &Command) -> Contained {
        let log = rig.file(&format!("{}.out", command.get_args().next().unwrap().display()));
        let mut unshare = Command::new("unshare");
        unshare.args(["--user", "--map-root-user", "--pid", "--kill-child"]);
        unshare.arg(command.get_program()).args(command.get_args()).current_dir(rig.file(""));
        unshare.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let out = File::create(&log).unwrap();
        let unshare =
            Running(unshare.stdout(out.try_clone().unwrap()).stderr(out).spawn().unwrap());
        let (parent, mut pid) = (unshare.0.id(), None);
        wait_until("it handles signals", || {
            let child = fs::read_dir("/proc").unwrap().flatten().find(|process| {
                let status = fs::read_to_string(process.path().join("status"));
                status.is_ok_and(|it| it.contains(&format!("\nPPid:\t{parent}\n")))
            });
            let threads = child.iter().flat_map(|it| fs::read_dir(it.path().join("task")));
            let names = threads.flatten().flatten().flat_map(|it| fs::read(it.path().join("comm")));
            let has_thread = names.into_iter().any(|name| name == b"signals\n");
            pid = child.and_then(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
            has_thread
        });
        Contained { unshare, pid: pid.unwrap(), log }
    }

    fn says(&self, text: &str) {
        wait_until(text, || fs::read_to_string(&self.log).unwrap().contains(text));
    }

    fn stop(mut self, signal: Signal) -> Option<i32> {
        kill_process(self.pid, signal).unwrap();
        wait_until("it ends", || self.unshare.0.try_wait().unwrap().is_some());
        self.unshare.0.wait().unwrap().code()
    }
}

/// `relay`, `view` and `store`, each with the address at which it takes TCP.
fn companions(rig: &Rig) -> [(Command, SocketAddr); 3] {
    let at = |port| SocketAddr::new(rig.configs[0].admin.bind.ip(), port);
    let command = |words: String| rig.command(&Vec::from_iter(words.split(' ')));
    let (seed, [relay, view, store]) =
        (rig.configs[0].players.bind, [1, 2, 3].map(|it| at(27_900 + it)));
    [
        (command(format!("relay --servers={seed} --players={relay} --admin={relay}")), relay),
        (command(format!("view --players={view} --admin={view}")), view),
        (command(format!("store --data=other-store --bind={store}")), store),
    ]
}

#[test]
fn sighup_ends_no_command() {
    let mut rig = Rig::started(2);
    let mut running = companions(&rig).map(|(mut command, address)| {
        let log = rig.file(&format!("{}.log", address.port()));
        let process = Running(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
        wait_until("it listens", || TcpStream::connect(address).is_ok());
        (process, log)
    });
    rig.signal(0, Signal::HUP);
    for (process, _) in &running {
        kill_process(Pid::from_child(&process.0), Signal::HUP).unwrap();
    }
    rig.secrets.admin.extend(Secrets::generate().admin);
    rig.write_secrets();
    wait_until("the server rereads", || rig.log(0).contains("new secrets are in force"));
    for (process, log) in &mut running {
        wait_until("it rereads", || fs::read_to_string(&log).unwrap().contains("new secrets"));
        assert!(process.0.try_wait().unwrap().is_none());
    }
}

#[test]
fn as_pid_1_every_service_stops_when_told() {
    let mut rig = Rig::started(2);
    for signal in [Signal::TERM, Signal::INT] {
        for (command, address) in companions(&rig) {
            let service = Contained::start(&rig, &command);
            wait_until("it listens", || TcpStream::connect(address).is_ok());
            assert_eq!(service.stop(signal), Some(0), "{command:?}");
        }
    }
    rig.kill(1);
    let server = Contained::start(&rig, &rig.serve(1));
    server.says("serving");
    assert_eq!(server.stop(Signal::TERM), Some(0));
}

/// It has saved nobody, so it must not exit with the 0 that lets an operator erase its disks.
#[test]
fn as_pid_1_a_server_that_waits_to_start_stops_when_told() {
    let mut rig = Rig::new(2);
    rig.kill_store();
    let server = Contained::start(&rig, &rig.serve(0));
    kill_process(server.pid, Signal::HUP).unwrap();
    assert_eq!(server.stop(Signal::TERM), Some(KEEP_THE_DISKS));
}
