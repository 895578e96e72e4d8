//! One run, step by step, as every machine takes it.
//!
//! All machines must reach the same steps. So between two steps a machine never gives up on an
//! error of its own: it hands the error in at the next, and all give up together.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use surefoot_game::Playtest;
use surefoot_server::Secrets;

use super::barrier::Barrier;
use super::machine::CpuUse;
use super::players::{self, PlayersPart};
use super::punctuality::Echoes;
use super::report::{RunReport, Share};
use super::server::{self, ServerPart};
use super::skeleton::{self, Outcome, Skeleton, Traffic};
use super::stage::Stage;
use super::strikes::{self, Targets};
use super::{etcd, store, watch};
use crate::rig::{self, Process};
use crate::wait;

/// What the others allow a machine beyond its own limit, so that its own message comes first.
pub const SLACK: Duration = Duration::from_secs(30);
/// From the release of a step to the moment at which all begin together.
const LEAD: Duration = Duration::from_secs(1);

/// A new cluster, and what this machine runs of it.
struct Cluster<'a> {
    server: Option<ServerPart<'a>>,
    store: Option<rig::store::Machine>,
    _etcd: Option<Process>,
    secrets: Secrets,
    targets: Targets,
}

impl Stage<'_> {
    /// Founds a cluster, plays, ends it, and measures the floor. The first machine gets the report.
    pub fn perform<G: Playtest>(&self, barrier: &mut Barrier) -> Result<Option<RunReport>> {
        let cluster = self.found(barrier)?;
        let mut report = self.play::<G>(barrier, cluster)?;
        report.iter().for_each(|report| print!("{report}"));
        if self.run.keys.floor {
            let outcome = self.measure_floor(barrier, report.as_mut());
            if let Some((report, error)) = report.as_mut().zip(outcome.err()) {
                report.findings.fail(format!("{error:#}"));
            }
        }
        Ok(report)
    }

    /// Hands in how this machine's `work` went. Gives its result if it went well on every machine
    /// that the run needs.
    fn step<T>(
        &self,
        barrier: &mut Barrier,
        name: &str,
        limit: Duration,
        work: Result<T>,
    ) -> Result<T> {
        let outcome = work.as_ref().map(drop).map_err(|error| anyhow!("{error:#}"));
        let present = barrier.exchange(name, limit + SLACK, outcome)?;
        for machine in self.roles.in_use() {
            let role = self.roles.describe(machine);
            ensure!(present.contains_key(&machine), "{name}: machine {machine} ({role}) vanished");
        }
        work
    }

    /// Tells every machine what the first has worked out.
    fn announce<T: serde::Serialize + serde::de::DeserializeOwned>(
        &self,
        barrier: &mut Barrier,
        name: &str,
        limit: Duration,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let mut all =
            barrier.exchange(name, limit + SLACK, self.is_first().then(work).transpose())?;
        all.remove(&0).flatten().context("the first machine is gone")
    }

    fn found(&self, barrier: &mut Barrier) -> Result<Cluster<'_>> {
        let fresh = || Ok(rig::secrets().reveal());
        let secrets = self.announce(barrier, "making secrets", Duration::ZERO, fresh)?;
        let secrets: Secrets = toml::from_str(&secrets)?;
        let members = self.addresses_of(&self.roles.etcd);
        let etcd = self
            .place_among(&self.roles.etcd)
            .map(|_| etcd::start(&self.options.etcd, self.own_address(), &members, self.workspace));
        let etcd = self.step(barrier, "starting etcd", etcd::READY_LIMIT, etcd.transpose())?;
        let store = store::start(self, &secrets);
        let store = self.step(barrier, "starting the store", rig::store::READY_LIMIT, store)?;
        let id = self.roles.server_on(self.options.index);
        let server = id.map(|id| ServerPart::start(self, id, &secrets)).transpose();
        let server = self.step(barrier, "starting the servers", server::READY_LIMIT, server)?;
        let targets =
            self.announce(barrier, "founding the cluster", watch::FOUNDING_LIMIT, || {
                let status = watch::until_founded(self, &self.admin(&secrets, &Targets::new())?)?;
                strikes::aim(self.run, &self.roles, &status)
            })?;
        Ok(Cluster { server, _etcd: etcd, store, secrets, targets })
    }

    fn play<G: Playtest>(
        &self,
        barrier: &mut Barrier,
        mut cluster: Cluster,
    ) -> Result<Option<RunReport>> {
        let Cluster { server, store, secrets, targets, .. } = &mut cluster;
        let (scenario, targets) = (&self.run.scenario, &*targets);
        let start_at = Duration::from_secs(self.options.start_at.unwrap_or(0));
        let delay = || start_at.saturating_sub(wait::unix_time() + LEAD);
        // A generator that can play its steps can make them in less time.
        let rehearsal = scenario.duration() * self.run.keys.rehearse.into();
        let limit = players::READY_LIMIT + rehearsal + delay();
        let mut prepare = || {
            let place = self.place_among(&self.roles.generators);
            let players =
                place.map(|place| PlayersPart::prepare::<G>(self, place, secrets, targets));
            let ready = (players.transpose()?, self.admins_in_turn(secrets, targets)?);
            wait::until_instant(Instant::now() + delay())?;
            server.iter_mut().try_for_each(|server| server.prepare(targets))?;
            Ok(ready)
        };
        let (players, admins) = self.step(barrier, "preparing to play", limit, prepare())?;
        let start = barrier.released_at() + LEAD;
        eprintln!("play begins at {:.1} s since 1970", (wait::unix_time() + LEAD).as_secs_f64());
        let (share, watched) = std::thread::scope(|scope| {
            let (barrier, admins) = (&*barrier, &admins);
            let timed = (start + scenario.measure_from(), start + scenario.duration());
            let cpu = scope.spawn(move || CpuUse::between(timed.0, timed.1));
            let watch = move || watch::play(self, admins, start, targets, barrier);
            let watcher = self.is_first().then(|| scope.spawn(watch));
            let secrets = &*secrets;
            let stored =
                store.as_mut().map(|it| scope.spawn(move || store::play(self, it, secrets, start)));
            let served = server.as_mut().map(|it| it.play(start, targets, barrier)).transpose();
            let played = players.map(|it| it.play(start, targets, barrier)).transpose();
            let share = stored
                .map(joined)
                .transpose()
                .and(joined(cpu))
                .and_then(|cpu| Ok(Share { cpu, served: served?, played: played? }));
            match watcher.map(joined).transpose() {
                Ok(watched) => (share, watched),
                Err(error) => (Err(error), None),
            }
        });
        let limit = players::read_back_limit(self.run.keys.sessions) + SLACK;
        let shares = barrier.gather("playing", limit, share)?;
        Ok(watched.map(|watched| RunReport::new(self, targets.clone(), watched, &shares)))
    }

    /// Machines that are gone are left out, and the others share their load.
    fn measure_floor(&self, barrier: &mut Barrier, report: Option<&mut RunReport>) -> Result<()> {
        let traffic = report.as_ref().map(|report| report.traffic(self));
        let present = barrier.exchange("preparing the floor", SLACK, Ok(traffic))?;
        let traffic: &Traffic =
            present.get(&0).and_then(Option::as_ref).context("the first machine is gone")?;
        let [servers, generators] = [&self.roles.servers, &self.roles.generators].map(|machines| {
            Vec::from_iter(machines.iter().copied().filter(|it| present.contains_key(it)))
        });
        ensure!(
            servers.len() > 1 && !generators.is_empty(),
            "too few machines are left for the floor"
        );
        let start = barrier.released_at() + LEAD;
        let skeleton =
            Skeleton { run: self.run, traffic, servers: self.addresses_of(&servers), start };
        let threads = self.roles.generator_threads;
        let counts = match (self.place_among(&servers), self.place_among(&generators)) {
            (Some(place), _) => skeleton.serve(place).map(|()| BTreeMap::new()),
            (_, Some(place)) => {
                Echoes::bind(&self.addresses_of(&generators), place).and_then(|echoes| {
                    skeleton.offer(
                        place * threads..(place + 1) * threads,
                        generators.len() * threads,
                        echoes,
                    )
                })
            }
            _ => Ok(BTreeMap::new()),
        };
        let limit = Duration::from_secs_f64(traffic.timed_s) + 2 * skeleton::MARGIN + SLACK;
        let counts = barrier.gather("measuring the floor", limit, counts)?;
        let Some(report) = report else { return Ok(()) };
        let is_whole = servers.iter().chain(&generators).all(|it| counts.contains_key(it));
        ensure!(is_whole, "a machine vanished while the floor was measured");
        let mut by_server = BTreeMap::<u16, Outcome>::new();
        for (place, count) in counts.into_values().flatten() {
            let id = servers.get(place).and_then(|machine| self.roles.server_on(*machine));
            by_server.entry(id.context("a count for no server")?.0).or_default().add(&count);
        }
        report.set_floor(traffic.clone(), &by_server);
        Ok(())
    }
}

fn joined<T>(thread: std::thread::ScopedJoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a thread failed"))?
}
