//! The one loop that rereads files.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::{Condvar, Mutex, RwLock};

use crate::Failures;

const REREAD_EVERY: Duration = Duration::from_secs(1);

static REREAD_NOW: Condvar = Condvar::new();
static WAITING: Mutex<()> = Mutex::new(());

/// Ends the pause of every [`Reloaded`].
pub(crate) fn reread_now() {
    REREAD_NOW.notify_all();
}

/// A value that is made again from its files every second, and on SIGHUP, until it is dropped.
/// While the files are unusable, the last good value stays in force, and the log says why.
#[derive(Debug)]
pub struct Reloaded<T>(Arc<RwLock<Arc<T>>>);

impl<T: PartialEq + Send + Sync + 'static> Reloaded<T> {
    /// Fails if the first `load` does. `what` names the value in the log, such as `secrets`.
    pub fn new(what: &str, load: impl Fn() -> Result<T> + Send + 'static) -> Result<Reloaded<T>> {
        Reloaded::applying(what, load()?, load, |_| Ok(()))
    }

    /// Starts from `first`, and passes each changed value to `apply`, which may refuse it.
    pub fn applying(
        what: &str,
        first: T,
        load: impl Fn() -> Result<T> + Send + 'static,
        apply: impl Fn(&T) -> Result<()> + Send + 'static,
    ) -> Result<Reloaded<T>> {
        let shared = Arc::new(RwLock::new(Arc::new(first)));
        let (weak, what) = (Arc::downgrade(&shared), what.to_owned());
        let mut failures = Failures::default();
        // Each value has a thread, so that a file system which hangs holds up nothing else.
        std::thread::Builder::new().name("reread".into()).spawn(move || {
            loop {
                REREAD_NOW.wait_for(&mut WAITING.lock(), REREAD_EVERY);
                let Some(shared) = weak.upgrade() else { return };
                let reloaded = load().and_then(|fresh| {
                    if fresh != **shared.read() {
                        apply(&fresh)?;
                        *shared.write() = Arc::new(fresh);
                        tracing::info!("new {what} are in force");
                    }
                    Ok(())
                });
                match reloaded {
                    Ok(()) => _ = failures.clear(),
                    Err(error) if failures.is_new(&error) => {
                        tracing::error!("keeping the old {what}: {error:#}");
                    }
                    Err(_) => {}
                }
            }
        })?;
        Ok(Reloaded(shared))
    }

    /// The value in force.
    pub fn get(&self) -> Arc<T> {
        self.0.read().clone()
    }
}
