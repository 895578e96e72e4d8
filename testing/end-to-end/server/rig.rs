//! A cluster of `surefoot serve` processes, each on a loopback address of its own.
//!
//! The addresses come from the test's process ID, so a test has one `Rig` at a time.

use std::fs::{self, OpenOptions};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use surefoot_game::{MENDED_BY_FILE, SessionId};
use surefoot_node::map::ServerId;
use surefoot_server::api::ClusterStatus;
use surefoot_server::config::{CoordinatorConfig, StoreConfig};
use surefoot_server::{AdminClient, Config, Secrets};
use tempfile::TempDir;

use crate::wait_until;

pub struct Rig {
    pub configs: Vec<Config>,
    pub secrets: Secrets,
    /// The program that serves.
    pub program: &'static str,
    running: Vec<Option<Child>>,
    store: Option<Child>,
    dir: TempDir,
}

/// What a command printed: `Ok` with its output, or `Err` with its error.
pub fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(!error.contains("panicked"), "{error}");
    if output.status.success() { Ok(out) } else { Err(error) }
}

pub fn surefoot() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_surefoot"));
    command.env_clear();
    command
}

/// The offset is in libfaketime's form, such as `+1d`.
pub fn with_clock_off_by<'a>(command: &'a mut Command, offset: &str) -> &'a mut Command {
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.envs([("FAKETIME", offset), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")])
}

fn store_address() -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    (Ipv4Addr::new(127, 119, high, low), 27_800).into()
}

impl Rig {
    /// The store runs. The servers are configured, but not started.
    pub fn new(servers: u16) -> Rig {
        let dir = tempfile::tempdir().unwrap();
        let [.., high, low] = std::process::id().to_be_bytes();
        let config = |id: u16| {
            let at = |port| SocketAddr::from((Ipv4Addr::new(127, 120 + id as u8, high, low), port));
            let mut config = Config::new(ServerId(id), dir.path().join(format!("data-{id}")));
            (config.players, config.peers) = (at(27_000).into(), at(27_300).into());
            (config.admin, config.workers) = (at(27_600).into(), 2);
            (config.cluster.shards, config.node.founding_servers) = (Some(32), servers.max(2));
            config.secrets = Some(dir.path().join("secrets.toml"));
            config.coordinator = CoordinatorConfig::embedded(dir.path().join("coordinator"));
            config.store = StoreConfig::embedded(store_address());
            config
        };
        let configs: Vec<_> = (0..servers).map(config).collect();
        let running = configs.iter().map(|_| None).collect();
        let program = env!("CARGO_BIN_EXE_surefoot");
        let secrets = Secrets::generate();
        let mut rig = Rig { configs, program, secrets, running, store: None, dir };
        rig.write_secrets();
        rig.start_store();
        rig
    }

    pub fn started(servers: u16) -> Rig {
        let mut rig = Rig::new(servers);
        rig.start_all();
        rig
    }

