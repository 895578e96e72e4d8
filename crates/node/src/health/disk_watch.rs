//! Whether this worker's disk makes every reply late, while the others' do not.

use std::time::Duration;

use crate::gossip::ClusterView;
use crate::status::{Condition, Load};

/// The mean is over about so many ticks.
const MEMORY: u32 = 20;
/// A disk at which the oldest batch has usually waited this long is no example for another.
const SLOW_FROM: Duration = Duration::from_millis(15);
/// The gap between the two keeps a fleet of like disks from singling one out.
const TOO_SLOW_FROM: Duration = Duration::from_millis(45);

/// A disk for which no reply waits is no example for another once it is this far behind.
pub(super) const BEHIND_FROM: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DiskWatch {
    mean_delay: Duration,
    /// Whether no reply waits for it, and it is over [`BEHIND_FROM`] behind.
    pub is_behind: bool,
}

impl DiskWatch {
    /// Takes, in each tick, for how long replies have been waiting for the disk.
    pub fn note_delay(&mut self, delay: Duration) {
        self.mean_delay = (self.mean_delay * (MEMORY - 1) + delay) / MEMORY;
    }

    pub fn is_slow(&self) -> bool {
        self.mean_delay > SLOW_FROM || self.is_behind
    }

    /// Whether it is too slow, while over two thirds of the other servers' fit workers have quick disks.
    pub fn is_slow_alone(&self, view: &ClusterView) -> bool {
        let slow = || view.fit_elsewhere().filter(|(_, load)| load.has_slow_disk).count();
        self.mean_delay > TOO_SLOW_FROM && 3 * slow() < view.fit_elsewhere().count()
    }
}

/// Whether the disks of over half of the workers in other failure domains are slow too.
pub(super) fn is_slowness_shared(view: &ClusterView) -> bool {
    let others = || view.alive().filter(|(it, _)| !view.is_near(it.worker.server));
    // One that has stepped aside writes nothing, so its disk only seems quick.
    let is_slow = |load: &Load| {
        load.has_slow_disk
            || matches!(load.condition, Condition::DiskTrouble | Condition::DiskOnProbation)
    };
    2 * others().filter(|(_, load)| is_slow(load)).count() > others().count()
}
