//! Signals, the same for every program: SIGHUP rereads files, and SIGTERM and SIGINT stop it.
//!
//! The kernel drops any signal for which PID 1 has no handler, so a program in a container must
//! handle them even to die.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{LazyLock, Mutex};

use nix::sys::signal::{SigSet, Signal};
use signal_hook::iterator::Signals;
use signal_hook::low_level::{emulate_default_handler, exit};
use tokio::sync::watch;

const HANDLED: [Signal; 3] = [Signal::SIGHUP, Signal::SIGINT, Signal::SIGTERM];

static IS_HANDLING: AtomicBool = AtomicBool::new(false);
static EXIT_CODE: Mutex<Option<u8>> = Mutex::new(None);
/// Counts the requests to stop. Each [`Stop`] is a receiver.
static REQUESTS: LazyLock<watch::Sender<u32>> = LazyLock::new(|| watch::Sender::new(0));

/// Call this first in `main`. From then on, a request to stop ends the process at once, as that
/// signal would, unless a [`Stop`] exists. Later calls do nothing.
pub fn handle() -> io::Result<()> {
    if IS_HANDLING.swap(true, SeqCst) {
        return Ok(());
    }
    let mut signals = Signals::new(HANDLED.map(|it| it as i32))?;
    SigSet::from_iter(HANDLED).thread_unblock()?;
    let run = move || signals.forever().for_each(act_on);
    std::thread::Builder::new().name("signals".into()).spawn(run).map(drop)
}

/// Replaces the process with `command`. Signals wait until the new program has called [`handle`].
pub fn exec(command: &mut Command) -> io::Error {
    SigSet::from_iter(HANDLED).thread_block().map_or_else(Into::into, |()| command.exec())
}

/// From now on, a request to stop that finds no [`Stop`] exits with this code, and not by its signal.
pub fn exit_with(code: u8) {
    *EXIT_CODE.lock().expect("nothing panics under this lock") = Some(code);
}

/// Whether a [`Stop`] has ever been given a request.
pub fn was_stop_requested() -> bool {
    *REQUESTS.borrow() > 0
}

fn act_on(signal: i32) {
    if signal == Signal::SIGHUP as i32 {
        crate::reload::reread_now();
    } else if REQUESTS.receiver_count() > 0 {
        REQUESTS.send_modify(|count| *count += 1);
    } else if let Some(code) = EXIT_CODE.lock().ok().and_then(|it| *it) {
        exit(code.into());
    } else {
        crate::file::discard_drafts();
        if std::process::id() != 1 {
            emulate_default_handler(signal).ok();
        }
        exit(128 + signal);
    }
}

/// While one exists, SIGTERM and SIGINT are only counted, and its holder must end the program.
pub struct Stop {
    requests: watch::Receiver<u32>,
    taken: u32,
}

impl Stop {
    /// Call this once the program has something to do before it ends.
    pub fn in_good_order() -> Stop {
        Stop { requests: REQUESTS.subscribe(), taken: 0 }
    }

    /// Whether a request to stop has come.
    pub fn is_requested(&self) -> bool {
        *self.requests.borrow() > 0
    }

    /// Waits for a request that this has not returned for yet.
    pub async fn next(&mut self) {
        self.requests.wait_for(|count| *count > self.taken).await.ok();
        self.taken += 1;
    }
}
