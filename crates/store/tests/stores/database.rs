//! A real PostgreSQL server of a test's own, with TLS, passwords, and a user that is no superuser.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use surefoot_store::{Client, Config, Credentials};
use tempfile::TempDir;

use crate::subject::wait_for;

pub const PASSWORD: &str = "open sesame";
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

pub struct Database {
    pub port: u16,
    server: Child,
    dir: TempDir,
}

impl Database {
    pub fn start() -> Database {
        let dir = directory();
        let flags =
            "--no-sync --locale=C -U postgres --auth-local=trust --auth-host=scram-sha-256 data";
        run(tool("initdb", dir.path()).args(flags.split(' ')));
        fs::write(dir.path().join("data/postgresql.auto.conf"), "fsync = off\n").unwrap();
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        for (name, text) in [("crt", made.cert.pem()), ("key", made.signing_key.serialize_pem())] {
            let file = dir.path().join("data/server").with_extension(name);
            fs::write(&file, text).unwrap();
            fs::set_permissions(&file, fs::Permissions::from_mode(0o600)).unwrap();
            give_away(&file);
        }
        let database = Database::run_in(dir);
        database.sql_in("postgres", &format!("create role surefoot login password '{PASSWORD}'"));
        database.sql_in("postgres", "create database surefoot owner surefoot");
        database
    }

    /// Starts a standby, and has every commit wait for it.
    pub fn add_standby(&self) -> Database {
        let dir = directory();
        run(self
            .connected("pg_basebackup")
            .args(["-NRc", "fast", "-D"])
            .arg(dir.path().join("data")));
        let standby = Database::run_in(dir);
        self.set("synchronous_standby_names", "*");
        let state = || self.sql("select sync_state from pg_stat_replication");
        wait_for("the standby", || (state() == "sync").then_some(()));
        standby
    }

    fn run_in(dir: TempDir) -> Database {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let database = Database { port, server: spawn(dir.path(), port), dir };
        database.await_readiness();
        database
    }

    /// Crashes it, and starts it again on the same files and port.
    pub fn restart(&mut self) {
        kill_process(Pid::from_child(&self.server), Signal::QUIT).unwrap();
        self.server.wait().unwrap();
        self.server = spawn(self.dir.path(), self.port);
        self.await_readiness();
    }

    fn await_readiness(&self) {
        let is_ready = || self.connected("pg_isready").output().unwrap().status.success();
        wait_for("PostgreSQL", || is_ready().then_some(()));
    }

    /// For a client of `hosts`, which must have this one's certificate.
    pub fn config(&self, hosts: &[&Database]) -> Config {
        let hosts: Vec<_> = hosts.iter().map(|it| format!("127.0.0.1:{}", it.port)).collect();
        let url = format!("postgres://surefoot@{}/surefoot", hosts.join(","));
        Config { url, ca: Some(self.file("data/server.crt")), allow_unsafe_commits: true }
    }

    pub fn client(&self) -> Client {
        client(&self.config(&[self]), PASSWORD)
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Runs statements as the superuser, and gives what they print.
    pub fn sql(&self, statements: &str) -> String {
        self.sql_in("surefoot", statements)
    }

    pub fn sql_in(&self, database: &str, statements: &str) -> String {
        run(self.connected("psql").args(["-XqAt", "-d", database, "-c", statements]))
    }

    pub fn set(&self, setting: &str, value: &str) {
        self.sql(&format!("alter system set {setting} = '{value}'"));
        self.sql("select pg_reload_conf()");
    }

    /// One of PostgreSQL's programs, as a client of this server.
    pub fn connected(&self, program: &str) -> Command {
        let mut command = tool(program, self.dir.path());
        command.args(["-U", "postgres", "-p", &self.port.to_string(), "-h"]).arg(self.dir.path());
        command
    }

    /// Freezes or wakes all of its processes.
    pub fn set_frozen(&self, frozen: bool) {
        let signal = if frozen { Signal::STOP } else { Signal::CONT };
        kill_process(Pid::from_child(&self.server), signal).ok();
        let parent = self.server.id().to_string();
        for entry in fs::read_dir("/proc").unwrap().flatten() {
            let stat = fs::read_to_string(entry.path().join("stat")).unwrap_or_default();
            if stat.rsplit_once(") ").and_then(|it| it.1.split(' ').nth(1)) == Some(&parent) {
                let id = entry.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
                id.map(|id| kill_process(id, signal));
            }
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.set_frozen(false);
        kill_process(Pid::from_child(&self.server), Signal::QUIT).unwrap();
        self.server.wait().unwrap();
    }
}

fn spawn(dir: &Path, port: u16) -> Child {
    let mut command = tool("postgres", dir);
    command.args(["-D", "data", "-h", "127.0.0.1", "-l", "-p", &port.to_string(), "-k"]);
    command.arg(dir).stderr(Stdio::null()).spawn().unwrap()
}

pub fn client(config: &Config, password: &str) -> Client {
    Client::new(config, Credentials { peers: Vec::new(), password: Some(password.into()) }).unwrap()
}

pub fn run(command: &mut Command) -> String {
    let output = command.output().expect("`cargo xtask install` gets PostgreSQL");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

fn directory() -> TempDir {
    let dir = TempDir::new().unwrap();
    give_away(dir.path());
    dir
}

fn give_away(path: &Path) {
    if geteuid().is_root() {
        chown(path, Some(NOBODY), Some(NOBODY)).unwrap();
    }
}

/// Debian keeps the server's programs out of the path.
fn tool(name: &str, dir: &Path) -> Command {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let found = versions.map(|it| it.path().join("bin").join(name)).filter(|it| it.exists()).max();
    let mut command = Command::new(found.unwrap_or(name.into()));
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command.current_dir(dir).env("HOME", dir);
    command
}
