//! Five servers, two relays, the store and perhaps etcd, as processes on loopback, and how each is broken.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::CpuSet;

use super::slowdown::{Slowdown, set_a_core_aside};
use crate::schedule::{Action, Schedule};

const SERVERS: [u8; 5] = [1, 2, 3, 4, 5];
const RELAYS: [u8; 2] = [1, 2];
const MEMBERS: [u8; 3] = [1, 2, 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Server(u8),
    Relay(u8),
    Etcd(u8),
    Store,
    Load,
}

/// Its processes are killed when it is dropped.
pub struct Cluster {
    binaries: PathBuf,
    directory: PathBuf,
    settings: Vec<String>,
    running: BTreeMap<Part, Child>,
    slowed: BTreeMap<Part, Slowdown>,
    hogs_core: Option<CpuSet>,
}

/// Each process of the witness has a block of loopback addresses of its own.
fn address(part: Part) -> Ipv4Addr {
    let last = match part {
        Part::Server(number) => number,
        Part::Relay(number) => 10 + number,
        Part::Etcd(number) => 20 + number,
        Part::Load => 30,
        Part::Store => 31,
    };
    Ipv4Addr::from_bits(0x7f80_0000 | (std::process::id() % (1 << 14)) << 8 | u32::from(last))
}

fn listed(parts: impl IntoIterator<Item = Part>, form: impl Fn(Ipv4Addr) -> String) -> Vec<String> {
    parts.into_iter().map(address).map(form).collect()
}

pub fn admin_addresses() -> Vec<String> {
    listed(SERVERS.map(Part::Server), |ip| format!("{ip}:7600"))
}