    /// Two founders of three, so no shard is handed out.
    pub fn unfounded() -> Rig {
        let mut rig = Rig::new(3);
        (0..2).for_each(|server| rig.start(server));
        // Until then every shard counts as stalled.
        wait_until("both have vouched for the coordinator", || {
            (0..2).all(|server| rig.admin(server).status().is_ok_and(|it| it.coordinator_reachable))
        });
        rig
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write_secrets(&self) {
        fs::write(self.file("draft"), self.secrets.reveal()).unwrap();
        fs::rename(self.file("draft"), self.file("secrets.toml")).unwrap();
    }

    pub fn serve(&self, server: usize) -> Command {
        let file = self.file(&format!("server-{server}.toml"));
        self.configs[server].write(&file).unwrap();
        let mut command = Command::new(self.program);
        command.env_clear().args(["serve", "--stop-with-parent", "--config"]).arg(file);
        command.env(MENDED_BY_FILE, self.file(&format!("mended-{server}")));
        command
    }

    pub fn start(&mut self, server: usize) {
        self.spawn(server, self.serve(server));
    }

    /// Starts it at the same address, under a kernel that gives another boot's ID.
    pub fn start_on_another_machine(&mut self, server: usize) {
        const SCRIPT: &str = r#"mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@""#;
        fs::write(self.file("boot_id"), "another machine\n").unwrap();
        let (serve, mut command) = (self.serve(server), Command::new("unshare"));
        command.args(["--user", "--map-root-user", "--mount", "sh", "-c", SCRIPT]);
        command.arg(self.file("boot_id")).arg(serve.get_program()).args(serve.get_args());
        self.spawn(server, command);
    }

    pub fn start_with_its_clock_off_by(&mut self, server: usize, offset: &str) {
        let mut command = self.serve(server);
        with_clock_off_by(&mut command, offset);
        self.spawn(server, command);
    }

    /// Its clock is off by what the returned file says, from one moment to the next.
    pub fn start_with_a_clock_to_set(&mut self, server: usize) -> PathBuf {
        let (mut command, file) = (self.serve(server), self.file("clock"));
        fs::write(&file, "+0").unwrap();
        with_clock_off_by(&mut command, "").env_remove("FAKETIME");
        command.env("FAKETIME_TIMESTAMP_FILE", &file).env("FAKETIME_CACHE_DURATION", "1");
        self.spawn(server, command);
        file
    }

    pub fn start_to_retire_on_stop(&mut self, server: usize) {
        let mut command = self.serve(server);
        command.arg("--set=retire_on_stop=true");
        self.spawn(server, command);
    }

    fn spawn(&mut self, server: usize, mut command: Command) {
        let log = OpenOptions::new().create(true).append(true).open(self.log_file(server));
        self.running[server] = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    /// Starts the store, with its file in the directory `store`.
    pub fn start_store(&mut self) {
        self.store = Some(self.spawn_store(surefoot(), "store", store_address()));
    }

    pub fn start_store_with_its_clock_off_by(&mut self, offset: &str) {
        let mut command = surefoot();
        with_clock_off_by(&mut command, offset);
        self.store = Some(self.spawn_store(command, "store", store_address()));
    }

    /// Serves the copy of the store that is in the directory `data`, while `work` runs with its URL.
    pub fn with_other_store<T>(&self, data: &str, work: impl FnOnce(&str) -> T) -> T {
        let address = SocketAddr::new(store_address().ip(), 27_801);
        let mut store = self.spawn_store(surefoot(), data, address);
        wait_until("it listens", || std::net::TcpStream::connect(address).is_ok());
        let outcome = work(&StoreConfig::embedded(address).url);
        store.kill().and_then(|()| store.wait()).unwrap();
        outcome
    }

    fn spawn_store(&self, mut command: Command, data: &str, address: SocketAddr) -> Child {
        command.args(["store", "--stop-with-parent", "--secrets=secrets.toml", "--data", data]);
        command.arg(format!("--bind={address}")).current_dir(self.dir.path());
        let log = OpenOptions::new().create(true).append(true).open(self.file("store.log"));
        command.stderr(log.unwrap()).spawn().unwrap()
    }

    pub fn signal_store(&self, signal: Signal) {
        kill_process(Pid::from_child(self.store.as_ref().unwrap()), signal).unwrap();
    }

    pub fn kill_store(&mut self) {
        if let Some(mut store) = self.store.take() {
            store.kill().and_then(|()| store.wait()).unwrap();
        }
    }

    pub fn start_all(&mut self) {
        (0..self.configs.len()).for_each(|server| self.start(server));
        for client in (0..self.configs.len()).map(|server| self.admin(server)) {
            // Two servers cannot protect anything.
            let is_up = |it: ClusterStatus| {
                it.is_protected() || (self.configs.len() == 2 && it.is_repaired())
            };
            wait_until("all is protected", || client.status().is_ok_and(is_up));
        }
    }

    pub fn pid(&self, server: usize) -> Pid {
        Pid::from_child(self.running[server].as_ref().unwrap())
    }

    pub fn signal(&self, server: usize, signal: Signal) {
        kill_process(self.pid(server), signal).unwrap();
    }

    pub fn wait(&mut self, server: usize) -> ExitStatus {
        let child = self.running[server].as_mut().unwrap();
        wait_until("it exits", || child.try_wait().unwrap().is_some());
        self.running[server].take().unwrap().wait().unwrap()
    }

    /// The servers that have exited by themselves.
    pub fn ended(&mut self) -> Vec<usize> {
        let children = self.running.iter_mut().enumerate();
        children.filter_map(|(at, it)| it.as_mut()?.try_wait().unwrap().map(|_| at)).collect()
    }

    pub fn kill(&mut self, server: usize) {
        self.signal(server, Signal::KILL);
        self.wait(server);
    }

    pub fn stop_all(&mut self) {
        (0..self.configs.len()).for_each(|server| self.signal(server, Signal::TERM));
        (0..self.configs.len()).for_each(|server| assert!(self.wait(server).success()));
    }

    /// Leaves an empty coordinator, an empty store and empty disks, for a new cluster.
    pub fn stop_and_erase_all(&mut self) {
        self.stop_all();
        self.kill_store();
        let disks = self.configs.iter().map(|config| config.data.clone());
        for dir in disks.chain(["coordinator", "store"].map(|name| self.file(name))) {
            fs::remove_dir_all(dir).unwrap();
        }
        self.start_store();
    }

    pub fn log(&self, server: usize) -> String {
        fs::read_to_string(self.log_file(server)).unwrap_or_default()
    }

    fn log_file(&self, server: usize) -> PathBuf {
        self.file(&format!("server-{server}.log"))
    }

    /// A client of that server alone.
    pub fn admin(&self, server: usize) -> AdminClient {
        let Config { admin, tls, .. } = &self.configs[server];
        let ca = tls.as_ref().map(|tls| &*tls.ca);
        AdminClient::connect([admin.bind.to_string()], &self.secrets.admin[0], ca).unwrap()
    }

    /// Runs a command against whichever server answers.
    pub fn cli(&self, arguments: &[&str]) -> Result<String, String> {
        run(&mut self.command(arguments))
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let addresses: Vec<_> = self.configs.iter().map(|it| it.admin.bind.to_string()).collect();
        let mut command = surefoot();
        command.args(arguments).env("SUREFOOT_CLUSTER", addresses.join(","));
        command.env("SUREFOOT_SECRETS", "secrets.toml").current_dir(self.dir.path());
        command
    }

    pub fn owner(&self, session: SessionId) -> usize {
        self.admin(0).locate(&[session]).unwrap()[0].owner.unwrap().server.0.into()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for child in self.running.iter_mut().flatten() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
        self.kill_store();
        if std::thread::panicking() {
            (0..self.configs.len()).for_each(|server| println!("{server}:\n{}", self.log(server)));
        }
    }
}
