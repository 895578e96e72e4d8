//! A server's machine: it runs the server, carries out the faults aimed at it, and meters it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use surefoot_load::scenario::{Action, Fault};
use surefoot_net::thread::allowed_cores;
use surefoot_node::map::ServerId;
use surefoot_server::config::CoordinatorConfig;
use surefoot_server::{AdminClient, Secrets};

use super::barrier::Barrier;
use super::lateness::{Lateness, Reading};
use super::silence::Silence;
use super::stage::Stage;
use super::strikes::Targets;
use super::{etcd, store};
use crate::rig::{self, Direction, Disk, Medium, Process, Server, Shaper, Spent, WallClock};
use crate::trace::{Collected, Collector};
use crate::trial::degrade;
use crate::trial::throttle::{self, MEASURED_FOR};
use crate::wait;

pub const READY_LIMIT: Duration = Duration::from_secs(30);
const WATCH_EVERY: Duration = Duration::from_millis(200);
/// Reading the meters can take a second, and must not delay a fault.
const METER_LEAD: Duration = Duration::from_millis(1_100);
/// A machine that is destroyed from outside is watched from this long before the fault's time.
const EARLIEST_DESTRUCTION: Duration = Duration::from_secs(20);

/// What one server used and suffered during play.
#[derive(Default, Serialize, Deserialize)]
pub struct Served {
    pub spent: Spent,
    pub rss_mb: f64,
    /// While inputs were timed, if it lived to the end.
    pub lateness: Option<Lateness>,
    pub collected: Collected,
    pub failures: Vec<String>,
    pub warnings: Vec<String>,
}

/// The fields are dropped in order, so the server is gone before its machine answers again.
pub struct ServerPart<'a> {
    server: Server,
    silence: Option<Silence>,
    stage: &'a Stage<'a>,
    /// For each throttle, what had been used of its resource a little before.
    readings: BTreeMap<usize, (Instant, f64)>,
    when_timing_began: Option<Reading>,
    served: Served,
}

/// One thing to do. Faults are named by their index in the scenario.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    BeginTiming,
    ReadMeters,
    Measure(usize),
    Undo(usize),
    Strike(usize),
    AwaitDestruction,
}

