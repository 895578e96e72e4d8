//! The store of offline players.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;

use super::process::Process;
use super::workspace::Workspace;

pub const STORE_PORT: u16 = 7800;

/// Starts `surefoot store`, with the workspace's secrets.
pub fn start_store(
    program: &Path,
    bind: SocketAddr,
    cores: &[usize],
    workspace: &Workspace,
) -> Result<Process> {
    let mut command = Process::command(program, cores);
    command.args(["store", "--bind", &bind.to_string(), "--data"]).arg(workspace.disk("store"));
    command.arg("--secrets").arg(workspace.root().join("secrets.toml"));
    Process::start(&mut command, &workspace.log("store"))
}
