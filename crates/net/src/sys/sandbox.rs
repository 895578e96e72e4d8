//! Running code that may crash, in a copy of this process.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rustix::io::retry_on_intr;
use rustix::process::{DumpableBehavior, Pid, WaitOptions, set_dumpable_behavior, waitpid};

use super::check;

/// `exit(0)` in the code must not pass for its return.
const RETURNED: libc::c_int = 86;
const LOOP_AFTER: libc::timeval = libc::timeval { tv_sec: 0, tv_usec: 500_000 };
const PATIENCE_S: libc::c_uint = 1;

pub(crate) fn returns_in_a_child(code: &dyn Fn() -> bool) -> Option<bool> {
    // SAFETY: the child has only this thread, so `code` may wait for ever for a lock or for a helper.
    // The alarm ends that, and nothing that the child does to its memory reaches ours.
    let child = check(unsafe { libc::fork() }).ok()?;
    let Some(child) = Pid::from_raw(child as _) else {
        // SAFETY: this is that child, which never returns to the owners of these descriptors.
        unsafe {
            libc::close(libc::STDOUT_FILENO);
            libc::close(libc::STDERR_FILENO);
            set_dumpable_behavior(DumpableBehavior::NotDumpable).ok();
            // A crash reporter in the game's library has nothing to report here.
            for signal in
                super::watched::FATAL_SIGNALS.into_iter().chain([libc::SIGALRM, libc::SIGPROF])
            {
                libc::signal(signal, libc::SIG_DFL);
            }
            let cpu_limit = libc::itimerval { it_interval: LOOP_AFTER, it_value: LOOP_AFTER };
            libc::setitimer(libc::ITIMER_PROF, &raw const cpu_limit, std::ptr::null_mut());
            libc::alarm(PATIENCE_S);
            let is_true = catch_unwind(AssertUnwindSafe(code)).unwrap_or(false);
            libc::_exit(if is_true { RETURNED } else { 1 })
        }
    };
    let (_, status) = retry_on_intr(|| waitpid(Some(child), WaitOptions::empty())).ok()??;
    match status.terminating_signal() {
        Some(libc::SIGPROF) => Some(false),
        Some(signal) if !super::watched::FATAL_SIGNALS.contains(&signal) => None,
        _ => Some(status.exit_status() == Some(RETURNED)),
    }
}
