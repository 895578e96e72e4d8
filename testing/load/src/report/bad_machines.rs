//! How punctual the servers were once the cluster had had time to move players off a bad machine.

use std::time::Duration;

use crate::Tally;
use crate::tally::{Plan, Timely};

/// The time that a cluster is given to move them.
pub(super) const GRACE: Duration = Duration::from_secs(10);

impl Tally {
    /// The lowest share on time at any server, in whole seconds that are part of no such grace.
    /// With `fault`, only while that one lasted. `None` if no input was timed then.
    pub(super) fn worst_server_after_grace(
        &self,
        plan: &Plan,
        fault: Option<usize>,
    ) -> Option<f64> {
        let began = |index: usize| {
            self.faults[index].struck_at.0.filter(|_| plan.faults[index].action.degrades())
        };
        let during = match fault {
            Some(index) => {
                let from = began(index)?;
                from..plan.faults[index].lasts.map_or(Duration::MAX, |lasts| from + lasts)
            }
            None => Duration::ZERO..Duration::MAX,
        };
        let counts = |second: usize| {
            let [from, to] = [second, second + 1].map(|it| Duration::from_secs(it as u64));
            let mut graces = (0..plan.faults.len()).filter_map(began);
            during.start <= from
                && to <= during.end
                && graces.all(|at| to <= at || at + GRACE <= from)
        };
        let servers = self.servers.values();
        servers.filter_map(|it| Timely::sum(&it.timely_by_second, counts).share()).reduce(f64::min)
    }
}
