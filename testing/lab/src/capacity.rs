//! `capacity`: the number that matters most.
//!
//! Each probe is a whole `trial` of `capacity.toml`, in a process of its own, on a new cluster and
//! a fresh seed. It holds only if every promise does, before and after its kill.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{Args, CommandFactory};
use rustix::process::Signal;
use serde::Deserialize;
use surefoot_net::thread::allowed_cores;
use tempfile::TempDir;

use crate::cli::{Capacity, Command, Io, Trial};
use crate::rig::Process;
use crate::{floor, search, wait};

/// Searches, printing each probe and then the result. Fails if no load holds.
pub fn run(options: &Capacity) -> Result<bool> {
    let fleet = &options.cluster.fleet;
    ensure!(fleet.servers >= 3, "a cluster needs 3 servers to play on through a kill");
    ensure!(!options.floor || fleet.data_plane.is_none(), "--floor: an echo has no data plane");
    let trials = Trials::new(options)?;
    let mut seed = options.seed.unwrap_or_else(|| wait::unix_time().as_millis() as u64);
    let mut last_logs: Option<PathBuf> = None;
    let most = search::highest(options.from.saturating_mul(fleet.cores()), |sessions| {
        let outcome = trials.run(sessions, seed)?;
        println!("probe {sessions:>7} sessions: {outcome} (seed {seed})");
        seed = seed.wrapping_add(1);
        // Half of all probes fail on purpose: only the last one's logs are worth their space.
        let earlier = std::mem::replace(&mut last_logs, outcome.logs.clone());
        if let Some(logs) = earlier.filter(|_| !options.cluster.keep_logs) {
            logs.parent().map_or(Ok(()), fs::remove_dir_all)?;
        }
        // Overload may cost time, but never a right answer: no lower load makes up for that.
        ensure!(outcome.violations == 0, Unsafe);
        Ok(outcome.failure().is_none())
    });
    let most = most.or_else(|error| error.downcast::<Unsafe>().map(|Unsafe| 0))?;
    print!("the last probe:\n{}", trials.last_printed()?);
    let per_core = most / fleet.cores();
    if options.floor {
        let echo = floor::measure(fleet)?;
        let share = 100.0 * f64::from(per_core) / f64::from(echo.max(1));
        println!("floor: a bare echo holds {echo} a core; the cluster holds {share:.0}% of that");
    }
    if fleet.route.relays > 0 {
        let (relays, all) = (fleet.route.relays, fleet.cores() + u32::from(fleet.route.relays));
        println!("relayed: with the {relays} cores of relays counted, {} a core", most / all);
    } else if fleet.route.bundled {
        println!("bundled: the generators stood in for relays, whose cores are not counted");
    } else if let cores @ 1.. = fleet.data_plane_cores() as u32 {
        let per_core = most / (fleet.cores() + cores);
        println!("memif: with the {cores} cores of the data plane counted, {per_core} a core");
    } else if fleet.io == Io::Memif {
        println!("memif: shared memory stood in for a network card, and no data plane is counted");
    }
    println!("{most} sessions on {} server cores, through a kill", fleet.cores());
    println!("{per_core} sessions per core");
    Ok(most > 0)
}

/// Runs the `trial` of this lab, or of another build's.
struct Trials {
    lab: PathBuf,
    arguments: Vec<OsString>,
    report: PathBuf,
    printed: PathBuf,
    _scratch: TempDir,
}

impl Trials {
    fn new(options: &Capacity) -> Result<Trials> {
        let scratch = tempfile::tempdir()?;
        let file = |name| scratch.path().join(name);
        fs::write(file("capacity.toml"), include_str!("capacity.toml"))?;
        let report = options.output.report.clone().unwrap_or(file("report.json"));
        let mut arguments = vec![file("capacity.toml").into(), "--quiet".into()];
        arguments.extend(["--report".into(), report.clone().into()]);
        // The servers would refuse what they take to be too many, and hide what they can really carry.
        arguments.extend(options.cluster.admit.is_none().then(|| "--admit=everyone".into()));
        let is_untold = options.lab.is_none() && !options.cluster.no_trace;
        arguments.extend(is_untold.then(|| "--no-trace".into()));
        arguments.extend(options_for_trial(std::env::args_os()));
        let lab = options.lab.clone().map_or_else(std::env::current_exe, Ok)?;
        Ok(Trials { lab, arguments, report, printed: file("printed"), _scratch: scratch })
    }

