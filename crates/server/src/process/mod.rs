//! What is set once for the whole process: logging, panics, and the runtime for all but workers.

pub mod build;
pub mod formats;
pub mod lookout;
pub mod staging;

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Signal, set_parent_process_death_signal};
use surefoot_net::thread::{allowed_cores, pin_to_cores, trap_exits, unpin};
use surefoot_node::guard::Guard;
use surefoot_service::signals;
use tokio::runtime::{Builder, Runtime};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use self::build::RUNNING_PROGRAM;
use crate::config::Log;

/// The name of the threads that open the workers' disks.
pub const OPENING_THREAD: &str = "open-disk";
/// A disk turns a panic on these threads, which a damaged file can cause, into a disk fault.
const DISK_THREADS: [&str; 2] = [OPENING_THREAD, "journal"];
const LAST_WORDS_WITHIN: Duration = Duration::from_millis(1_200);

/// The other threads take about a fifteenth as much time as the workers.
const WORKERS_PER_OTHER_CORE: usize = 8;

/// Time for the log's thread to write the last lines.
pub const LAST_WORDS: Duration = Duration::from_millis(10);

/// Tells a server that it was drained before it replaced itself. Only a restart ends a drain.
const DRAINED_VARIABLE: &str = "SUREFOOT_DRAINED";
/// The environment variables for any program that replaces this process.
static PASSED_ON: Mutex<BTreeMap<&str, String>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// The guard of the worker that runs on this thread.
    static GUARD: OnceCell<Arc<Guard>> = const { OnceCell::new() };
    /// Whether this thread is inside [`catch_panic`].
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Frees a large buffer, such as the world's file, and returns its pages to the system at once.
pub fn give_back<T>(buffer: T) {
    drop(buffer);
    mimalloc::collect(true);
}

/// Has the allocator keep freed pages for a minute. With its default of a second, a steady server faults in a huge
/// page about once a second, and in a virtual machine each can stop a worker for 6 ms.
pub fn keep_freed_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 60_000);
}

/// For a process that runs the game's code on what players send.
#[derive(clap::Args)]
pub struct Seccomp {
    /// Start even where seccomp is refused, as under an emulator. Not for production
    #[arg(long, env = "SUREFOOT_SECCOMP_OPTIONAL")]
    seccomp_optional: bool,
}

impl Seccomp {
    /// Fails unless a thread of this process can have the filter that makes `_exit` a crash.
    pub fn check(&self) -> Result<()> {
        if self.seccomp_optional {
            return Ok(());
        }
        // A filter cannot be taken off again, so a thread of its own tries it.
        let trial = std::thread::Builder::new().name("seccomp".into()).spawn(trap_exits)?;
        trial.join().expect("setting a filter does not panic").context(
            "seccomp is refused here. Without it, one player on whom the game's code calls `_exit` \
             could end every server. Allow the system call `seccomp`, or for development set \
             SUREFOOT_SECCOMP_OPTIONAL=true",
        )
    }
}

/// For a command that runs until it is stopped.
#[derive(clap::Args)]
pub struct Parent {
    /// Stop, as on SIGTERM, when the thread that started this process ends
    #[arg(long)]
    stop_with_parent: bool,
}

impl Parent {
    pub fn watch(&self) -> io::Result<()> {
        if self.stop_with_parent {
            set_parent_process_death_signal(Some(Signal::TERM))?;
        }
        Ok(())
    }
}

/// `tracing` takes a bare word that is no level for a module's name, and then logs nothing else.
/// Without any bare level it does the same, so `warn` is the level unless one is given.
fn read_filter(text: &str) -> Result<EnvFilter> {
    let directives = Vec::from_iter(text.split(',').map(str::trim).filter(|it| !it.is_empty()));
    for word in directives.iter().filter(|it| !it.contains(['=', '[', ']'])) {
        ensure!(
            word.parse::<LevelFilter>().is_ok()
                || word.starts_with("surefoot")
                || word.contains("::"),
            "`{word}` is not a level: use off, error, warn, info, debug or trace, or MODULE=LEVEL"
        );
    }
    let directives = directives.iter().map(|it| it.replace(" =", "=").replace("= ", "="));
    Ok(EnvFilter::try_new(directives.fold("warn".to_owned(), |all, it| all + "," + &it))?)
}

/// Lines are written by a thread of their own, and dropped if it falls far behind, so that a full
/// pipe or a stalled disk never holds up a worker. Dropping the guard flushes them.
pub fn start_logging(log: &Log) -> Result<Logging> {
    let filter = read_filter(&log.filter).context("bad log.filter")?;
    let queue = NonBlockingBuilder::default().buffered_lines_limit(8_192).thread_name("log");
    let (writer, guard) = queue.finish(io::stderr());
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    if log.json {
        builder.json().flatten_event(true).init();
    } else {
        builder.with_ansi(io::stderr().is_terminal()).with_target(false).init();
    }
    Ok(Logging(Some(guard)))
}

