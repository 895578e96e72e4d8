//! A limit on a process's CPU time: a token bucket, enforced with `SIGSTOP` and `SIGCONT`.
//! Unlike a control group's quota, it needs no root and changes nothing outside the trial.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use nix::time::ClockId;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

const CHECK_EVERY: Duration = Duration::from_millis(1);
/// Time that goes unused is kept for this long, which is a control group's usual period.
const BANKED_FOR_S: f64 = 0.1;

/// The limit, in force until this is dropped.
pub struct Quota {
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

/// The CPU time of all of a process's threads, in seconds. `None` once it has gone.
pub fn cpu_s(pid: Pid) -> Option<f64> {
    let clock = ClockId::pid_cpu_clock_id(nix::unistd::Pid::from_raw(pid.as_raw_pid()));
    Some(Duration::from(clock.ok()?.now().ok()?).as_secs_f64())
}

impl Quota {
    /// Gives the process so many CPU seconds in each second.
    pub fn start(pid: Pid, cores: f64) -> Result<Quota> {
        // Unlike an ID, this cannot come to mean another process.
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        let (stop, stopped) = bounded(1);
        let enforce = move || {
            let (mut at, mut used_s) = (Instant::now(), cpu_s(pid).unwrap_or_default());
            let (mut credit_s, mut is_stopped) = (0.0, false);
            while stopped.recv_timeout(CHECK_EVERY) == Err(RecvTimeoutError::Timeout)
                && let Some(total_s) = cpu_s(pid)
            {
                let now = Instant::now();
                credit_s += cores * (now - at).as_secs_f64() - (total_s - used_s);
                (at, used_s, credit_s) = (now, total_s, f64::min(credit_s, cores * BANKED_FOR_S));
                if is_stopped != (credit_s < 0.0) {
                    is_stopped = !is_stopped;
                    let signal = if is_stopped { Signal::STOP } else { Signal::CONT };
                    let _ = pidfd_send_signal(&process, signal);
                }
            }
            let _ = pidfd_send_signal(&process, Signal::CONT);
        };
        let thread = std::thread::Builder::new().name("quota".into()).spawn(enforce)?;
        Ok(Quota { stop, thread: Some(thread) })
    }
}

impl Drop for Quota {
    /// Waits for the last `SIGCONT`, which must not undo a later fault's `SIGSTOP`.
    fn drop(&mut self) {
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
