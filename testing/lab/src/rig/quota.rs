//! Limits on a process's CPU time, enforced with `SIGSTOP` and `SIGCONT`. Unlike a control group's
//! quota, they need no root and change nothing outside the trial.

use std::time::{Duration, Instant};

use anyhow::Result;
use nix::time::ClockId;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::enforcer::Enforcer;

const CHECK_EVERY: Duration = Duration::from_millis(1);
/// Time that goes unused is kept for this long, which is a control group's usual period.
const BANKED_FOR_S: f64 = 0.1;

/// The CPU time of all of a process's threads, in seconds. `None` once it has gone.
pub fn cpu_s(pid: Pid) -> Option<f64> {
    let clock = ClockId::pid_cpu_clock_id(nix::unistd::Pid::from_raw(pid.as_raw_pid()));
    Some(Duration::from(clock.ok()?.now().ok()?).as_secs_f64())
}

/// Gives a function that stops the process, or lets it go on. Once the process has gone, that does nothing.
pub fn brake(pid: Pid) -> Result<impl Fn(bool) + use<>> {
    // Unlike an ID, this cannot come to mean another process.
    let process = pidfd_open(pid, PidfdFlags::empty())?;
    Ok(move |stop| _ = pidfd_send_signal(&process, if stop { Signal::STOP } else { Signal::CONT }))
}

/// Gives the process so many CPU seconds in each second, from a token bucket.
pub fn limit(pid: Pid, cores: f64) -> Result<Enforcer> {
    let set_stopped = brake(pid)?;
    Enforcer::start(move |wait| {
        let (mut at, mut used_s) = (Instant::now(), cpu_s(pid).unwrap_or_default());
        let (mut credit_s, mut is_stopped) = (0.0, false);
        while wait(CHECK_EVERY)
            && let Some(total_s) = cpu_s(pid)
        {
            let now = Instant::now();
            credit_s += cores * (now - at).as_secs_f64() - (total_s - used_s);
            (at, used_s, credit_s) = (now, total_s, f64::min(credit_s, cores * BANKED_FOR_S));
            if is_stopped != (credit_s < 0.0) {
                is_stopped = !is_stopped;
                set_stopped(is_stopped);
            }
        }
        set_stopped(false);
        Ok(())
    })
}
