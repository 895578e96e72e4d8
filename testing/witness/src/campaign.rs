//! Runs schedules one after another, each in namespaces of its own, and prints their verdicts.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use surefoot_game::Playtest;

use crate::judge::judge;
use crate::record::{SECOND, now_us};
use crate::rig::{self, Size};
use crate::schedule::Schedule;

#[derive(clap::Args)]
pub struct Campaign {
    /// Run only the schedules whose names begin with one of these
    only: Vec<String>,
    /// A file of schedules, in place of the built-in ones
    #[arg(long)]
    schedules: Option<PathBuf>,
    #[command(flatten)]
    size: Size,
    /// Draws the cast and the moments of faults [default: the time]
    #[arg(long)]
    seed: Option<u64>,
    /// Report T1, T2, T4 and R1 but do not fail for them: other work shares the cores
    #[arg(long)]
    busy: bool,
    /// The one schedule that this process was started to run
    #[arg(long, hide = true)]
    inside: Option<String>,
}

impl Campaign {
    pub fn run<G: Playtest>(&self) -> Result<bool> {
        let mut schedules = match &self.schedules {
            Some(path) => Schedule::parse(&std::fs::read_to_string(path)?)?,
            None => Schedule::campaign()?,
        };
        let seed = self.seed.unwrap_or(now_us() / SECOND);
        if let Some(name) = &self.inside {
            return self.run_one::<G>(schedules.get(name).context("no such schedule")?, seed);
        }
        schedules.retain(|name, _| {
            self.only.is_empty() || self.only.iter().any(|it| name.starts_with(it))
        });
        ensure!(!schedules.is_empty(), "no schedule has such a name");
        let mut failed = Vec::new();
        for name in schedules.keys() {
            println!("{name} --seed {seed}");
            // With the first process of its namespace, all that it started die too.
            let mut command = Command::new("unshare");
            command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
            command.args(["--net", "--pid", "--kill-child", "--mount-proc", "--"]);
            command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
            command
                .args(["--inside", name])
                .args(self.seed.is_none().then(|| format!("--seed={seed}")));
            command.env("PATH", std::env::var("PATH")? + ":/usr/sbin:/sbin");
            if !command.status().context("cannot run unshare")?.success() {
                failed.push(name);
            }
        }
        println!(
            "{} of {} schedules passed. Failed: {failed:?}",
            schedules.len() - failed.len(),
            schedules.len()
        );
        Ok(failed.is_empty())
    }

    fn run_one<G: Playtest>(&self, schedule: &Schedule, seed: u64) -> Result<bool> {
        rig::prepare_network()?;
        let mut directory = tempfile::Builder::new().prefix("witness-").tempdir()?;
        let binaries = std::env::current_exe()?.with_file_name("");
        let outcome = rig::run::<G>(&binaries, directory.path(), schedule, self.size, seed)
            .and_then(|record| {
                let verdict = judge::<G>(&record, 0);
                print!(
                    "  {} of {} sessions recorded\n{verdict}",
                    record.sessions.len(),
                    record.online
                );
                if !verdict.passed(true) {
                    record.write(&directory.path().join("record.jsonl"))?;
                }
                Ok(verdict.passed(self.busy))
            });
        if !matches!(outcome, Ok(true)) {
            directory.disable_cleanup(true);
            println!("  FAILED: the logs are in {}", directory.path().display());
        }
        outcome
    }
}
