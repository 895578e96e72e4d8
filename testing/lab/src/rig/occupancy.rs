//! How much of the lab's cores goes to other work, which makes any timing doubtful.

use std::fs;
use std::time::Instant;

use rustix::param::clock_ticks_per_second;
use rustix::process::getpid;

use super::process::ticks_of_family;

/// The time of some cores, from a moment on.
pub struct Occupancy {
    cores: Vec<usize>,
    began: Instant,
    accounted_ticks: u64,
}

impl Occupancy {
    pub fn begin(cores: Vec<usize>) -> Occupancy {
        Occupancy { began: Instant::now(), accounted_ticks: accounted_ticks(&cores), cores }
    }

    /// The share that was neither idle nor spent by this process and its descendants.
    pub fn foreign_share(&self) -> f64 {
        let seconds = self.began.elapsed().as_secs_f64() * self.cores.len() as f64;
        let accounted = accounted_ticks(&self.cores).saturating_sub(self.accounted_ticks);
        (1.0 - accounted as f64 / clock_ticks_per_second() as f64 / seconds).max(0.0)
    }
}

/// It goes by idle time, which the kernel measures. Busy time it only samples.
fn accounted_ticks(cores: &[usize]) -> u64 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let idle = |line: &str| -> Option<u64> {
        let mut columns = line.strip_prefix("cpu")?.split(' ');
        cores.contains(&columns.next()?.parse().ok()?).then_some(())?;
        columns.skip(3).take(2).map(|idle_or_iowait| idle_or_iowait.parse::<u64>().ok()).sum()
    };
    stat.lines().filter_map(idle).sum::<u64>() + ticks_of_family(getpid())
}
