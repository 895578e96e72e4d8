//! One server over all its starts: its process, its disk, and what it has spent.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use surefoot_node::map::Incarnation;
use surefoot_server::{AdminClient, Config, Metrics};

use super::clock::WallClock;
use super::disk::Disk;
use super::enforcer::Enforcer;
use super::process::Process;
use super::quota;
use super::shaper::{Direction, Shaper};

/// A server that is asked to stop and takes longer than this has failed.
const STOP_LIMIT: Duration = Duration::from_secs(30);

/// What the lab has done to a server's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    /// Started, but not yet in the cluster's list of members.
    Starting,
    Running,
    /// Asked to stop at this time, and still handing over.
    Stopping(Instant),
    Down,
}

/// Running totals.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Spent {
    pub cpu_s: f64,
    pub replication_bytes: f64,
    pub disk_bytes: f64,
    /// The shards that it became the owner of, by cause.
    pub moves: BTreeMap<String, u64>,
}

/// One machine's server.
pub struct Server {
    pub config: Config,
    pub admin: AdminClient,
    pub clock: WallClock,
    pub life: Life,
    /// How many partitions now cut it off from the cluster.
    pub partitions: u32,
    /// How many faults have been aimed at it.
    pub faults_suffered: u32,
    /// Before `process`, so that it is thawed first when both are dropped.
    pub disk: Disk,
    /// Before `shapers`, which it uses until it is dropped.
    jitter: Option<Enforcer>,
    pub shapers: Vec<(Direction, Shaper)>,
    quota: Option<Enforcer>,
    process: Option<Process>,
    paused: bool,
    draining: bool,
    command: Command,
    log: PathBuf,
    incarnation: Incarnation,
    spent_before: Spent,
    spent_now: Spent,
}

impl Server {
    /// A server that is down.
    pub fn new(
        config: Config,
        command: Command,
        log: PathBuf,
        disk: Disk,
        clock: WallClock,
        admin: AdminClient,
    ) -> Server {
        Server {
            config,
            admin,
            clock,
            life: Life::Down,
            partitions: 0,
            faults_suffered: 0,
            disk,
            shapers: Vec::new(),
            jitter: None,
            quota: None,
            process: None,
            paused: false,
            draining: false,
            command,
            log,
            incarnation: Incarnation(0),
            spent_before: Spent::default(),
            spent_now: Spent::default(),
        }
    }

    /// Starts a new process. The last one must have been buried.
    pub fn start(&mut self) -> Result<()> {
        self.spent_before = self.spent();
        self.spent_now = Spent::default();
        self.process = Some(Process::start(&mut self.command, &self.log)?);
        (self.life, self.paused, self.draining) = (Life::Starting, false, false);
        Ok(())
    }

    /// Ends the last process, and says whether it is gone and can no longer touch the disk.
    /// It does not wait, because the kernel takes 20 ms to close each AF_XDP socket.
    pub fn bury(&mut self) -> Result<bool> {
        self.disk.set_frozen(false)?;
        self.signal(Signal::KILL);
        self.process.take_if(|process| process.exit_status().is_some());
        Ok(self.process.is_none())
    }

    /// Stops it in its tracks, for good.
    pub fn die(&mut self) {
        self.lift_cpu_limit();
        self.signal(Signal::STOP);
        self.life = Life::Down;
    }

    /// Asks it to hand over and end.
    pub fn stop(&mut self) {
        if self.life != Life::Down {
            self.signal(Signal::TERM);
            self.life = Life::Stopping(Instant::now());
        }
    }

    /// Asks it to hand over, and to take nothing more until its next start.
    pub fn drain(&mut self) -> Result<()> {
        self.draining = true;
        Ok(self.admin.drain(self.config.id)?)
    }

    /// Freezes or wakes it.
    pub fn set_paused(&mut self, paused: bool) {
        self.lift_cpu_limit();
        if self.life != Life::Down {
            self.signal(if paused { Signal::STOP } else { Signal::CONT });
            self.paused = paused;
        }
    }

    /// Gives it so many CPU seconds in each second, until that is lifted or it is paused or killed.
    pub fn limit_cpu(&mut self, cores: f64) -> Result<()> {
        self.lift_cpu_limit();
        let pid = self.process.as_mut().and_then(Process::pid).filter(|_| self.is_answering());
        self.quota = pid.map(|pid| quota::limit(pid, cores)).transpose()?;
        Ok(())
    }

    /// Stops it for each of `hiccups`, until its CPU's limit is lifted or it is paused or killed.
    pub fn stall(
        &mut self,
        hiccups: impl Iterator<Item = [Duration; 2]> + Send + 'static,
    ) -> Result<()> {
        ensure!(
            self.quota.is_none(),
            "another fault limits the CPU of server {}",
            self.config.id.0
        );
        if let Some(pid) =
            self.process.as_mut().and_then(Process::pid).filter(|_| self.is_answering())
        {
            let set_stopped = quota::brake(pid)?;
            self.quota = Some(Enforcer::of_hiccups(hiccups, move |stop| {
                set_stopped(stop);
                Ok(())
            })?);
        }
        Ok(())
    }

