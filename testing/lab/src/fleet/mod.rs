//! `fleet`: runs on many machines, each of which is given the same plan and its own index.
//!
//! Every machine starts its own part, and makes the faults that are aimed at it. The machines meet
//! at a [barrier] between steps, and the first writes the report.

mod barrier;
mod etcd;
mod hub;
mod lateness;
mod machine;
mod owners;
mod perform;
mod plan;
mod players;
mod punctuality;
mod report;
mod roles;
mod server;
mod silence;
mod skeleton;
mod stage;
mod store;
mod strikes;
mod watch;

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use surefoot_game::Playtest;

use crate::cli::FleetPlan;
use crate::rig::{self, Workspace};
use crate::wait;
use barrier::{Barrier, Up};
use hub::Hub;
use machine::Probe;
use perform::SLACK;
use plan::{Plan, Run};
use report::RunReport;
use roles::Roles;
use stage::Stage;

/// Of a longer log, the start and the end are kept.
const MAX_LOG_BYTES: usize = 32 << 10;

/// `report.json`.
#[derive(Default, Serialize)]
struct Report {
    /// Whether every run of the plan has passed.
    passed: bool,
    /// A line for each run.
    summary: Vec<String>,
    /// Why some runs could not be played.
    errors: Vec<String>,
    runs: Vec<RunReport>,
}

/// Takes this machine's part in every run, and says whether all passed.
pub fn run<G: Playtest>(options: &FleetPlan) -> Result<bool> {
    let plan = Plan::read(options).with_context(|| options.plan.display().to_string())?;
    ensure!(options.index < options.hosts.len(), "--index must be below the number of hosts");
    rig::program(None)?;
    for directory in [&options.out, &options.data] {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot make {}", directory.display()))?;
    }
    let mut report = Report::default();
    report.write(options)?;
    // The barrier is dropped first, which lets the hub end.
    let (mut hub, mut barrier) = connect(options, plan.digest)?;
    let addresses = learn_addresses(options, &mut barrier)?;
    for run in &plan.runs {
        wait::go_on()?;
        match perform::<G>(options, run, &addresses, &mut barrier) {
            Ok(finished) => {
                report.summary.extend(finished.as_ref().map(RunReport::summary));
                report.runs.extend(finished);
            }
            Err(error) => {
                let error = format!("{}: {error:#}", run.keys.name);
                eprintln!("{error}");
                report.summary.push(format!("{}: could not run", run.keys.name));
                report.errors.push(error);
            }
        }
        report.passed =
            report.runs.iter().filter(|it| it.findings.report.passed).count() == plan.runs.len();
        report.write(options)?;
    }
    report.summary.iter().for_each(|line| println!("{line}"));
    hub.iter_mut().for_each(Hub::stop_listening);
    let passed = barrier.exchange("ending", SLACK, Ok(report.passed));
    ensure!(report.errors.is_empty(), "{}", report.errors.join("; "));
    Ok(passed?.get(&0) == Some(&true))
}

fn connect(options: &FleetPlan, digest: u64) -> Result<(Option<Hub>, Barrier)> {
    let hosts: Result<Vec<_>> = options.hosts.iter().map(|host| resolve(host)).collect();
    let (mut hosts, is_first) = (hosts?, options.index == 0);
    if is_first {
        hosts[0] = vec![Ipv4Addr::LOCALHOST.into()];
    }
    let first = SocketAddr::new(hosts[0][0], options.port);
    let hub = is_first.then(|| Hub::start(options.port, hosts, digest)).transpose()?;
    let hello = Up::Hello { machine: options.index, digest };
    match Barrier::connect(first, &hello, Duration::from_secs(options.wait.into())) {
        Ok(barrier) => Ok((hub, barrier)),
        Err(error) => {
            // It would wait for good for the first machine to leave.
            std::mem::forget(hub);
            Err(error)
        }
    }
}

fn resolve(host: &str) -> Result<Vec<IpAddr>> {
    let found = (host, 0).to_socket_addrs().with_context(|| format!("cannot find {host}"))?;
    let found: Vec<_> = found.map(|it| it.ip()).filter(IpAddr::is_ipv4).collect();
    ensure!(!found.is_empty(), "{host} has no IPv4 address");
    Ok(found)
}

/// A machine often takes its own name to mean loopback, so addresses are read off the connections.
fn learn_addresses(options: &FleetPlan, barrier: &mut Barrier) -> Result<BTreeMap<usize, IpAddr>> {
    let (limit, ends) = (Duration::from_secs(options.wait.into()), barrier.ends);
    let all = barrier.exchange("meeting", limit, Ok(ends))?;
    let (_, (_, first)) = all.last_key_value().context("no machine came")?;
    let address = |(&machine, (own, _)): (&usize, &(SocketAddr, SocketAddr))| {
        (machine, if machine == 0 { first.ip() } else { own.ip() })
    };
    Ok(all.iter().map(address).collect())
}

fn perform<G: Playtest>(
    options: &FleetPlan,
    run: &Run,
    addresses: &BTreeMap<usize, IpAddr>,
    barrier: &mut Barrier,
) -> Result<Option<RunReport>> {
    let workspace = std::path::absolute(&options.data)
        .map_err(Into::into)
        .and_then(|it| Workspace::create_in(&it));
    let probe = workspace
        .as_ref()
        .map_err(|error| anyhow::anyhow!("{error:#}"))
        .and_then(|_| Probe::take());
    let probes = barrier.exchange("probing the machines", 2 * SLACK, probe)?;
    let (workspace, roles) = (&workspace?, Roles::assign(&run.keys, &probes)?);
    eprintln!("{}: this machine is {}", run.keys.name, roles.describe(options.index));
    let outcome = Stage { options, run, addresses, probes, roles, workspace }.perform::<G>(barrier);
    if let Err(error) = keep_logs(&workspace.logs(), &options.out, &run.keys.name) {
        eprintln!("cannot keep the logs: {error:#}");
    }
    if let Ok(Some(report)) = &outcome
        && let Err(error) =
            fs::write(options.out.join(format!("{}-traces.csv", run.keys.name)), &report.traces)
    {
        eprintln!("cannot keep the traces: {error}");
    }
    outcome
}

fn keep_logs(logs: &Path, out: &Path, run: &str) -> Result<()> {
    for log in fs::read_dir(logs)? {
        let log = log?;
        let mut text = fs::read(log.path())?;
        if text.len() > MAX_LOG_BYTES {
            text.splice(MAX_LOG_BYTES / 2..text.len() - MAX_LOG_BYTES / 2, *b"\n[...]\n");
        }
        fs::write(out.join(format!("{run}-{}", log.file_name().display())), text)?;
    }
    Ok(())
}

impl Report {
    fn write(&self, options: &FleetPlan) -> Result<()> {
        let file = options.out.join("report.json");
        match options.index {
            0 => fs::write(&file, serde_json::to_string_pretty(self)? + "\n")
                .with_context(|| format!("cannot write {}", file.display())),
            _ => Ok(()),
        }
    }
}
