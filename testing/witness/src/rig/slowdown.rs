//! Ways to leave a process alive but short of CPU.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Lasts until it is dropped.
pub struct Slowdown {
    is_over: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    pinned: Option<Pid>,
}

/// Takes one core from this thread and all that it starts, so that hogs hurt only their victim.
pub fn set_a_core_aside() -> Result<CpuSet> {
    let (mut rest, mut aside) = (sched_getaffinity(None)?, CpuSet::new());
    ensure!(rest.count() > 1, "a hog needs a core of its own");
    let core = (0..CpuSet::MAX_CPU).rfind(|&core| rest.is_set(core)).context("no core")?;
    rest.unset(core);
    aside.set(core);
    sched_setaffinity(None, &rest)?;
    Ok(aside)
}

fn pin(process: Pid, cores: &CpuSet) -> Result<()> {
    for task in std::fs::read_dir(format!("/proc/{}/task", process.as_raw_pid()))? {
        let id = task?.file_name().to_string_lossy().parse()?;
        // A thread may end under us.
        let _ = sched_setaffinity(Pid::from_raw(id), cores);
    }
    Ok(())
}

impl Slowdown {
    /// Stops and continues the process, over and over.
    pub fn stutter(process: Pid, stopped_ms: u64, running_ms: u64) -> Slowdown {
        Slowdown::repeat(1, move || {
            for (signal, ms) in [(Signal::STOP, stopped_ms), (Signal::CONT, running_ms)] {
                let _ = kill_process(process, signal);
                thread::sleep(Duration::from_millis(ms));
            }
        })
    }

    /// Confines the process to `core`, beside threads that spin.
    pub fn hog(process: Pid, core: CpuSet, hogs: usize) -> Result<Slowdown> {
        pin(process, &core)?;
        let own = sched_getaffinity(None)?;
        // The hogs inherit the core.
        sched_setaffinity(None, &core)?;
        let mut slowdown = Slowdown::repeat(hogs, std::hint::spin_loop);
        slowdown.pinned = Some(process);
        sched_setaffinity(None, &own)?;
        Ok(slowdown)
    }

    fn repeat(threads: usize, work: impl Fn() + Copy + Send + 'static) -> Slowdown {
        let is_over = Arc::new(AtomicBool::new(false));
        let spawn = |_| {
            let is_over = is_over.clone();
            thread::spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    work();
                }
            })
        };
        Slowdown { threads: (0..threads).map(spawn).collect(), is_over, pinned: None }
    }
}

impl Drop for Slowdown {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        if let (Some(process), Ok(cores)) = (self.pinned, sched_getaffinity(None)) {
            let _ = pin(process, &cores);
        }
    }
}