impl<'a> ServerPart<'a> {
    /// Returns once the server answers.
    pub fn start(stage: &'a Stage, id: ServerId, secrets: &Secrets) -> Result<ServerPart<'a>> {
        Silence::lift();
        let (workspace, mut config) = (stage.workspace, stage.run.config.clone());
        let disk = Disk::create(workspace.disk("server"), Medium::Directory)?;
        let [file, secrets_file] =
            ["server.toml", "secrets.toml"].map(|it| workspace.root().join(it));
        secrets.write(&secrets_file)?;
        (config.id, config.data, config.secrets) = (id, disk.data(), Some(secrets_file));
        config.world.clone_from(&stage.run.keys.world);
        for listen in [&mut config.players, &mut config.peers, &mut config.admin] {
            listen.bind.set_ip(Ipv4Addr::UNSPECIFIED.into());
            listen.advertise = Some(SocketAddr::new(stage.own_address(), listen.bind.port()));
        }
        let members = stage.addresses_of(&stage.roles.etcd);
        config.coordinator =
            CoordinatorConfig::etcd(members.into_iter().map(etcd::client_url).collect::<Vec<_>>());
        config.store = store::config(stage);
        config.write(&file)?;
        let mut command = Process::command(rig::program(None)?, &allowed_cores()?);
        command.args(["serve", "--config"]).arg(file);
        let admin = AdminClient::new(&[config.admin.advertised()], &secrets.admin[0])?;
        let clock = WallClock::new(workspace.root().join("clock"));
        let mut server = Server::new(config, command, workspace.log("server"), disk, clock, admin);
        server.start()?;
        wait::until("the server to answer", READY_LIMIT, || match server.watch() {
            Some(complaint) => bail!(complaint),
            None => Ok(server.admin.metrics().ok()),
        })?;
        let (readings, served) = Default::default();
        Ok(ServerPart { server, silence: None, stage, readings, when_timing_began: None, served })
    }

    /// Makes ready the faults of its link, so that one which cannot be made fails before play.
    pub fn prepare(&mut self, targets: &Targets) -> Result<()> {
        let IpAddr::V4(address) = self.stage.own_address() else { bail!("a fleet needs IPv4") };
        for way in Direction::BOTH {
            if self.own_faults(targets).iter().any(|(_, fault)| degrade::shapes(fault, way)) {
                let interface = interface_towards(self.stage.addresses[&0])?;
                self.server.shapers.push((way, Shaper::create(&interface, 1, address, way)?));
            }
        }
        self.server.read_meters();
        Ok(())
    }

    /// Returns when the scenario's time is up. The server runs on, for the read-back.
    pub fn play(&mut self, start: Instant, targets: &Targets, barrier: &Barrier) -> Result<Served> {
        let (before, end) = (self.server.spent(), self.stage.run.scenario.duration());
        let mut timetable = self.timetable(targets);
        let (admin, one_in) = (self.server.admin.clone(), self.stage.trace_one_in());
        let collector = Collector::start(admin, &self.stage.run.scenario, start, one_in);
        while start.elapsed() < end {
            wait::go_on()?;
            match timetable.first().copied().filter(|(at, _)| *at < start.elapsed() + WATCH_EVERY) {
                Some((at, step)) => {
                    timetable.pop_first();
                    wait::until_instant(start + at)?;
                    let outcome = self.take(step, barrier);
                    let complaint = |error| format!("a fault could not be made: {error:#}");
                    self.served.failures.extend(outcome.err().map(complaint));
                }
                None => std::thread::sleep(WATCH_EVERY / 2),
            }
            self.served.failures.extend(self.server.watch());
            self.served.rss_mb = self.served.rss_mb.max(self.server.read_usage() as f64 / 1e6);
        }
        barrier.set_pulsing(false);
        for (_, step) in timetable.into_iter().filter(|(_, it)| matches!(it, Step::Undo(_))) {
            self.take(step, barrier)?;
        }
        self.server.read_meters();
        self.save_metrics()?;
        let after = self.server.spent();
        let spent = Spent {
            cpu_s: after.cpu_s - before.cpu_s,
            replication_bytes: after.replication_bytes - before.replication_bytes,
            disk_bytes: after.disk_bytes - before.disk_bytes,
            moves: after.moves_since(&before),
        };
        Ok(Served { spent, collected: collector.finish(), ..std::mem::take(&mut self.served) })
    }

    fn own_faults(&self, targets: &Targets) -> Vec<(usize, &'a Fault)> {
        let faults = self.stage.run.scenario.faults.iter().enumerate();
        faults.filter(|(index, _)| targets[*index].contains(&self.server.config.id)).collect()
    }

    fn timetable(&self, targets: &Targets) -> BTreeSet<(Duration, Step)> {
        let mut timetable =
            BTreeSet::from([(self.stage.run.scenario.measure_from(), Step::BeginTiming)]);
        for (index, fault) in self.own_faults(targets) {
            let ahead = |lead| fault.at().saturating_sub(lead);
            if self.stage.run.destroyed_by(fault).is_some() {
                timetable.insert((ahead(EARLIEST_DESTRUCTION), Step::AwaitDestruction));
                continue;
            }
            timetable.insert((ahead(METER_LEAD), Step::ReadMeters));
            timetable.extend(fault.throttle().map(|_| (ahead(MEASURED_FOR), Step::Measure(index))));
            timetable.insert((fault.at(), Step::Strike(index)));
            timetable.extend(fault.lasts().map(|lasts| (fault.at() + lasts, Step::Undo(index))));
        }
        timetable
    }

    fn take(&mut self, step: Step, barrier: &Barrier) -> Result<()> {
        let (faults, server) = (&self.stage.run.scenario.faults, &mut self.server);
        match step {
            Step::BeginTiming => {
                self.when_timing_began = server.admin.metrics().ok().map(|it| Reading::of(&it));
            }
            Step::ReadMeters => server.read_meters(),
            Step::AwaitDestruction => barrier.set_pulsing(true),
            Step::Measure(index) => {
                let used =
                    faults[index].resource.map(|it| throttle::used(it, server)).transpose()?;
                self.readings.extend(used.map(|used| (index, (Instant::now(), used))));
            }
            Step::Strike(index) | Step::Undo(index) if faults[index].action.degrades() => {
                let (on, seed) = (step == Step::Strike(index), self.stage.run.scenario.seed);
                degrade::set(on, &faults[index], seed, server)?;
            }
            Step::Strike(index) => match (faults[index].action, faults[index].throttle()) {
                (_, Some(limit)) => {
                    let (since, before) = self.readings[&index];
                    let used = throttle::used(limit.resource, server)? - before;
                    throttle::limit(limit, used / since.elapsed().as_secs_f64(), server)?;
                }
                (Action::Pause, _) => server.set_paused(true),
                _ => self.kill(),
            },
            Step::Undo(index) => match faults[index].throttle() {
                Some(limit) => throttle::lift(limit.resource, server)?,
                None => server.set_paused(false),
            },
        }
        Ok(())
    }

    /// Freezes the server, silences its machine, and only then kills it.
    fn kill(&mut self) {
        self.server.die();
        match Silence::impose(self.stage.own_address(), self.server.config.admin.bind.port()) {
            Ok(silence) => {
                self.silence = Some(silence);
                self.server.signal(Signal::KILL);
            }
            Err(why) => self.served.warnings.push(format!("a kill was a freeze for good: {why:#}")),
        }
    }

    /// The counters go beside the log, for whoever must explain a bad run.
    fn save_metrics(&mut self) -> Result<()> {
        if self.server.is_answering()
            && let Ok(metrics) = self.server.admin.metrics()
        {
            self.served.lateness =
                self.when_timing_began.as_ref().map(|it| Reading::of(&metrics).since(it));
            let is_telling = |line: &&str| !line.starts_with('#') && !line.ends_with(" 0");
            let lines: Vec<_> = metrics.0.lines().filter(is_telling).collect();
            std::fs::write(self.stage.workspace.log("metrics"), lines.join("\n"))?;
        }
        Ok(())
    }
}

fn interface_towards(other: IpAddr) -> Result<String> {
    let shown = Command::new("ip").args(["-json", "route", "get", &other.to_string()]).output();
    let shown: serde_json::Value =
        serde_json::from_slice(&shown.context("cannot run `ip`")?.stdout)?;
    Ok(shown[0]["dev"].as_str().with_context(|| format!("no route leads to {other}"))?.into())
}
