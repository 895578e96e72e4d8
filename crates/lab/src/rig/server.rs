//! One server over all its starts: its process, its disk, and what it has spent.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use surefoot_node::map::Incarnation;
use surefoot_server::{AdminClient, Config};

use super::clock::WallClock;
use super::disk::Disk;
use super::process::Process;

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
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub cpu_s: f64,
    pub replication_bytes: f64,
    pub disk_bytes: f64,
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
    pub(super) fn new(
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
    pub(super) fn start(&mut self) -> Result<()> {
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
    pub(super) fn die(&mut self) {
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
        if self.life != Life::Down {
            self.signal(if paused { Signal::STOP } else { Signal::CONT });
            self.paused = paused;
        }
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
        }
    }

    /// Over all its starts, as last read.
    pub fn spent(&self) -> Spent {
        self.spent_before.plus(self.spent_now)
    }

    pub(super) fn seen_as(&mut self, incarnation: Incarnation) {
        if self.life == Life::Starting && incarnation > self.incarnation {
            self.life = Life::Running;
        }
        self.incarnation = self.incarnation.max(incarnation);
    }

    pub(super) fn signal(&mut self, signal: Signal) {
        self.process.iter_mut().for_each(|process| process.signal(signal));
    }
}

impl Spent {
    pub fn plus(self, other: Spent) -> Spent {
        Spent {
            cpu_s: self.cpu_s + other.cpu_s,
            replication_bytes: self.replication_bytes + other.replication_bytes,
            disk_bytes: self.disk_bytes + other.disk_bytes,
        }
    }
}
