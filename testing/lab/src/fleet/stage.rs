//! What one machine knows of one run.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use surefoot_server::{AdminClient, Secrets};

use super::machine::Probe;
use super::plan::Run;
use super::roles::Roles;
use super::strikes::Targets;
use crate::cli::FleetPlan;
use crate::rig::Workspace;

pub struct Stage<'a> {
    pub options: &'a FleetPlan,
    pub run: &'a Run,
    pub addresses: &'a BTreeMap<usize, IpAddr>,
    pub probes: BTreeMap<usize, Probe>,
    pub roles: Roles,
    pub workspace: &'a Workspace,
}

impl Stage<'_> {
    pub fn own_address(&self) -> IpAddr {
        self.addresses[&self.options.index]
    }

    pub fn addresses_of(&self, machines: &[usize]) -> Vec<IpAddr> {
        machines.iter().map(|machine| self.addresses[machine]).collect()
    }

    /// A client that prefers servers which no fault will hit. Each machine begins at another.
    pub fn admin(&self, secrets: &Secrets, targets: &Targets) -> Result<AdminClient> {
        self.admin_from(self.options.index, secrets, targets)
    }

    /// On the first machine, such a client for each server to begin at. The others need none.
    pub fn admins_in_turn(&self, secrets: &Secrets, targets: &Targets) -> Result<Vec<AdminClient>> {
        let places = (0..self.roles.servers.len()).filter(|_| self.is_first());
        places.map(|first| self.admin_from(first, secrets, targets)).collect()
    }

    fn admin_from(
        &self,
        first: usize,
        secrets: &Secrets,
        targets: &Targets,
    ) -> Result<AdminClient> {
        let mut servers: Vec<_> =
            self.roles.server_ids().zip(self.addresses_of(&self.roles.servers)).collect();
        servers.rotate_left(first % self.roles.servers.len());
        servers.sort_by_key(|(id, _)| targets.iter().filter(|hit| hit.contains(id)).count());
        let port = self.run.config.admin.bind.port();
        let servers: Vec<_> = servers.iter().map(|(_, ip)| SocketAddr::new(*ip, port)).collect();
        Ok(AdminClient::new(&servers, &secrets.admin[0])?)
    }

    /// One input in so many is traced.
    pub fn trace_one_in(&self) -> u32 {
        crate::trace::one_in(&self.run.scenario, self.run.keys.sessions)
    }

    pub fn is_first(&self) -> bool {
        self.options.index == 0
    }

    pub fn place_among(&self, machines: &[usize]) -> Option<usize> {
        machines.iter().position(|machine| *machine == self.options.index)
    }
}