    /// Holds its datagrams up, both ways, for each of `hiccups`.
    pub fn begin_jitter(
        &mut self,
        hiccups: impl Iterator<Item = [Duration; 2]> + Send + 'static,
    ) -> Result<()> {
        ensure!(self.jitter.is_none(), "server {} has `jitter` already", self.config.id.0);
        let gate = Shaper::gate([self.shaper(Direction::Out)?, self.shaper(Direction::In)?]);
        // A `tc` that fails must fail the run, even if this fault never ends.
        gate(true).and(gate(false))?;
        self.jitter = Some(Enforcer::of_hiccups(hiccups, gate)?);
        Ok(())
    }

    pub fn end_jitter(&mut self) -> Result<()> {
        self.jitter.take().map_or(Ok(()), |mut it| it.end())
    }

    pub fn lift_cpu_limit(&mut self) {
        self.quota = None;
    }

    /// Its CPU time so far, over all its starts.
    pub fn cpu_s(&self) -> f64 {
        let running = self.process.as_ref().and_then(Process::cpu_s);
        self.spent_before.cpu_s + running.unwrap_or(self.spent_now.cpu_s)
    }

    /// One direction of its link.
    pub fn shaper(&self, direction: Direction) -> Result<&Shaper> {
        let found = self.shapers.iter().find(|(it, _)| *it == direction);
        found.map(|(_, shaper)| shaper).context("its link was not prepared for a throttle")
    }

    /// Whether its HTTP API should answer.
    pub fn is_answering(&self) -> bool {
        matches!(self.life, Life::Starting | Life::Running) && !self.paused
    }

    /// Whether it is a full member of the cluster.
    pub fn is_present(&self) -> bool {
        self.life == Life::Running && !self.paused && !self.draining && self.partitions == 0
    }

    /// Whether its process has ended although it should be running.
    pub fn has_crashed(&mut self) -> bool {
        self.is_answering() && self.process.as_mut().and_then(Process::exit_status).is_some()
    }

    /// Notices if the process has ended, and complains unless it did so as asked.
    pub fn watch(&mut self) -> Option<String> {
        let ending = self.process.as_mut()?.exit_status();
        let complaint = match (self.life, ending) {
            (Life::Down, _) => return None,
            (Life::Stopping(_), Some(ending)) if ending.success() => None,
            (Life::Stopping(_), Some(ending)) => Some(format!("did not stop cleanly ({ending})")),
            (Life::Stopping(since), None) if since.elapsed() > STOP_LIMIT => {
                Some(format!("had not stopped after {STOP_LIMIT:?}"))
            }
            (_, Some(ending)) => Some(format!("ended unasked ({ending})")),
            (_, None) => return None,
        };
        self.die();
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        let last_words: Vec<_> = log.lines().rev().take(3).collect();
        let last_words = last_words.into_iter().rev().collect::<Vec<_>>().join(" / ");
        Some(format!("server {} {}: {last_words}", self.config.id.0, complaint?))
    }

    /// Notes its CPU time, and gives its resident memory.
    pub fn read_usage(&mut self) -> u64 {
        let running = self.process.as_ref().filter(|_| self.life != Life::Down);
        running.and_then(Process::usage).map_or(0, |usage| {
            self.spent_now.cpu_s = usage.cpu_s;
            usage.rss_bytes
        })
    }

    /// Brings [`Self::spent`] up to date. Call it before the process goes, with its counters.
    pub fn read_meters(&mut self) {
        self.read_usage();
        if self.is_answering()
            && let Ok(metrics) = self.admin.metrics()
        {
            let replication = metrics.sum("surefoot_sent_bytes_total", &[("link", "peers")]);
            self.spent_now.replication_bytes = replication;
            self.spent_now.disk_bytes = metrics.sum("surefoot_disk_written_bytes_total", &[]);
            self.spent_now.moves = moves(&metrics);
        }
    }

    /// Over all its starts, as last read.
    pub fn spent(&self) -> Spent {
        self.spent_before.clone().plus(self.spent_now.clone())
    }

    pub(super) fn seen_as(&mut self, incarnation: Incarnation) {
        if self.life == Life::Starting && incarnation > self.incarnation {
            self.life = Life::Running;
        }
        self.incarnation = self.incarnation.max(incarnation);
    }

    pub fn signal(&mut self, signal: Signal) {
        self.process.iter_mut().for_each(|process| process.signal(signal));
    }
}

/// Adds the workers' takeovers up by their `cause` label, or without one, by their kind.
fn moves(metrics: &Metrics) -> BTreeMap<String, u64> {
    let mut moves = BTreeMap::new();
    for (labels, count) in metrics.series("surefoot_moves_total") {
        let cause = labels.split_once("cause=\"").and_then(|(_, rest)| rest.split('"').next());
        *moves.entry(cause.unwrap_or_default().into()).or_default() += count as u64;
    }
    moves
}

impl Spent {
    /// The moves that came after `earlier`.
    pub fn moves_since(&self, earlier: &Spent) -> BTreeMap<String, u64> {
        let before = |cause| earlier.moves.get(cause).copied().unwrap_or(0);
        self.moves.iter().map(|(cause, count)| (cause.clone(), count - before(cause))).collect()
    }

    pub fn plus(mut self, other: Spent) -> Spent {
        for (cause, count) in other.moves {
            *self.moves.entry(cause).or_default() += count;
        }
        Spent {
            moves: self.moves,
            cpu_s: self.cpu_s + other.cpu_s,
            replication_bytes: self.replication_bytes + other.replication_bytes,
            disk_bytes: self.disk_bytes + other.disk_bytes,
        }
    }
}
