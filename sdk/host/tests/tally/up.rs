//! `up`, when it or its servers are stopped at a bad moment.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command};

use crate::studio::{Studio, run, wait_until};
use crate::world::{Build, HOST};

struct Up<'a> {
    studio: &'a Studio,
    build: &'a Build,
    process: RefCell<Child>,
}

impl<'a> Up<'a> {
    fn start(studio: &'a Studio, build: &'a Build, flags: &str) -> Self {
        let (mut command, log) = (build.server(), File::create(studio.path("up.log")).unwrap());
        command.arg("up").args(flags.split(' ')).current_dir(studio.path(""));
        let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        Up { studio, build, process: process.into() }
    }

    fn served(self) -> Self {
        wait_until("it serves", || {
            let status =
                self.build.server().arg("status").current_dir(self.studio.path("")).output();
            status.unwrap().status.success()
        });
        self
    }

    fn printed(&self) -> String {
        fs::read_to_string(self.studio.path("up.log")).unwrap()
    }

    fn interrupt(&self) {
        run(
            Command::new("sh").args(["-c", &format!("kill -INT {}", self.process.borrow().id())]),
            0,
        );
        wait_until("it stops", || self.printed().contains("Stopping."));
        self.process.borrow_mut().wait().unwrap();
    }

    /// As the page's button does. Returns the server that was killed, unless that was refused.
    fn kill_owner(&self) -> Option<String> {
        let printed = self.printed();
        let address =
            printed.split("http://").nth(1).unwrap().split(['/', '\n', ' ']).next().unwrap();
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        write!(stream, "POST /play/7/kill-owner HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer.contains("200 OK").then(|| answer.lines().last().unwrap().into())
    }
}

impl Drop for Up<'_> {
    fn drop(&mut self) {
        println!("{}", self.printed());
        let process = self.process.get_mut();
        process.kill().and_then(|()| process.wait()).unwrap();
    }
}

#[test]
fn the_backend_ends_when_up_is_killed() {
    let studio = Studio::new();
    let mut build = Build::new(&studio, "-DVERSION=1");
    build.program = studio.path("game");
    fs::copy(HOST, &build.program).unwrap();
    let (backend, lock) = (studio.path("game-backend"), studio.path("lock"));
    fs::write(&backend, "#!/bin/sh\nexec flock --no-fork lock sleep 60").unwrap();
    fs::set_permissions(&backend, fs::Permissions::from_mode(0o755)).unwrap();
    let runs = || File::open(&lock).is_ok_and(|it| it.try_lock().is_err());
    let up = Up::start(&studio, &build, "--backend --port 31200").served();
    wait_until("the backend runs", runs);
    drop(up);
    wait_until("the backend has ended", || !runs());
}

#[test]
fn a_second_kill_waits_until_the_first_server_is_back() {
    let studio = Studio::new();
    let build = Build::new(&studio, "-DVERSION=1");
    let up = Up::start(&studio, &build, "--port 31300").served();
    let log = studio.path(&format!(".surefoot/server-{}.log", up.kill_owner().unwrap()));
    up.kill_owner().unwrap();
    assert!(fs::read_to_string(log).unwrap().contains("incarnation=2"));
    up.interrupt();
    Up::start(&studio, &build, "--port 31300").served().interrupt();
}

#[test]
fn ctrl_c_ends_a_patch_that_cannot_finish() {
    let studio = Studio::new();
    let [first, next] =
        ["-DVERSION=1", "-DVERSION=2 -DNEVER_STARTS"].map(|it| Build::new(&studio, it));
    Up::start(&studio, &first, "--port 31400").served().interrupt();
    let up = Up::start(&studio, &next, "--port 31400");
    wait_until("it waits", || up.printed().contains("shards are served by this build"));
    up.interrupt();
    assert!(up.printed().contains("cannot patch the saved world"), "{}", up.printed());
}
