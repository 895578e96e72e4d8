//! What a packet loop asks of the scheduler: a core of its own, short sleeps, and its CPU time.
//! Also what a watchdog needs to know of such a thread.

use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity, set_current_timer_slack};
use rustix::time::{ClockId, clock_gettime};

use crate::sys::watched;

/// A thread, as its watchdog sees it.
pub struct Watched {
    id: libc::pid_t,
    shared: &'static watched::Shared,
}

impl Watched {
    /// From now on, a crash of the calling thread only puts it to sleep. The watchdog must notice
    /// that, and either end the process or have the thread abandon its call.
    pub fn this_thread() -> io::Result<Watched> {
        let id = rustix::thread::gettid().as_raw_nonzero().get();
        let shared =
            watched::Shared { crash: 0.into(), abandon: 0.into(), c_library: c_library_code()? };
        let thread = Watched { id, shared: Box::leak(Box::new(shared)) };
        thread.user_time()?;
        watched::hold_on_crash(thread.shared).map(|()| thread)
    }

    /// How it crashed, if it has.
    pub fn crash(&self) -> Option<String> {
        match self.shared.crash.load(Acquire) {
            0 => None,
            watched::EXITED => Some("it called `exit`".into()),
            libc::SIGSEGV => Some("a bad pointer or a stack overflow (SIGSEGV)".into()),
            libc::SIGABRT => Some("it called `abort` (SIGABRT)".into()),
            signal => Some(format!("signal {signal}")),
        }
    }

    /// The time that it has run in user space. An error means that it has ended.
    pub fn user_time(&self) -> io::Result<Duration> {
        watched::user_time(self.id)
    }

    /// Whether it has chosen to wait, as for a lock. One that waits for a core or a page has not.
    pub fn is_asleep(&self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/self/task/{}/status", self.id));
        status.is_ok_and(|status| status.contains("\nState:\tS"))
    }

    /// Tells it to jump out of this call of [`run_abandonable`], if it is still in it. A thread that
    /// is in the C library and has not crashed stays where it is, so ask again until it has left.
    ///
    /// Returns `false` if it never can, because it has called `exit`.
    pub fn abandon(&self, call: u64) -> bool {
        self.shared.abandon.store(call, Release);
        let crash = self.shared.crash.load(Acquire);
        if crash == 0 {
            watched::interrupt(self.id);
        }
        crash != watched::EXITED
    }
}

/// Runs `code` so that [`Watched::abandon`] can end it, and returns whether it ended by itself.
/// Each call needs a number of its own, above 0. An abandoned call runs no destructors, and a panic
/// that leaves `code` aborts the process.
///
/// The compiler cannot check that `code` may be abandoned: it must hold no lock, pin nothing, and
/// start no scoped thread. Memory that it owns is leaked.
pub fn run_abandonable(call: u64, code: &mut dyn FnMut()) -> bool {
    watched::run_abandonable(call, code)
}

/// The mapping that holds `malloc`.
fn c_library_code() -> io::Result<Range<usize>> {
    let parse = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let malloc = libc::malloc as *const () as usize;
    let maps = std::fs::read_to_string("/proc/self/maps")?;
    let found = maps.lines().filter_map(parse).find(|mapping| mapping.contains(&malloc));
    found.ok_or_else(|| io::Error::other("the C library is not in /proc/self/maps"))
}

/// The cores that this thread may run on, in order. Ask before pinning: new threads inherit the pin.
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Confines this thread, and the threads and processes that it starts from now on, to these cores.
pub fn pin_to_cores(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    for &core in cores {
        if core >= CpuSet::MAX_CPU {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("no core {core}")));
        }
        set.set(core);
    }
    Ok(sched_setaffinity(None, &set)?)
}

/// Moves this thread into a new, empty network namespace. Needs root.
pub fn unshare_network() -> io::Result<()> {
    crate::sys::unshare_network()
}

/// Sleeps for `duration`, without the 50 µs of slack that the kernel adds by default.
pub fn sleep(duration: Duration) {
    thread_local! {
        static SLACK_REMOVED: bool = set_current_timer_slack(Some(NonZeroU64::MIN)).is_ok();
    }
    SLACK_REMOVED.with(|_| std::thread::sleep(duration));
}

/// The CPU time that this thread has used, in user space and in the kernel.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::sync::mpsc;

    use super::*;

    fn overflow_stack(depth: u64) -> u64 {
        if black_box(true) { black_box(overflow_stack(depth + 1)) + 1 } else { depth }
    }

    #[test]
    fn a_thread_goes_on_after_each_kind_of_call_is_abandoned() {
        let failures: [fn(); 4] = [
            || while black_box(true) {},
            || loop {
                black_box(vec![0u8; black_box(2_000)]);
            },
            || _ = overflow_stack(0),
            || std::process::abort(),
        ];
        let ((introduce, introduced), (tell, told)) = (mpsc::channel(), mpsc::channel());
        std::thread::spawn(move || {
            introduce.send(Watched::this_thread().unwrap()).unwrap();
            for (call, mut failure) in (1..).zip(failures.repeat(2)) {
                tell.send(run_abandonable(call, &mut failure)).unwrap();
            }
        });
        let thread = introduced.recv().unwrap();
        for call in 1..=8 {
            let ended_by_itself = loop {
                match told.recv_timeout(Duration::from_millis(5)) {
                    Ok(ended) => break ended,
                    Err(_) => assert!(thread.abandon(call)),
                }
            };
            assert!(!ended_by_itself);
        }
    }
}
