//! Relay processes on this machine.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use surefoot_load::Scenario;
use surefoot_load::scenario::Target;
use surefoot_server::Secrets;
use surefoot_testbed::Street;

use super::pool::Pool;
use super::process::Process;
use super::sandbox::{Role, Sandbox};
use super::workspace::Workspace;
use crate::cli::{Io, Route};
use crate::cores::Cores;

/// UDP for players, and TCP for health checks.
const PORT: u16 = 7900;

/// What relays are started from.
pub struct RelayPlan<'a> {
    pub program: &'a Path,
    pub route: &'a Route,
    pub cores: &'a Cores,
    /// Any workers.
    pub seeds: &'a [SocketAddr],
    pub secrets: &'a Secrets,
    pub sandbox: &'a Sandbox,
    pub workspace: &'a Workspace,
}

/// Every relay, which may be none. Each is a process with one thread.
pub struct Relays {
    pub pool: Pool,
    /// The links to them, if players use AF_XDP.
    pub street: Option<Arc<Street>>,
}

impl Default for Relays {
    fn default() -> Relays {
        Relays { pool: Pool::new(Target::Relay), street: None }
    }
}

impl Relays {
    /// Fails unless these options can play the scenario's faults in relays.
    pub fn check(route: &Route, scenario: &Scenario) -> Result<()> {
        route.shape()?;
        Pool::check(scenario, &Target::Relay, route.relays, ("relay", "--relays"))
    }

    /// Starts them, and waits until each knows the shard map.
    pub fn start(plan: &RelayPlan) -> Result<Relays> {
        let mut relays = Relays::default();
        if plan.cores.relays.is_empty() {
            return Ok(relays);
        }
        if plan.route.relay_io == Io::Xdp {
            let generators = plan.cores.generators.len().try_into();
            let generators = generators.context("255 generators at most")?;
            let street = Street::new(plan.route.relays, generators, PORT);
            relays.street = Some(Arc::new(street.context("--relay-io xdp")?));
        }
        let secrets = plan.workspace.root().join("relay-secrets.toml");
        plan.secrets.for_relays().write(&secrets)?;
        let seeds: Vec<_> = plan.seeds.iter().map(ToString::to_string).collect();
        let shape = plan.route.shape()?;
        for (number, cores) in (1..).zip(&plan.cores.relays) {
            let mut endpoint = SocketAddr::from((plan.sandbox.address(Role::Relay, number), PORT));
            let mut command = Process::command(plan.program, cores);
            command.args(["relay", "--servers", &seeds.join(","), "--secrets"]).arg(&secrets);
            if let Some(street) = &relays.street {
                endpoint = street.endpoint(number - 1).into();
                command.args(["--xdp-interface", &Street::interface(number - 1)]);
            }
            command.args(["--players", &endpoint.to_string(), "--admin", &endpoint.to_string()]);
            command.args(["--bundle-bytes", &shape.bytes.to_string()]);
            command.args(["--bundle-wait-us", &shape.wait_us.to_string()]);
            relays.pool.add(endpoint, command, plan.workspace.log(&format!("relay-{number}")))?;
        }
        relays.pool.until_ready("the relays to learn the shard map")?;
        Ok(relays)
    }
}