pub fn tool(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Drops what matches, as it arrives. Only ever called inside a network namespace of our own.
pub fn filter(matches: &str) -> Result<()> {
    let chain =
        "add table ip witness; add chain ip witness in { type filter hook input priority 0; }";
    tool(Command::new("nft").arg(format!("{chain}; add rule ip witness in {matches} drop")))
}

/// A dead machine does not say that its ports are closed.
pub fn heal() -> Result<()> {
    tool(Command::new("nft").arg("add table ip witness; flush table ip witness"))?;
    filter("ip protocol icmp")
}

impl Cluster {
    pub fn start(
        binaries: &Path,
        directory: &Path,
        schedule: &Schedule,
        session_limit: usize,
    ) -> Result<Cluster> {
        let members = listed(MEMBERS.map(Part::Etcd), |ip| format!("http://{ip}:2379"));
        let mut settings = vec![
            match schedule.etcd {
                true => format!("coordinator.etcd={members:?}"),
                false => "coordinator.dir=coordinator".into(),
            },
            format!("relays={:?}", listed(RELAYS.map(Part::Relay), |ip| format!("{ip}:7900"))),
            format!("node.max_sessions_per_worker={session_limit}"),
            format!("node.founding_servers={}", SERVERS.len()),
            format!("store.url=surefoot://{}:7800", address(Part::Store)),
            "cluster.shards=160".into(),
        ];
        settings.extend(schedule.set.iter().cloned());
        let has_hogs = schedule.steps.iter().any(|step| matches!(step.1, Action::Hog(_)));
        let mut cluster = Cluster {
            binaries: binaries.into(),
            directory: directory.into(),
            settings,
            running: BTreeMap::new(),
            slowed: BTreeMap::new(),
            hogs_core: has_hogs.then(set_a_core_aside).transpose()?,
        };
        tool(cluster.command("surefoot").args(["secrets", "secrets.toml"]))?;
        let secrets = fs::read_to_string(cluster.directory.join("secrets.toml"))?;
        let relays = secrets.lines().find(|line| line.starts_with("relays"));
        fs::write(cluster.directory.join("relay.toml"), relays.context("no secret for relays")?)?;
        let members = MEMBERS.map(Part::Etcd).into_iter().filter(|_| schedule.etcd);
        cluster.launch(Part::Store, &[])?;
        for part in members.chain(SERVERS.map(Part::Server)).chain(RELAYS.map(Part::Relay)) {
            cluster.launch(part, &[])?;
        }
        Ok(cluster)
    }

    fn command(&self, binary: &str) -> Command {
        let mut command = Command::new(self.binaries.join(binary));
        command.current_dir(&self.directory);
        command
    }

    pub fn launch(&mut self, part: Part, more: &[String]) -> Result<()> {
        let ip = address(part);
        let (mut command, arguments) = match part {
            Part::Server(id) => {
                let settings: String = self
                    .settings
                    .iter()
                    .map(|it| format!(" --set {}", it.replace(' ', "")))
                    .collect();
                let ports = format!(
                    "--set players.bind={ip}:7000 --set peers.bind={ip}:7300 --set admin.bind={ip}:7600"
                );
                let arguments = format!(
                    "serve --id {id} --data disk-{id} --secrets secrets.toml {ports}{settings}"
                );
                (self.command("surefoot"), arguments)
            }
            Part::Relay(_) => {
                let servers =
                    listed(SERVERS.map(Part::Server), |ip| format!("{ip}:7000")).join(",");
                let ports = format!("--players {ip}:7900 --admin {ip}:7899");
                (
                    self.command("surefoot"),
                    format!("relay --servers {servers} --secrets relay.toml {ports}"),
                )
            }
            Part::Etcd(_) => {
                let all = listed(MEMBERS.map(Part::Etcd), |ip| format!("{ip}=http://{ip}:2380"))
                    .join(",");
                let arguments = format!(
                    "--name {ip} --initial-cluster {all} --listen-peer-urls http://{ip}:2380 \
                     --initial-advertise-peer-urls http://{ip}:2380 --listen-client-urls http://{ip}:2379 \
                     --advertise-client-urls http://{ip}:2379 --heartbeat-interval=50 --election-timeout=300 \
                     --pre-vote=true"
                );
                (Command::new("etcd"), arguments)
            }
            Part::Store => {
                let arguments =
                    format!("store --bind {ip}:7800 --data store --secrets secrets.toml");
                (self.command("surefoot"), arguments)
            }
            Part::Load => {
                let cluster = admin_addresses().join(",");
                let arguments = format!(
                    "load load.toml --cluster {cluster} --secrets secrets.toml --rigour safety"
                );
                (self.command("surefoot-lab"), arguments)
            }
        };
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.directory.join(format!("{part:?}.log")))?;
        command.args(arguments.split_whitespace()).args(more).current_dir(&self.directory);
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        self.running.insert(part, child.with_context(|| format!("cannot start {part:?}"))?);
        Ok(())
    }

    fn signal(&self, part: Part, signal: Signal) {
        if let Some(child) = self.running.get(&part) {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    fn slow(&mut self, part: Part, how: impl FnOnce(Pid) -> Result<Slowdown>) -> Result<()> {
        self.slowed.remove(&part);
        let child = self.running.get(&part).with_context(|| format!("{part:?} is not running"))?;
        self.slowed.insert(part, how(Pid::from_child(child))?);
        Ok(())
    }

    fn await_end(&mut self, part: Part) -> Result<()> {
        self.slowed.remove(&part);
        self.running.remove(&part).map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    /// Does one thing to the server or relay with that number.
    pub fn strike(&mut self, action: Action, number: u8, rng: &mut SmallRng) -> Result<()> {
        let (server, relay) = (Part::Server(number), Part::Relay(number));
        let (disk, copy) = (format!("disk-{number}"), format!("copy-{number}"));
        let (disk, copy) = (self.directory.join(disk), self.directory.join(copy));
        let peers = |end| format!("ip {end} {} udp dport 7300", address(server));
        if matches!(
            action,
            Action::Start | Action::OldDisk | Action::EmptyDisk | Action::DamageDisk
        ) {
            self.await_end(server)?;
        }
        match action {
            Action::Kill => self.signal(server, Signal::KILL),
            Action::Stop => self.signal(server, Signal::TERM),
            Action::Freeze => self.signal(server, Signal::STOP),
            Action::Thaw => self.signal(server, Signal::CONT),
            Action::Stutter(stopped_ms, running_ms) => {
                self.slow(server, |process| {
                    Ok(Slowdown::stutter(process, stopped_ms, running_ms))
                })?;
            }
            Action::Hog(hogs) => {
                let core = self.hogs_core.context("no core was set aside")?;
                self.slow(server, |process| Slowdown::hog(process, core, hogs))?;
            }
            Action::Recover => drop(self.slowed.remove(&server)),
            Action::Start => self.launch(server, &[])?,
            // As a live backup would: files may come and go under it.
            Action::CopyDisk => drop(tool(Command::new("cp").arg("-a").args([&disk, &copy]))),
            Action::OldDisk => fs::remove_dir_all(&disk).and_then(|()| fs::rename(copy, disk))?,
            Action::EmptyDisk => fs::remove_dir_all(disk)?,
            Action::DamageDisk => damage(&disk, rng)?,
            Action::Isolate => filter(&peers("saddr")).and_then(|()| filter(&peers("daddr")))?,
            Action::Mute => filter(&peers("saddr"))?,
            Action::Deafen => filter(&peers("daddr"))?,
            Action::Flake => ["saddr", "daddr"]
                .into_iter()
                .try_for_each(|end| filter(&format!("{} numgen random mod 3 0", peers(end))))?,
            Action::KillRelay => self.signal(relay, Signal::KILL),
            Action::StartRelay => self.await_end(relay).and_then(|()| self.launch(relay, &[]))?,
            _ => anyhow::bail!("{action:?} takes no numbers"),
        }
        Ok(())
    }

    pub fn signal_etcd(&self, only_leader: bool, signal: Signal) -> Result<()> {
        let http = reqwest::blocking::Client::builder().no_proxy().build()?;
        for member in MEMBERS.map(Part::Etcd) {
            let metrics =
                || http.get(format!("http://{}:2379/metrics", address(member))).send()?.text();
            if !only_leader {
                self.signal(member, signal);
            } else if metrics()?.contains("\netcd_server_is_leader 1") {
                self.signal(member, signal);
                return Ok(());
            }
        }
        ensure!(!only_leader, "etcd has no leader");
        Ok(())
    }

    /// Fails if a process has given up or panicked: a fault never asks that of it.
    pub fn expect_no_failure(&mut self) -> Result<()> {
        self.slowed.clear();
        for (part, child) in self.running.iter_mut().filter(|(part, _)| **part != Part::Load) {
            use std::os::unix::process::ExitStatusExt;
            if let Some(status) = child.try_wait()? {
                let was_killed = status.signal() == Some(Signal::KILL.as_raw());
                ensure!(status.success() || was_killed, "{part:?} ended with {status}");
            }
        }
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.slowed.clear();
        self.running.values_mut().for_each(|child| drop(child.kill()));
        self.running.values_mut().for_each(|child| drop(child.wait()));
    }
}

fn damage(path: &Path, rng: &mut SmallRng) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| damage(&entry?.path(), rng));
    }
    let mut bytes = fs::read(path)?;
    if bytes.len() > 4096 {
        bytes.truncate(bytes.len() - rng.random_range(0..2048));
        for _ in 0..4 {
            let spot = rng.random_range(0..bytes.len());
            bytes[spot] ^= 0x10;
        }
        fs::write(path, bytes)?;
    }
    Ok(())
}
