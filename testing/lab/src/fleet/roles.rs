//! Which machine does what in a run. Every machine works it out from the same probes.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use surefoot_node::map::ServerId;

use super::machine::Probe;
use super::plan::{EtcdOn, Keys, Way};
use crate::cli::StoreKind;

/// A primary and two synchronous standbys.
const POSTGRES_MACHINES: usize = 3;
/// So many bundled players keep a generator's thread under half busy. More threads than that needs
/// would each send smaller bundles, and a fleet pays by the packet.
const BUNDLED_PER_THREAD: usize = 2_200;

/// Machines, by their places in the list of hosts.
#[derive(Debug, PartialEq, Eq)]
pub struct Roles {
    /// Server `n` is at `n - 1`.
    pub servers: Vec<usize>,
    pub generators: Vec<usize>,
    pub etcd: Vec<usize>,
    /// PostgreSQL's. A crowd's logins fill its cores and its disk, which etcd must not wait for.
    pub postgres: Vec<usize>,
    /// The least punctual, and at most a tenth of all.
    pub left_out: Vec<usize>,
    /// On each generator's machine. Players are dealt right only if all have as many.
    pub generator_threads: usize,
}

impl Roles {
    /// The most punctual machines serve, and PostgreSQL, the generators and etcd follow. Machines
    /// that are to spare beyond a tenth are dropped from the end of the list, so the probe has no say.
    ///
    /// The first machine must outlive every fault, so it runs etcd and never a server.
    pub fn assign(keys: &Keys, probes: &BTreeMap<usize, Probe>) -> Result<Roles> {
        let (all, servers, members) =
            (probes.len(), usize::from(keys.servers), usize::from(keys.etcd_members));
        let for_etcd = if keys.etcd_on == EtcdOn::OwnMachines { members } else { 0 };
        let for_postgres = if keys.store == StoreKind::Postgres { POSTGRES_MACHINES } else { 0 };
        let rest = (all - all / 10).saturating_sub(servers + for_postgres + for_etcd);
        let generators = keys.generators.map_or(rest, usize::from).max(members - for_etcd).max(1);
        let needed = servers + generators + for_postgres + for_etcd;
        ensure!(needed <= all, "it needs {needed} machines, and there are {all}");
        let doomed = keys.outside.as_ref().map(|it| it.machine);
        if let Some(machine) = doomed {
            ensure!(
                probes.contains_key(&machine),
                "machine {machine} is not there to be destroyed"
            );
        }
        let others = probes.keys().copied().filter(|it| *it != 0 && Some(*it) != doomed);
        let candidates = (needed + needed / 9).min(all);
        let mut ranked: Vec<_> = others.take(candidates - 1 - doomed.iter().len()).collect();
        ranked.sort_by_key(|machine| probes[machine].wakes_late_us);
        ranked.splice(..0, doomed);
        let left_out = ranked.split_off(needed - 1);
        let postgres = Vec::from_iter(ranked.drain(servers..servers + for_postgres));
        ranked.push(0);
        let etcd = ranked[ranked.len() - members..].to_vec();
        let [mut servers, mut generators] =
            [&ranked[..servers], &ranked[servers..][..generators]].map(<[usize]>::to_vec);
        servers.sort_unstable();
        generators.sort_unstable();
        // One core is left for the kernel's share of the network.
        let kept = 1 + if keys.path == Way::Relayed { usize::from(keys.relays) } else { 0 };
        let cores = generators.iter().map(|machine| probes[machine].cores).min().unwrap_or(1);
        let useful = match keys.path {
            Way::Bundled => {
                (keys.sessions as usize).div_ceil(generators.len() * BUNDLED_PER_THREAD)
            }
            Way::Relayed | Way::Direct => cores,
        };
        let usual = useful.min(cores.saturating_sub(kept)).max(1);
        let threads = keys.generator_threads.map_or(usual, usize::from);
        Ok(Roles { servers, generators, etcd, postgres, left_out, generator_threads: threads })
    }

    /// The server that a machine runs, if any.
    pub fn server_on(&self, machine: usize) -> Option<ServerId> {
        self.servers.iter().position(|it| *it == machine).map(|at| ServerId(at as u16 + 1))
    }

    pub fn server_ids(&self) -> impl Iterator<Item = ServerId> {
        (1..=self.servers.len() as u16).map(ServerId)
    }

    /// Every machine with work to do. One with two roles comes twice.
    pub fn in_use(&self) -> impl Iterator<Item = usize> {
        self.servers.iter().chain(&self.generators).chain(&self.etcd).chain(&self.postgres).copied()
    }

    pub fn describe(&self, machine: usize) -> String {
        let server = self.server_on(machine).map(|id| format!("server {}", id.0));
        let lists = [
            (&self.generators, "generator"),
            (&self.etcd, "etcd"),
            (&self.postgres, "PostgreSQL"),
            (&self.left_out, "left out"),
        ];
        let others = lists.into_iter().filter(|(list, _)| list.contains(&machine));
        let names: Vec<_> = server.into_iter().chain(others.map(|(_, it)| it.into())).collect();
        if names.is_empty() { "spare".into() } else { names.join(", ") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::plan::Outside;

    /// The earlier in the list, the less punctual.
    fn probes(count: usize) -> BTreeMap<usize, Probe> {
        let probe = |it| Probe { cores: 7, wakes_late_us: 1_000 - it as u64, ..Probe::default() };
        (0..count).map(|machine| (machine, probe(machine))).collect()
    }

    #[test]
    fn the_probe_leaves_out_at_most_a_tenth() {
        let keys = Keys { servers: 20, sessions: 1_000_000, ..Keys::default() };
        let roles = Roles::assign(&keys, &probes(60)).unwrap();
        assert_eq!(roles.servers, Vec::from_iter(40..60));
        assert_eq!((roles.generators.len(), roles.generator_threads), (31, 6));
        assert_eq!((roles.etcd, roles.left_out), (vec![8, 7, 0], vec![6, 5, 4, 3, 2, 1]));
        let few = Keys { servers: 3, generators: Some(3), ..Keys::default() };
        let roles = Roles::assign(&few, &probes(60)).unwrap();
        assert_eq!((roles.servers, roles.left_out), (vec![7, 8, 9], vec![1]));
        assert!(Roles::assign(&few, &probes(8)).is_err());
    }

    #[test]
    fn postgres_shares_no_machine() {
        let keys = Keys { store: StoreKind::Postgres, ..Keys::default() };
        let roles = Roles::assign(&keys, &probes(10)).unwrap();
        assert_eq!([roles.servers, roles.postgres, roles.etcd], [[7, 8, 9], [6, 5, 4], [2, 1, 0]]);
        assert!(Roles::assign(&keys, &probes(9)).is_err());
    }

    #[test]
    fn a_light_bundled_load_gets_fewer_threads() {
        let keys = Keys { servers: 20, sessions: 200_000, ..Keys::default() };
        assert_eq!(Roles::assign(&keys, &probes(60)).unwrap().generator_threads, 3);
    }

    #[test]
    fn a_machine_that_will_be_destroyed_serves_however_late_it_wakes() {
        let outside = Some(Outside { fault: "destroy".into(), machine: 1 });
        let keys = Keys { outside, etcd_on: EtcdOn::Generators, ..Keys::default() };
        let roles = Roles::assign(&keys, &probes(6)).unwrap();
        assert_eq!([roles.servers, roles.generators], [[1, 4, 5], [0, 2, 3]]);
        assert_eq!(roles.etcd, [3, 2, 0]);
    }
}