    fn run(&self, sessions: u32, seed: u64) -> Result<Outcome> {
        wait::go_on()?;
        let mut command = Process::command(&self.lab, &allowed_cores()?);
        command.arg("trial").args(&self.arguments);
        command.args([format!("--sessions={sessions}"), format!("--seed={seed}")]);
        fs::write(&self.printed, "")?;
        let (mut trial, mut was_told) = (Process::start(&mut command, &self.printed)?, false);
        while trial.exit_status().is_none() {
            // A second signal would end the trial before it has cleaned up.
            if wait::interrupted() && !std::mem::replace(&mut was_told, true) {
                trial.signal(Signal::TERM);
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        wait::go_on()?;
        let Some(0 | 1) = trial.exit_status().and_then(|status| status.code()) else {
            bail!("a probe could not run: {}", self.last_printed()?.trim_end());
        };
        serde_json::from_slice(&fs::read(&self.report)?).context("cannot read a probe's report")
    }

    fn last_printed(&self) -> Result<String> {
        Ok(fs::read_to_string(&self.printed)?)
    }
}

/// The options on `capacity`'s command line that mean the same to `trial`.
fn options_for_trial(line: impl IntoIterator<Item = OsString>) -> Vec<OsString> {
    let matches = Command::command().get_matches_from(line);
    let given = matches.subcommand_matches("capacity").expect("this is `capacity`");
    let mut options = Vec::new();
    for option in Trial::augment_args(clap::Command::new("trial")).get_arguments() {
        let id = option.get_id().as_str();
        let is_given = given.ids().any(|it| it == id)
            && given.value_source(id) == Some(ValueSource::CommandLine);
        let name = option.get_long().filter(|name| is_given && !["seed", "report"].contains(name));
        let Some(name) = name else { continue };
        for value in given.get_raw(id).into_iter().flatten() {
            options.push(format!("--{name}").into());
            options.extend(option.get_action().takes_values().then(|| value.into()));
        }
    }
    options
}

/// What the search reads of a report. Every build of the lab writes these keys.
#[derive(Deserialize)]
struct Outcome {
    failures: Vec<String>,
    violations: u64,
    sessions_offered: u64,
    sessions_joined: u64,
    inputs_applied: f64,
    on_time_share: f64,
    latency_ms: Latency,
    generator_late_share: f64,
    server_cpu_s: f64,
    faults: Vec<Fault>,
    logs: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Latency {
    p99: f64,
}

#[derive(Deserialize)]
struct Fault {
    pause_max_ms: f64,
}

impl Outcome {
    fn failure(&self) -> Option<&str> {
        let absent = self.sessions_joined < self.sessions_offered;
        self.failures.first().map(String::as_str).or(absent.then_some("not every session got in"))
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}, {:.3}% on time, p99 {:.1} ms, pause {:.0} ms, {:.2} µs an input, {:.2}% sent late",
            if self.failure().is_none() { "holds" } else { "fails" },
            100.0 * self.on_time_share,
            self.latency_ms.p99,
            self.faults.iter().map(|fault| fault.pause_max_ms).fold(0.0, f64::max),
            1e6 * self.server_cpu_s / self.inputs_applied.max(1.0),
            100.0 * self.generator_late_share,
        )?;
        self.failure().map_or(Ok(()), |why| write!(f, "; {why}"))
    }
}

#[derive(Debug)]
struct Unsafe;

impl fmt::Display for Unsafe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a safety promise was broken")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_gets_the_options_of_a_trial_and_not_those_of_the_search() {
        let line =
            "lab capacity --from 9 --servers=6 --bundled --set a=1 --set b=2 --seed 3 --floor";
        let options = options_for_trial(line.split(' ').map(OsString::from));
        assert_eq!(options, ["--set", "a=1", "--set", "b=2", "--servers", "6", "--bundled"]);
    }
}