pub struct Logging(Option<WorkerGuard>);

impl Drop for Logging {
    fn drop(&mut self) {
        // The library's guard prints a complaint of its own if the queue is full.
        let guard = self.0.take();
        write_last_words(move || drop(guard));
    }
}

/// Waits only briefly for `write`, since a process must end even if nobody reads its log.
pub fn write_last_words(write: impl FnOnce() + Send + 'static) {
    let (done, is_done) = std::sync::mpsc::channel::<()>();
    let writing = move || {
        write();
        drop(done);
    };
    std::thread::Builder::new().spawn(writing).ok();
    is_done.recv_timeout(LAST_WORDS_WITHIN).ok();
}

/// The cluster survives a server that is gone. It is not designed for half of one.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let is_guarded = GUARD.with(|it| it.get().and_then(|it| it.current_call()).is_some());
        if is_guarded || IS_CATCHING.get() {
            // The usual report can block, and its backtrace would hold up every other player.
            let at = panic.location().map(ToString::to_string);
            return tracing::error!(at, why = panic.payload_as_str(), "the game's code panicked");
        }
        if std::thread::current().name().is_some_and(|name| DISK_THREADS.contains(&name)) {
            return tracing::error!("{panic}");
        }
        // The report needs this thread's stack, and blocks if nobody reads the log.
        let abort_soon = || {
            std::thread::sleep(LAST_WORDS_WITHIN);
            std::process::abort();
        };
        std::thread::Builder::new().spawn(abort_soon).ok();
        report(panic);
        std::process::abort();
    }));
}

/// Lets a panic on this thread unwind if it happens under `guard`, which will catch it.
pub fn catch_panics_under(guard: Arc<Guard>) {
    GUARD.with(|it| drop(it.set(guard)));
}

/// Runs the game's code on a thread that is no worker's. `None` if it panicked.
pub fn catch_panic<T>(code: impl FnOnce() -> T) -> Option<T> {
    IS_CATCHING.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(code));
    IS_CATCHING.set(false);
    outcome.ok()
}

/// Replaces the process with a new run of the same command, with these variables added to its
/// environment. Returns only if that fails.
pub fn start_afresh(variables: &[(&str, String)]) {
    start_as(Path::new(RUNNING_PROGRAM), variables);
}

/// Replaces the process as [`start_afresh`] does, with another `program`.
pub fn start_as(program: &Path, variables: &[(&str, String)]) {
    std::thread::sleep(LAST_WORDS);
    let mut command = std::process::Command::new(program);
    if program == RUNNING_PROGRAM {
        command.arg0(std::env::args_os().next().unwrap_or_default());
    }
    command.args(std::env::args_os().skip(1)).envs(variables.iter().cloned());
    command.envs(PASSED_ON.lock().clone());
    // The new run would inherit this thread's cores, which leave out those of the workers.
    let error = unpin().map_or_else(|error| error, |()| signals::exec(&mut command));
    tracing::error!("cannot start {}: {error}", program.display());
}

/// Has any program that replaces this process start drained.
pub fn pass_drain_on() {
    pass_on(DRAINED_VARIABLE, "true".into());
}

/// Sets an environment variable of any program that replaces this process.
fn pass_on(variable: &'static str, value: String) {
    PASSED_ON.lock().insert(variable, value);
}

/// Whether the process that this one has replaced did that.
pub fn inherits_drain() -> bool {
    std::env::var_os(DRAINED_VARIABLE).is_some()
}

/// Keeps this thread, and all that it starts, off the workers' cores, where each would make a few
/// inputs late whenever it ran. That needs enough other cores: one for each eight workers.
pub fn keep_off_cores(workers: &[usize]) -> io::Result<()> {
    let mut others = allowed_cores()?;
    others.retain(|core| !workers.contains(core));
    let is_enough = !workers.is_empty() && others.len() * WORKERS_PER_OTHER_CORE >= workers.len();
    if is_enough { pin_to_cores(&others) } else { Ok(()) }
}

/// A stream of commands can take a third of a core. If it shares that with a worker, players come first.
pub fn runtime_for_batches() -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(1)
        .thread_name("batches")
        .on_thread_start(yield_to_workers)
        .enable_all()
        .build()
}

/// Two threads, so that one large export or frame does not hold up the health checks.
pub fn runtime() -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(2).thread_name("http").enable_all().build()
}

/// This machine's own date, which may be wrong.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Leaves the calling thread a tenth of a core that a worker wants too.
pub fn yield_to_workers() {
    // On Linux, each thread has a niceness of its own.
    rustix::process::nice(10).ok();
}
