//! Whom each fault hits, and when.
//!
//! Targets are chosen before play. So each machine knows by its own clock when to strike or to count
//! victims, and no message has to cross a network that the fault may be slowing.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use surefoot_load::scenario::Target;
use surefoot_node::map::ServerId;
use surefoot_server::api::ClusterStatus;

use super::barrier::Barrier;
use super::plan::Run;
use super::roles::Roles;

/// The servers that each of the scenario's faults hits.
pub type Targets = Vec<Vec<ServerId>>;

/// Takes `busiest` to be the server with the most shards. Both that and `random` choose a server
/// that no other fault hits.
pub fn aim(run: &Run, roles: &Roles, status: &ClusterStatus) -> Result<Targets> {
    let faults = &run.scenario.faults;
    let doomed = run.keys.outside.as_ref().and_then(|it| roles.server_on(it.machine));
    let mut unhurt: Vec<_> = roles.server_ids().filter(|id| Some(*id) != doomed).collect();
    unhurt.shuffle(&mut StdRng::seed_from_u64(run.scenario.seed));
    let shards_of =
        |id| status.shards.iter().filter(|it| it.leader.is_some_and(|it| it.server == id)).count();
    let mut targets = Targets::new();
    for fault in faults {
        let servers = match &fault.target {
            _ if run.destroyed_by(fault).is_some() => Some(Vec::from_iter(doomed)),
            Target::Store => Some(Vec::new()),
            Target::All => Some(roles.server_ids().collect()),
            Target::Same(id) => {
                faults.iter().position(|it| it.id == *id).and_then(|it| targets.get(it)).cloned()
            }
            target => {
                let rank = |&at: &usize| {
                    (*target == Target::Busiest).then(|| Reverse(shards_of(unhurt[at])))
                };
                (0..unhurt.len()).min_by_key(rank).map(|at| vec![unhurt.remove(at)])
            }
        };
        targets.push(servers.with_context(|| format!("no server is left for `{}`", fault.id))?);
    }
    Ok(targets)
}

/// The faults that have yet to strike.
pub struct Strikes<'a> {
    run: &'a Run,
    barrier: &'a Barrier,
    start: Instant,
    waiting: Vec<usize>,
}

impl<'a> Strikes<'a> {
    pub fn new(run: &'a Run, barrier: &'a Barrier, start: Instant) -> Strikes<'a> {
        Strikes { run, barrier, start, waiting: (0..run.scenario.faults.len()).collect() }
    }

    /// A fault that has struck since the last call: its index, and its time from the start.
    pub fn poll(&mut self) -> Option<(usize, Duration)> {
        let struck_at = |index: usize| {
            let fault = &self.run.scenario.faults[index];
            match self.run.destroyed_by(fault) {
                Some(machine) => Some(self.barrier.destroyed_at(machine)? - self.start),
                None => Some(fault.at()).filter(|at| *at <= self.start.elapsed()),
            }
        };
        let struck = self.waiting.iter().find_map(|&index| Some((index, struck_at(index)?)))?;
        self.waiting.retain(|index| *index != struck.0);
        Some(struck)
    }
}
