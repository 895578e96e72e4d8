//! Reading another thread's time in user space, and holding a thread that would end the process.

use std::cell::Cell;
use std::io;
use std::mem::offset_of;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::time::Duration;

use super::check;

/// What [`hold_on_crash`] stores for a call to `exit`. Every signal's number is higher.
pub(crate) const EXITED: i32 = -1;

/// It must end, since the thread may have been caught with a lock of the allocator's.
const PAUSE: Duration = Duration::from_secs(5);

const FATAL_SIGNALS: [libc::c_int; 7] = [
    libc::SIGSEGV,
    libc::SIGBUS,
    libc::SIGILL,
    libc::SIGFPE,
    libc::SIGTRAP,
    libc::SIGABRT,
    libc::SIGSYS,
];

// They are constant at first and have no destructors, so a signal handler may read them.
thread_local! {
    static CRASH: Cell<Option<&'static AtomicI32>> = const { Cell::new(None) };
    static OWN_CALLER: Cell<Option<&'static Caller>> = const { Cell::new(None) };
    pub(crate) static IS_WATCHDOG: Cell<bool> = const { Cell::new(false) };
}

/// A thread whose calls may wait for other threads. They form a list that only grows, so that a signal
/// handler may walk it.
pub(crate) struct Caller {
    pub is_watched: AtomicBool,
    current_call: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    next: OnceLock<&'static Caller>,
}

static CALLERS: OnceLock<&Caller> = OnceLock::new();
/// Why a thread that nobody watches is being held, or 0.
pub(crate) static HELPERS_CRASH: AtomicI32 = AtomicI32::new(0);

/// See [`Watched::hold_helpers`](crate::thread::Watched::hold_helpers).
pub(crate) fn add_caller(
    current_call: Box<dyn Fn() -> Option<u64> + Send + Sync>,
) -> &'static Caller {
    let ours = &*Box::leak(Box::new(Caller {
        is_watched: true.into(),
        current_call,
        next: OnceLock::new(),
    }));
    OWN_CALLER.set(Some(ours));
    let mut link = &CALLERS;
    while link.set(ours).is_err() {
        link = &link.wait().next;
    }
    ours
}

/// The time that a thread of this process has spent in user space.
pub(crate) fn user_time(thread: libc::pid_t) -> io::Result<Duration> {
    read_clock(thread, 1)
}

/// The same, and its time in the kernel.
pub(crate) fn user_and_system_time(thread: libc::pid_t) -> io::Result<Duration> {
    read_clock(thread, 0)
}

/// The time that it has run at all. Unlike its time in user space, this is exact.
pub(crate) fn cpu_time(thread: libc::pid_t) -> io::Result<Duration> {
    read_clock(thread, 2)
}

fn read_clock(thread: libc::pid_t, kind: libc::clockid_t) -> io::Result<Duration> {
    // The kernel's encoding of a thread's clock, as in `MAKE_THREAD_CPUCLOCK`. The C library's
    // `pthread_getcpuclockid` offers only the clock that includes time in the kernel.
    const PER_THREAD: libc::clockid_t = 4;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes one `timespec`, and refuses a clock that does not exist.
    check(unsafe { libc::clock_gettime(!thread << 3 | PER_THREAD | kind, &raw mut time) })?;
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

/// See [`Watched::pause`](crate::thread::Watched::pause).
pub(crate) fn pause(thread: libc::pid_t) -> io::Result<()> {
    extern "C" fn sleep_in_call(_: libc::c_int) {
        // Outside a call, the thread may hold a lock that its watchdog needs.
        if OWN_CALLER.get().is_some_and(|it| (it.current_call)().is_some()) {
            std::thread::sleep(PAUSE);
        }
    }
    // SAFETY: all zeros is a valid `sigaction`, with no signal masked.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    action.sa_sigaction = sleep_in_call as *const () as usize;
    action.sa_flags = libc::SA_ONSTACK | libc::SA_RESTART;
    // SAFETY: the handler takes a signal's number, and is async-signal-safe. `tgkill` takes no memory.
    unsafe {
        check(libc::sigaction(libc::SIGUSR2, &raw const action, std::ptr::null_mut()))?;
        check(libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, libc::SIGUSR2) as _).map(drop)
    }
}

/// From now on, a system call by which this thread would end, replace or signal a process raises
/// SIGSYS instead. No handler could see the first two. Threads that it starts inherit this.
pub(crate) fn trap_exits() -> io::Result<()> {
    let mut filter = exit_filter();
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    let install = |flags: libc::c_ulong| {
        let mode = libc::SECCOMP_SET_MODE_FILTER;
        // SAFETY: the kernel copies `program`, which points to `len` instructions.
        let result = unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) };
        check(result as libc::c_int).map(drop)
    };
    // Without the flag, older kernels take a filter for a sandbox, and slow the thread's stores down.
    // gVisor has filters, but not the flag.
    install(libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW).or_else(|_| install(0))
}

/// It guards against mistakes and not against malice, so it ignores other architectures' calls.
fn exit_filter() -> Vec<libc::sock_filter> {
    let op = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load = |offset: usize| op(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32, 0);
    let skip_unless = |value, count| op(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, value, count);
    let [allow, trap] =
        [libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_TRAP].map(|it| op(libc::BPF_RET, it, 0));
    let mut filter = vec![load(offset_of!(libc::seccomp_data, nr))];
    for call in [libc::SYS_exit_group, libc::SYS_execve, libc::SYS_execveat] {
        filter.extend([skip_unless(call as u32, 1), trap]);
    }
    for (call, argument) in [(libc::SYS_kill, 1), (libc::SYS_tkill, 1), (libc::SYS_tgkill, 2)] {
        // `abort` sends a fatal signal, and so does `on_signal` when it passes one on.
        let mut by_signal = vec![load(offset_of!(libc::seccomp_data, args) + 8 * argument)];
        by_signal.extend(FATAL_SIGNALS.iter().flat_map(|it| [skip_unless(*it as u32, 1), allow]));
        by_signal.push(trap);
        filter.push(skip_unless(call as u32, by_signal.len() as u8));
        filter.extend(by_signal);
    }
    filter.push(allow);
    filter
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
    // These two end the process on purpose, and perhaps while a call is stuck.
    if IS_WATCHDOG.get() || rustix::thread::gettid() == rustix::process::getpid() {
        return;
    }
    // A call that waits for this thread never returns, and its watchdog then knows whom to blame.
    let callers = std::iter::successors(CALLERS.get(), |it| it.next.get());
    for caller in callers.filter(|it| it.is_watched.load(Acquire)) {
        let call = (caller.current_call)();
        while call.is_some() && (caller.current_call)() == call {
            HELPERS_CRASH.store(why, Release);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
