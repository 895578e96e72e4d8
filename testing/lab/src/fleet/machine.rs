//! What a machine says of itself: how punctual it is before a run, and how busy during one.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use surefoot_net::thread::allowed_cores;

use crate::wait;

const PROBE_FOR: Duration = Duration::from_secs(8);
const PROBE_PERIOD: Duration = Duration::from_millis(1);
const HALT_POLL_NS: &str = "/sys/module/haltpoll/parameters/guest_halt_poll_ns";
const IDLE_DRIVER: &str = "/sys/devices/system/cpu/cpuidle/current_driver";

/// The result of the probe.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probe {
    /// The cores that the lab may use.
    pub cores: usize,
    /// The mean lateness of a thread on each core that wakes once a millisecond, and works for
    /// two thirds of it.
    pub wakes_late_us: u64,
    /// The kernel's `cpuidle` driver.
    pub idle_driver: Option<String>,
    /// How long the `haltpoll` governor lets an idle core poll before it halts.
    pub idle_poll_ns: Option<u64>,
}

/// The whole machine's CPU, in cores.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CpuUse {
    pub busy_cores: f64,
    /// What the host gave to others while this machine wanted to run.
    pub stolen_cores: f64,
}

impl Probe {
    pub fn take() -> Result<Probe> {
        let (cores, start) = (allowed_cores()?.len(), Instant::now());
        let wakes = PROBE_FOR.div_duration_f64(PROBE_PERIOD) as u32;
        let lateness = move || {
            let late = |wake| {
                let due = start + PROBE_PERIOD * wake;
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let late = due.elapsed();
                // A crowded host is punctual with a machine that only sleeps.
                while due.elapsed() < PROBE_PERIOD * 2 / 3 {
                    std::hint::spin_loop();
                }
                late
            };
            (1..=wakes).map(late).sum::<Duration>() / wakes
        };
        let threads: Vec<_> = (0..cores).map(|_| std::thread::spawn(lateness)).collect();
        let late: Duration = threads.into_iter().filter_map(|it| it.join().ok()).sum();
        let setting = |file| fs::read_to_string(file).ok().map(|it| it.trim().to_owned());
        Ok(Probe {
            cores,
            wakes_late_us: late.as_micros() as u64 / cores as u64,
            idle_driver: setting(IDLE_DRIVER),
            idle_poll_ns: setting(HALT_POLL_NS).and_then(|it| it.parse().ok()),
        })
    }
}

impl CpuUse {
    /// Returns at `to`.
    pub fn between(from: Instant, to: Instant) -> Result<CpuUse> {
        wait::until_instant(from)?;
        let (began, before) = (Instant::now(), ticks()?);
        wait::until_instant(to)?;
        let ticks_per_core =
            began.elapsed().as_secs_f64() * rustix::param::clock_ticks_per_second() as f64;
        let after = ticks()?;
        let cores = |columns: &[usize]| {
            let ticks: u64 = columns.iter().map(|&at| after[at].saturating_sub(before[at])).sum();
            (100.0 * ticks as f64 / ticks_per_core).round() / 100.0
        };
        Ok(CpuUse { busy_cores: cores(&[0, 1, 2, 5, 6]), stolen_cores: cores(&[7]) })
    }
}

/// User, nice, system, idle, iowait, irq, softirq and steal, as in proc_stat(5).
fn ticks() -> Result<[u64; 8]> {
    let stat = fs::read_to_string("/proc/stat")?;
    let columns = stat.split_whitespace().skip(1).take(8).filter_map(|it| it.parse().ok());
    columns.collect::<Vec<u64>>().try_into().ok().context("cannot read /proc/stat")
}
