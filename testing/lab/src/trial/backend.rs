//! The studio's own program, run beside the players: it may put facts and read events.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process_group};
use surefoot_load::report::Verdict;

use crate::rig::{Process, Rig};
use crate::wait;

const ENDS_WITHIN: Duration = Duration::from_secs(30);

pub struct Backend {
    process: Process,
    /// The shell and all that it starts.
    group: Option<Pid>,
    log: PathBuf,
}

impl Backend {
    /// It is told where the cluster is, and for how long the players go on.
    pub fn start(rig: &Rig, script: &str, duration: Duration) -> Result<Backend> {
        let servers = Vec::from_iter(rig.servers.iter().map(|it| it.config.admin.bind.to_string()));
        let mut command = Process::command("sh", &rig.blueprint.cores.chores);
        command.args(["-c", script]).env("SUREFOOT_CLUSTER", servers.join(","));
        command.env("SUREFOOT_SECRETS", rig.workspace.root().join("secrets.toml"));
        command.env("SUREFOOT_SECONDS", duration.as_secs_f64().to_string());
        let views = Vec::from_iter(rig.views.endpoints().iter().map(ToString::to_string));
        command.envs((!views.is_empty()).then(|| ("SUREFOOT_VIEW_ADMINS", views.join(","))));
        let log = rig.workspace.log("backend");
        let mut process = Process::start(&mut command, &log)?;
        Ok(Backend { group: process.pid(), process, log })
    }

    /// Waits for it to end. Its last line says what it found.
    pub fn verdict(mut self) -> Verdict {
        let exit =
            wait::until("the backend to end", ENDS_WITHIN, || Ok(self.process.exit_status()));
        let printed = std::fs::read_to_string(&self.log).unwrap_or_default();
        let (held, finding) = match exit {
            Ok(exit) => (exit.success(), printed.lines().last().unwrap_or_default().into()),
            Err(error) => (false, format!("{error:#}")),
        };
        Verdict { promise: "backend".into(), held, counts: true, finding }
    }
}

impl Drop for Backend {
    fn drop(&mut self) {
        self.group.into_iter().for_each(|group| _ = kill_process_group(group, Signal::KILL));
    }
}
