//! Processes that keep nothing, which are relays or view servers, and the faults aimed at them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::process::Signal;
use surefoot_load::scenario::{Action, Fault, Target};
use surefoot_load::{Hit, Scenario};

use super::process::Process;
use crate::wait;

const READY_LIMIT: Duration = Duration::from_secs(20);

/// All the processes of one kind, which may be none.
pub struct Pool {
    /// What a scenario calls them.
    target: Target,
    all: Vec<Member>,
    /// The member that each fault so far has hit, by the fault's ID.
    struck: BTreeMap<String, usize>,
}

struct Member {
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

impl Pool {
    pub fn new(target: Target) -> Pool {
        Pool { target, all: Vec::new(), struck: BTreeMap::new() }
    }

    /// Fails unless `count` of them can play the scenario's faults in `target`. `name` is what one
    /// is called, and `flag` asks for them.
    pub fn check(
        scenario: &Scenario,
        target: &Target,
        count: u8,
        (name, flag): (&str, &str),
    ) -> Result<()> {
        for Fault { id, action, .. } in scenario.faults.iter().filter(|it| it.target == *target) {
            ensure!(count > 0, "fault `{id}` is aimed at a {name}: give {flag}");
            ensure!(
                matches!(action, Action::Kill | Action::Stop | Action::Restart | Action::Pause),
                "fault `{id}`: a {name} can be killed, stopped, restarted or paused"
            );
        }
        Ok(())
    }

    /// Starts one more. It must answer health checks at the TCP port with the number of `endpoint`.
    pub fn add(&mut self, endpoint: SocketAddr, mut command: Command, log: PathBuf) -> Result<()> {
        let process = Some(Process::start(&mut command, &log)?);
        let (killed, back_at) = (None, None);
        self.all.push(Member {
            endpoint,
            command,
            log,
            process,
            killed,
            back_at,
            cpu_before_s: 0.0,
        });
        Ok(())
    }

    /// Waits until each says that it is ready.
    pub fn until_ready(&mut self, what: &str) -> Result<()> {
        let http = reqwest::blocking::Client::builder().no_proxy().timeout(READY_LIMIT).build()?;
        wait::until(what, READY_LIMIT, || {
            self.tend(Duration::ZERO)?;
            let requests =
                self.all.iter().map(|it| http.get(format!("http://{}/readyz", it.endpoint)));
            let mut answers = requests.map(|request| request.send());
            Ok(answers.all(|it| it.is_ok_and(|it| it.status().is_success())).then_some(()))
        })
    }

    /// Where players reach them.
    pub fn endpoints(&self) -> Vec<SocketAddr> {
        self.all.iter().map(|member| member.endpoint).collect()
    }

    /// Carries the fault out if it is aimed at this pool, whose members are hit in turn.
    pub fn strike(&mut self, fault: &Fault, now: Duration) -> Option<Hit> {
        let index = match &fault.target {
            target if *target == self.target => self.struck.len().checked_rem(self.all.len())?,
            Target::Same(id) => *self.struck.get(id)?,
            _ => return None,
        };
        self.struck.insert(fault.id.clone(), index);
        let member = &mut self.all[index];
        match &mut member.process {
            Some(process) if fault.action == Action::Pause => process.signal(Signal::STOP),
            // It has nothing to hand over, so a stop is a kill.
            Some(_) => {
                (member.cpu_before_s, member.killed) = (member.cpu_s(), member.process.take());
                member.killed.iter_mut().for_each(|process| process.signal(Signal::KILL));
            }
            None => {}
        }
        let at_once = (fault.action == Action::Restart).then_some(Duration::ZERO);
        member.back_at = fault.lasts().or(at_once).map(|lasts| now + lasts);
        Some(Hit { relays: vec![member.endpoint], ..Hit::default() })
    }

    /// Undoes the faults whose time is up. Fails if a member has ended unasked.
    pub fn tend(&mut self, now: Duration) -> Result<()> {
        for member in &mut self.all {
            if let Some(ending) = member.process.as_mut().and_then(Process::exit_status) {
                member.process = None;
                let log = std::fs::read_to_string(&member.log).unwrap_or_default();
                let last = log.lines().last().unwrap_or("");
                bail!("{} ended unasked ({ending}): {last}", member.log.display());
            }
            match (member.back_at.take_if(|at| *at <= now), &mut member.process) {
                (None, _) => {}
                (_, Some(process)) => process.signal(Signal::CONT),
                (_, None) => {
                    member.killed = None;
                    member.process = Some(Process::start(&mut member.command, &member.log)?);
                }
            }
        }
        Ok(())
    }

    /// User and kernel time of all of them, over all their starts.
    pub fn cpu_s(&self) -> f64 {
        self.all.iter().fold(0.0, |sum, member| sum + member.cpu_s())
    }
}

impl Member {
    fn cpu_s(&self) -> f64 {
        self.cpu_before_s
            + self.process.as_ref().and_then(Process::usage).map_or(0.0, |it| it.cpu_s)
    }
}
