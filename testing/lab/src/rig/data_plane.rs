//! DPDK's forwarder, between the generators and every server's memif link.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use surefoot_testbed::{TESTPMD, Testbed};

use super::process::Process;
use crate::cores::Cores;
use crate::wait;

const START_LIMIT: Duration = Duration::from_secs(60);

/// One process for all servers. No fault is aimed at it.
pub struct DataPlane {
    /// `None` once it has been seen to end.
    process: Option<Process>,
    log: PathBuf,
}

impl DataPlane {
    /// Starts it, and waits until it has connected to the generators' end of every link.
    pub fn start(testbed: &Testbed, cores: &Cores, log: PathBuf) -> Result<DataPlane> {
        let links = testbed.memif().context("--data-plane needs --io memif")?;
        let mut command =
            Process::command(TESTPMD, &[&cores.data_plane[..], &cores.chores].concat());
        command.args(links.testpmd_arguments(&cores.data_plane, &cores.chores)?);
        let mut started = DataPlane { process: Some(Process::start(&mut command, &log)?), log };
        wait::until("DPDK to connect", START_LIMIT, || match started.watch() {
            Some(complaint) => {
                bail!("{complaint} (Debian has it in dpdk-dev, and needs librte-net-memif too)")
            }
            None => Ok(testbed.is_connected().then_some(())),
        })?;
        Ok(started)
    }

    /// Complains once if it has ended.
    pub fn watch(&mut self) -> Option<String> {
        let ending = self.process.as_mut()?.exit_status()?;
        self.process = None;
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        Some(format!("{TESTPMD} ended unasked ({ending}): {}", log.lines().last().unwrap_or("")))
    }
}
