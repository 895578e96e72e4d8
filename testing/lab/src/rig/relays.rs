//! Relay processes on this machine, and the faults that are aimed at them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use surefoot_load::scenario::{Action, Fault, Target};
use surefoot_load::{Hit, Scenario};
use surefoot_server::Secrets;
use surefoot_testbed::Street;

use super::process::Process;
use super::sandbox::{Role, Sandbox};
use super::workspace::Workspace;
use crate::cli::{Io, Route};
use crate::cores::Cores;
use crate::wait;

/// UDP for players, and TCP for health checks.
const PORT: u16 = 7900;
const READY_LIMIT: Duration = Duration::from_secs(20);

/// What relays are started from.
pub struct RelayPlan<'a> {
    pub program: &'a Path,
    pub route: &'a Route,
    pub cores: &'a Cores,
    /// Any workers.
    pub seeds: &'a [SocketAddr],
    pub secrets: &'a Secrets,
    pub sandbox: &'a Sandbox,
    pub workspace: &'a Workspace,
}

/// Every relay, which may be none. Each is a process with one thread.
#[derive(Default)]
pub struct Relays {
    all: Vec<Relay>,
    /// The links to them, if players use AF_XDP.
    pub street: Option<Arc<Street>>,
    /// The relay that each fault so far has hit, by the fault's ID.
    struck: BTreeMap<String, usize>,
}

struct Relay {
    endpoint: SocketAddr,
    command: Command,
    log: PathBuf,
    process: Option<Process>,
    /// With AF_XDP it takes a tenth of a second to end, and the generators must be told sooner.
    killed: Option<Process>,
    /// When it wakes or starts again, from the start of the run.
    back_at: Option<Duration>,
    cpu_before_s: f64,
}

impl Relays {
    /// Fails unless these options can play the scenario's faults in relays.
    pub fn check(route: &Route, scenario: &Scenario) -> Result<()> {
        route.shape()?;
        for Fault { id, action, .. } in
            scenario.faults.iter().filter(|it| it.target == Target::Relay)
        {
            ensure!(route.relays > 0, "fault `{id}` is aimed at a relay: give --relays");
            let is_possible =
                matches!(action, Action::Kill | Action::Stop | Action::Restart | Action::Pause);
            ensure!(
                is_possible,
                "fault `{id}`: a relay can be killed, stopped, restarted or paused"
            );
        }
        Ok(())
    }

    /// Starts them, and waits until each knows the shard map.
    pub fn start(plan: &RelayPlan) -> Result<Relays> {
        let mut relays = Relays::default();
        if plan.cores.relays.is_empty() {
            return Ok(relays);
        }
        if plan.route.relay_io == Io::Xdp {
            let generators = plan.cores.generators.len().try_into();
            let generators = generators.context("255 generators at most")?;
            let street = Street::new(plan.route.relays, generators, PORT);
            relays.street = Some(Arc::new(street.context("--relay-io xdp")?));
        }
        let secrets = plan.workspace.root().join("relay-secrets.toml");
        plan.secrets.for_relays().write(&secrets)?;
        let seeds: Vec<_> = plan.seeds.iter().map(ToString::to_string).collect();
        let shape = plan.route.shape()?;
        for (number, cores) in (1..).zip(&plan.cores.relays) {
            let mut endpoint = SocketAddr::from((plan.sandbox.address(Role::Relay, number), PORT));
            let mut command = Process::command(plan.program, cores);
            command.args(["relay", "--servers", &seeds.join(","), "--secrets"]).arg(&secrets);
            if let Some(street) = &relays.street {
                endpoint = street.endpoint(number - 1).into();
                command.args(["--xdp-interface", &Street::interface(number - 1)]);
            }
            command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
            command.args(["--bundle-bytes", &shape.bytes.to_string()]);
            command.args(["--bundle-wait-us", &shape.wait_us.to_string()]);
            let log = plan.workspace.log(&format!("relay-{number}"));
            let process = Some(Process::start(&mut command, &log)?);
            relays.all.push(Relay {
                endpoint,
                command,
                log,
                process,
                killed: None,
                back_at: None,
                cpu_before_s: 0.0,
            });
        }
        let http = reqwest::blocking::Client::builder().no_proxy().timeout(READY_LIMIT).build()?;
        wait::until("the relays to learn the shard map", READY_LIMIT, || {
            relays.tend(Duration::ZERO)?;
            let answers =
                relays.endpoints().into_iter().map(|at| http.get(format!("http://{at}/readyz")));
            let mut answers = answers.map(|request| request.send());
            Ok(answers.all(|it| it.is_ok_and(|it| it.status().is_success())).then_some(()))
        })?;
        Ok(relays)
    }

    /// Where players reach them.
    pub fn endpoints(&self) -> Vec<SocketAddr> {
        self.all.iter().map(|relay| relay.endpoint).collect()
    }

    /// Carries the fault out if it is aimed at a relay. Relays are hit in turn.
    pub fn strike(&mut self, fault: &Fault, now: Duration) -> Option<Hit> {
        let index = match &fault.target {
            Target::Relay => self.struck.len().checked_rem(self.all.len())?,
            Target::Same(id) => *self.struck.get(id)?,
            _ => return None,
        };
        self.struck.insert(fault.id.clone(), index);
        let relay = &mut self.all[index];
        match &mut relay.process {
            Some(process) if fault.action == Action::Pause => process.signal(Signal::STOP),
            // A relay has nothing to hand over, so a stop is a kill.
            Some(_) => {
                (relay.cpu_before_s, relay.killed) = (relay.cpu_s(), relay.process.take());
                relay.killed.iter_mut().for_each(|process| process.signal(Signal::KILL));
            }
            None => {}
        }
        let at_once = (fault.action == Action::Restart).then_some(Duration::ZERO);
        relay.back_at = fault.lasts().or(at_once).map(|lasts| now + lasts);
        Some(Hit { relays: vec![relay.endpoint], ..Hit::default() })
    }

    /// Undoes the faults whose time is up. Fails if a relay has ended unasked.
    pub fn tend(&mut self, now: Duration) -> Result<()> {
        for relay in &mut self.all {
            if let Some(ending) = relay.process.as_mut().and_then(Process::exit_status) {
                relay.process = None;
                let log = std::fs::read_to_string(&relay.log).unwrap_or_default();
                bail!("a relay ended unasked ({ending}): {}", log.lines().last().unwrap_or(""));
            }
            match (relay.back_at.take_if(|at| *at <= now), &mut relay.process) {
                (None, _) => {}
                (_, Some(process)) => process.signal(Signal::CONT),
                (_, None) => {
                    relay.killed = None;
                    relay.process = Some(Process::start(&mut relay.command, &relay.log)?);
                }
            }
        }
        Ok(())
    }

    /// User and kernel time of all of them, over all their starts.
    pub fn cpu_s(&self) -> f64 {
        self.all.iter().fold(0.0, |sum, relay| sum + relay.cpu_s())
    }
}

impl Relay {
    fn cpu_s(&self) -> f64 {
        self.cpu_before_s
            + self.process.as_ref().and_then(Process::usage).map_or(0.0, |it| it.cpu_s)
    }
}
