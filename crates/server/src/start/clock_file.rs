//! How far this machine's clock is from the agreed date, kept on its disk for the next start.
//!
//! It only breaks a tie, and only if every other member's figure bears it out. So a file that is old,
//! damaged or missing can cost a stall, but never a wrong date.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{Builder, sleep};
use std::time::Duration;

use anyhow::Result;
use surefoot_service::Failures;
use surefoot_service::file::replace;

use crate::hub::Hub;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// This is well within the second by which clocks may differ, and a sound clock never writes.
const PRECISION_MS: u64 = 200;

fn file_in(data: &Path) -> PathBuf {
    data.join("clock-error-ms")
}

/// See [`surefoot_node::Worker::recall_clock_error`].
pub fn read(data: &Path) -> i64 {
    fs::read_to_string(file_in(data)).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// Writes the file anew whenever the clock has moved.
pub fn keep_fresh(hub: Arc<Hub>) -> Result<()> {
    let mut saved = read(&hub.config.data);
    let (file, mut failures) = (file_in(&hub.config.data), Failures::default());
    Builder::new().name("clock".into()).spawn(move || {
        loop {
            sleep(LOOK_EVERY);
            let error = hub.workers[0].date.clock_error_ms();
            let Some(error) = error.filter(|it| it.abs_diff(saved) > PRECISION_MS) else {
                continue;
            };
            match replace(&file, error.to_string().as_bytes()).map_err(anyhow::Error::from) {
                Ok(()) => saved = error,
                Err(why) if failures.is_new(&why) => {
                    tracing::warn!("cannot write {}: {why}", file.display());
                }
                Err(_) => {}
            }
        }
    })?;
    Ok(())
}
