//! One machine's member of etcd.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use surefoot_net::thread::allowed_cores;

use crate::rig::{ETCD_TUNING, Process, Workspace};
use crate::wait;

pub const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;
pub const READY_LIMIT: Duration = Duration::from_secs(30);

pub fn client_url(member: IpAddr) -> String {
    format!("http://{member}:{CLIENT_PORT}")
}

/// Starts the member at `own`, and waits until the members have a leader.
pub fn start(
    program: &Path,
    own: IpAddr,
    all: &[IpAddr],
    workspace: &Workspace,
) -> Result<Process> {
    let everyone: Vec<_> = all.iter().map(|it| format!("{it}=http://{it}:{PEER_PORT}")).collect();
    let mut command = Process::command(program, &allowed_cores()?);
    command
        .args(ETCD_TUNING)
        .args(["--name", &own.to_string(), "--initial-cluster", &everyone.join(",")])
        .arg(format!("--listen-peer-urls=http://0.0.0.0:{PEER_PORT}"))
        .arg(format!("--initial-advertise-peer-urls=http://{own}:{PEER_PORT}"))
        .arg(format!("--listen-client-urls=http://0.0.0.0:{CLIENT_PORT}"))
        .arg(format!("--advertise-client-urls={}", client_url(own)))
        .arg("--data-dir")
        .arg(workspace.disk("etcd"));
    let log = workspace.log("etcd");
    let mut process = Process::start(&mut command, &log)?;
    let http = reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(1));
    let (http, url) = (http.build()?, format!("http://127.0.0.1:{CLIENT_PORT}/health"));
    wait::until("etcd to elect a leader", READY_LIMIT, || {
        if let Some(ending) = process.exit_status() {
            let log = std::fs::read_to_string(&log).unwrap_or_default();
            bail!("etcd ended ({ending}): {}", log.lines().last().unwrap_or(""));
        }
        Ok(http.get(&url).send().ok().filter(|answer| answer.status().is_success()))
    })?;
    Ok(process)
}
