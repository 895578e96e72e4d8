//! Reading another thread's time in user space, and holding a thread that would end the process.

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Release;
use std::time::Duration;

use super::check;

/// What [`hold_on_crash`] stores for a call to `exit`. Every signal's number is higher.
pub(crate) const EXITED: i32 = -1;

const FATAL_SIGNALS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];

// It is constant at first and has no destructor, so a signal handler may read it.
thread_local! {
    static CRASH: Cell<Option<&'static AtomicI32>> = const { Cell::new(None) };
}

/// The time that a thread of this process has spent in user space.
pub(crate) fn user_time(thread: libc::pid_t) -> io::Result<Duration> {
    // The kernel's encoding of a thread's clock, as in `MAKE_THREAD_CPUCLOCK`. The C library's
    // `pthread_getcpuclockid` offers only the clock that includes time in the kernel.
    const PER_THREAD: libc::clockid_t = 4;
    const USER_TIME: libc::clockid_t = 1;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes one `timespec`, and refuses a clock that does not exist.
    check(unsafe { libc::clock_gettime(!thread << 3 | PER_THREAD | USER_TIME, &raw mut time) })?;
    Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// From now on, if this thread crashes or calls `exit`, it stores why in `crash` and sleeps for good.
pub(crate) fn hold_on_crash(crash: &'static AtomicI32) -> io::Result<()> {
    CRASH.set(Some(crash));
    // SAFETY: all zeros is a valid `sigaction`, with no signal masked.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    action.sa_sigaction = on_signal as *const () as usize;
    // Every Rust thread has an alternate stack, so the handler runs after a stack overflow too.
    action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
    for signal in FATAL_SIGNALS {
        // SAFETY: the handler has the type that `SA_SIGINFO` calls for, and is async-signal-safe.
        check(unsafe { libc::sigaction(signal, &raw const action, std::ptr::null_mut()) })?;
    }
    // SAFETY: the handler takes nothing, and does not unwind.
    check(unsafe { libc::atexit(on_exit) }).map(drop)
}

extern "C" fn on_signal(signal: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // A signal from another process says nothing about the code that it happened to interrupt.
    // SAFETY: the kernel passes a valid `info`, which has a sender unless its code is positive.
    if unsafe { (*info).si_code > 0 || (*info).si_pid() == libc::getpid() } {
        hold(signal);
    }
    // SAFETY: both are async-signal-safe. The signal ends the process once this handler returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

extern "C" fn on_exit() {
    hold(EXITED);
}

fn hold(why: i32) {
    if let Some(crash) = CRASH.get() {
        crash.store(why, Release);
        loop {
            // SAFETY: it only sleeps, and it is async-signal-safe.
            unsafe { libc::pause() };
        }
    }
}
