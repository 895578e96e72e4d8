//! Reading another thread's time in user space, holding a thread that would end the process, and
//! making a thread jump out of a call that will never return.
//!
//! The jump is outside what Rust defines. It works in practice for code that, as the `Game` trait
//! demands, holds no lock and lends its stack to no other thread. These hazards remain:
//!
//! - Only the C library's allocator is avoided. A program that links another, such as jemalloc,
//!   may be taken out of it with the heap half changed, if its game's calls allocate.
//! - A thread that has crashed jumps from wherever it is. If its stack overflowed inside `malloc`,
//!   it keeps that lock and soon hangs, and its shards fail over.
//! - A thread that is taken out of a panic still counts as panicking, and its next panic may abort.
//! - With a static C library all code counts as the library's, so a loop is never left.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU64, compiler_fence};
use std::time::Duration;

use sjlj2::{JumpPoint, catch_long_jump};

use super::check;

/// What [`hold_on_crash`] stores for a call to `exit`. Every signal's number is higher.
pub(crate) const EXITED: i32 = -1;

const FATAL_SIGNALS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];

/// Ignored by default, and sent by the kernel only for TCP's urgent data.
const INTERRUPT: libc::c_int = libc::SIGURG;

/// What a thread's signal handlers share with its watchdog.
pub(crate) struct Shared {
    /// Why the thread is being held, or 0.
    pub crash: AtomicI32,
    /// The number of the call that the thread is to abandon.
    pub abandon: AtomicU64,
    /// Where the C library's code is.
    pub c_library: Range<usize>,
}

// Each is constant at first and has no destructor, so a signal handler may read it.
thread_local! {
    static SHARED: Cell<Option<&'static Shared>> = const { Cell::new(None) };
    /// The number of the call in progress.
    static CALL: Cell<u64> = const { Cell::new(0) };
    /// The way out of that call. Null between calls.
    static EXIT: Cell<*mut ()> = const { Cell::new(std::ptr::null_mut()) };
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

/// From now on, if this thread crashes or calls `exit`, it stores why in `shared` and sleeps.
pub(crate) fn hold_on_crash(shared: &'static Shared) -> io::Result<()> {
    SHARED.set(Some(shared));
    // SAFETY: all zeros is a valid `sigaction`, with no signal masked.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    action.sa_sigaction = on_signal as *const () as usize;
    // Every Rust thread has an alternate stack, so the handler runs after a stack overflow too.
    action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
    for signal in FATAL_SIGNALS {
        // SAFETY: the handler has the type that `SA_SIGINFO` calls for, and is async-signal-safe.
        check(unsafe { libc::sigaction(signal, &raw const action, std::ptr::null_mut()) })?;
    }
    action.sa_sigaction = on_interrupt as *const () as usize;
    action.sa_flags |= libc::SA_RESTART;
    // SAFETY: as for the other handler.
    check(unsafe { libc::sigaction(INTERRUPT, &raw const action, std::ptr::null_mut()) })?;
    // SAFETY: the handler takes nothing, and does not unwind.
    check(unsafe { libc::atexit(on_exit) }).map(drop)
}

/// Runs `code`, and returns whether it came to its end. `call` must not be 0.
#[inline]
pub(crate) fn run_abandonable(call: u64, code: &mut dyn FnMut()) -> bool {
    CALL.set(call);
    let ended = catch_long_jump(|exit| {
        compiler_fence(SeqCst);
        EXIT.set(exit.as_raw());
        compiler_fence(SeqCst);
        code();
        EXIT.set(std::ptr::null_mut());
        compiler_fence(SeqCst);
    });
    if ended.is_break() {
        unblock_signals();
    }
    ended.is_continue()
}

/// A handler that is left by a jump does not unblock its own signal.
#[cold]
fn unblock_signals() {
    // SAFETY: all zeros is the empty set, each signal exists, and the kernel only reads the set.
    unsafe {
        let mut set: libc::sigset_t = std::mem::zeroed();
        for signal in FATAL_SIGNALS.into_iter().chain([INTERRUPT]) {
            libc::sigaddset(&raw mut set, signal);
        }
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const set, std::ptr::null_mut());
    }
}

/// Makes a thread of this process look whether it is to abandon its call.
pub(crate) fn interrupt(thread: libc::pid_t) {
    // SAFETY: it touches no memory, and the signal does nothing to a thread that is not watched.
    unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, INTERRUPT) };
}

extern "C" fn on_interrupt(_: libc::c_int, _: *mut libc::siginfo_t, context: *mut libc::c_void) {
    // SAFETY: with `SA_SIGINFO`, the kernel passes the registers of the code that it interrupted.
    let registers = unsafe { &(*context.cast::<libc::ucontext_t>()).uc_mcontext };
    #[cfg(target_arch = "x86_64")]
    let instruction = registers.gregs[libc::REG_RIP as usize] as usize;
    #[cfg(target_arch = "aarch64")]
    let instruction = registers.pc as usize;
    // A jump from the middle of `malloc` would leave the heap locked, or half changed.
    // A thread that is being held decides for itself, since it must not jump out of `exit`.
    if let Some(shared) = SHARED.get()
        && !shared.c_library.contains(&instruction)
        && shared.crash.load(Acquire) == 0
    {
        abandon_if_told(shared);
    }
}

fn abandon_if_told(shared: &Shared) {
    if !EXIT.get().is_null() && shared.abandon.load(Acquire) == CALL.get() {
        shared.crash.store(0, Release);
        // SAFETY: `EXIT` is set only while its `catch_long_jump` is on this thread's stack. The
        // frames in between are dropped without their destructors, which Rust does not promise to
        // be sound: we rely on the game's calls being pure functions of their arguments, as the
        // `Game` trait demands. It is a last resort, for a call that has already failed.
        unsafe { JumpPoint::from_raw(EXIT.replace(std::ptr::null_mut())).long_jump(0) }
    }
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
    if let Some(shared) = SHARED.get() {
        shared.crash.store(why, Release);
        loop {
            // SAFETY: with no descriptors it only sleeps, and it is async-signal-safe.
            unsafe { libc::poll(std::ptr::null_mut(), 0, 1) };
            // `exit` has already destroyed the thread's local variables.
            if why != EXITED {
                abandon_if_told(shared);
            }
        }
    }
}
