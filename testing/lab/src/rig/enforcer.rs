//! A thread that keeps a fault in force. It has a clock of its own, because the lab's other threads
//! may be waiting for the very server that it has stopped.

use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use crossbeam_channel::{RecvTimeoutError, Sender, bounded};

/// The fault is in force until this is dropped.
pub struct Enforcer {
    stop: Sender<()>,
    thread: Option<JoinHandle<Result<()>>>,
}

/// Sleeps for so long, and says whether to go on.
pub type Wait<'a> = &'a dyn Fn(Duration) -> bool;

impl Enforcer {
    /// `enforce` must undo the fault before it returns.
    pub fn start(enforce: impl FnOnce(Wait) -> Result<()> + Send + 'static) -> Result<Enforcer> {
        let (stop, stopped) = bounded(1);
        let wait = move |span| stopped.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
        let thread = std::thread::Builder::new().name("fault".into());
        Ok(Enforcer { stop, thread: Some(thread.spawn(move || enforce(&wait))?) })
    }

    /// Holds something up and lets it go, again and again. Each of `hiccups` says for how long it is
    /// held, and for how long it is then left alone.
    pub fn of_hiccups(
        hiccups: impl Iterator<Item = [Duration; 2]> + Send + 'static,
        mut set_held: impl FnMut(bool) -> Result<()> + Send + 'static,
    ) -> Result<Enforcer> {
        Enforcer::start(move |wait| {
            for [held, calm] in hiccups {
                let goes_on = set_held(true).map(|()| wait(held));
                set_held(false)?;
                if !(goes_on? && wait(calm)) {
                    break;
                }
            }
            Ok(())
        })
    }

    /// Waits until the fault is undone, and fails if it could not be kept up.
    pub fn end(&mut self) -> Result<()> {
        let _ = self.stop.try_send(());
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread.join().ok().context("the thread of a fault failed")?
    }
}

impl Drop for Enforcer {
    /// Waits for the last `SIGCONT`, which must not undo a later fault's `SIGSTOP`.
    fn drop(&mut self) {
        let _ = self.end();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hiccup_is_let_go_when_its_fault_ends_and_a_failure_is_told() {
        let hiccups = || [[Duration::ZERO; 2], [Duration::from_secs(600); 2]].into_iter();
        let (changed, changes) = crossbeam_channel::unbounded();
        let mut fault =
            Enforcer::of_hiccups(hiccups(), move |held| Ok(changed.send(held)?)).unwrap();
        assert!(changes.iter().take(3).eq([true, false, true]));
        fault.end().unwrap();
        assert!(changes.iter().eq([false]));
        let mut broken = Enforcer::of_hiccups(hiccups(), |_| anyhow::bail!("no `tc`")).unwrap();
        assert_eq!(broken.end().unwrap_err().to_string(), "no `tc`");
    }
}
