//! The operator, who stages the new build and runs `patch` until it succeeds, and the fault meanwhile.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use surefoot_node::map::ServerId;

use crate::rig::{Process, Rig, Sandbox, run_tool};
use crate::wait;

const FAULT_LASTS: Duration = Duration::from_secs(3);
const MOST_RUNS: u32 = 4;
const VICTIM: ServerId = ServerId(2);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// One server loses power
    Server,
    /// Two neighbouring servers are destroyed at once, for good. That needs `--followers 3`
    TwoServers,
    /// Every member of etcd freezes
    Etcd,
    /// Every machine of the store freezes
    Store,
    /// `patch` is killed
    Command,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Moment {
    /// As the dry run begins
    Checking,
    /// As the world closes
    Closing,
    /// As the old servers seal their disks
    Switching,
    /// As soon as the new build of one server answers
    Starting,
    /// As the world opens
    Opening,
}

pub struct Operator {
    program: PathBuf,
    level: PathBuf,
    quarantines: bool,
}

/// What the runs of `patch` printed.
#[derive(Clone, Default, serde::Serialize)]
pub struct Transcript {
    pub lines: Vec<String>,
    pub runs: u32,
    /// From the first run's start until the world closed.
    pub dry_run_s: f64,
}

impl Moment {
    /// Part of the line by which `patch` says that it has come.
    fn cue(self) -> &'static str {
        match self {
            Moment::Checking => "Release ",
            Moment::Closing => "The world is closed",
            Moment::Switching | Moment::Starting => "are switching",
            Moment::Opening => "The world is open",
        }
    }
}

impl Operator {
    pub fn stage(rig: &Rig, program: PathBuf, level: &[u8], quarantines: bool) -> Result<Operator> {
        let operator = Operator { program, level: rig.workspace.root().join("level"), quarantines };
        std::fs::write(&operator.level, level)?;
        for server in &rig.servers {
            run_tool(&mut operator.command(rig, "stage", server.config.id), "")?;
        }
        Ok(operator)
    }

    fn command(&self, rig: &Rig, name: &str, server: ServerId) -> Command {
        let config = rig.workspace.root().join(format!("server-{}.toml", server.0));
        let mut command = Process::command(&self.program, &rig.blueprint.cores.chores);
        command.arg(name).arg("--config").arg(config).arg("--world").arg(&self.level);
        command
    }

    pub fn patch(&self, rig: &mut Rig, mut fault: Option<(Fault, Moment)>) -> Result<Transcript> {
        let (began, mut transcript) = (Instant::now(), Transcript::default());
        while transcript.runs < MOST_RUNS {
            transcript.runs += 1;
            let mut command = self.command(rig, "patch", ServerId(1));
            command.args(self.quarantines.then_some("--quarantine"));
            let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
            for line in BufReader::new(child.stdout.take().context("it has no output")?).lines() {
                let line = line?;
                if line.contains(Moment::Closing.cue()) && transcript.dry_run_s == 0.0 {
                    transcript.dry_run_s = began.elapsed().as_secs_f64();
                }
                if let Some((fault, moment)) = fault.take_if(|(_, it)| line.contains(it.cue())) {
                    strike(rig, &mut child, fault, moment)?;
                }
                transcript.lines.push(line);
            }
            let output = child.wait_with_output()?;
            transcript
                .lines
                .extend(String::from_utf8_lossy(&output.stderr).lines().map(Into::into));
            if output.status.success() && fault.is_none() {
                return Ok(transcript);
            }
        }
        bail!("`patch` has failed, or the fault never struck:\n{}", transcript.lines.join("\n"))
    }
}

/// Returns once the fault is over.
fn strike(rig: &mut Rig, command: &mut Child, fault: Fault, moment: Moment) -> Result<()> {
    let (admin, deadline) = (rig.server(VICTIM).admin.clone(), Instant::now() + 10 * FAULT_LASTS);
    while moment == Moment::Starting && !admin.status().is_ok_and(|it| it.patches > 0) {
        anyhow::ensure!(Instant::now() < deadline, "the new build does not start");
        std::thread::sleep(Duration::from_millis(2));
    }
    let signal_store = |rig: &mut Rig, signal| {
        rig.store.iter_mut().flat_map(|it| &mut it.machines).for_each(|it| it.signal(signal))
    };
    match fault {
        Fault::Server => rig.kill(&[VICTIM], matches!(rig.sandbox, Sandbox::Private))?,
        Fault::TwoServers => {
            rig.kill(&[VICTIM, ServerId(VICTIM.0 + 1)], matches!(rig.sandbox, Sandbox::Private))?
        }
        Fault::Etcd => {
            rig.etcd.as_mut().context("this needs --coordinator etcd")?.set_paused(None, true)
        }
        Fault::Store => signal_store(rig, Signal::STOP),
        Fault::Command => command.kill()?,
    }
    wait::until_instant(Instant::now() + FAULT_LASTS)?;
    match fault {
        Fault::Server => {
            let is_gone = || Ok(rig.server(VICTIM).bury()?.then_some(()));
            wait::until("the server to end", 10 * FAULT_LASTS, is_gone)?;
            rig.revive(VICTIM)?;
        }
        Fault::Etcd => rig.etcd.iter_mut().for_each(|it| it.set_paused(None, false)),
        Fault::Store => signal_store(rig, Signal::CONT),
        Fault::TwoServers | Fault::Command => {}
    }
    Ok(())
}
