//! View servers on this machine.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use surefoot_load::Scenario;
use surefoot_load::scenario::Target;
use surefoot_server::Secrets;

use super::pool::Pool;
use super::process::Process;
use super::sandbox::{Role, Sandbox};
use super::workspace::Workspace;

/// They have the relays' addresses, with this port: UDP for players, and TCP for health checks.
const PORT: u16 = 7700;

/// What view servers are started from.
pub struct ViewPlan<'a> {
    pub program: &'a Path,
    /// For each of them.
    pub cores: &'a [Vec<usize>],
    pub flags: &'a [String],
    /// The HTTP addresses of any servers.
    pub cluster: &'a [String],
    pub ca: Option<&'a Path>,
    pub world: Option<&'a Path>,
    pub secrets: &'a Secrets,
    pub sandbox: &'a Sandbox,
    pub workspace: &'a Workspace,
}

/// Fails unless so many view servers can play the scenario's faults in them.
pub fn check_views(count: u8, scenario: &Scenario) -> Result<()> {
    Pool::check(scenario, &Target::View, count, ("view server", "--views"))
}

/// The cores of each. Rewinds and figures have threads of their own, at both ends.
pub fn view_cores(play: &crate::cli::Play, scenario: &Scenario) -> usize {
    let usual = if play.rewinds > 0 || play.figures.is_some() { 4 } else { 1 };
    scenario.views.cores.map_or(usual, |it| it.get().into())
}

/// Starts them, and waits until each is being fed.
pub fn start_views(plan: &ViewPlan) -> Result<Pool> {
    let mut views = Pool::new(Target::View);
    let secrets = plan.workspace.root().join("view-secrets.toml");
    plan.secrets.for_views().write(&secrets)?;
    for (number, cores) in (1..).zip(plan.cores) {
        let endpoint = SocketAddr::from((plan.sandbox.address(Role::Relay, number), PORT));
        let mut command = Process::command(plan.program, cores);
        command.args(["view", "--cluster", &plan.cluster.join(","), "--secrets"]).arg(&secrets);
        command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
        command.args(plan.flags);
        for (flag, file) in [("--ca", plan.ca), ("--world", plan.world)] {
            command.args(file.iter().flat_map(|file| [flag.as_ref(), file.as_os_str()]));
        }
        views.add(endpoint, command, plan.workspace.log(&format!("view-{number}")))?;
    }
    views.until_ready("the view servers to be fed")?;
    Ok(views)
}
