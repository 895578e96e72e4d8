//! Waiting that Ctrl-C can end.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use surefoot_service::signals::Stop;

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// From now on, a first request to end is noted for [`interrupted`], and a second is obeyed.
pub fn catch_signals() -> Result<()> {
    let (mut stop, runtime) =
        (Stop::in_good_order(), tokio::runtime::Builder::new_current_thread().build()?);
    std::thread::Builder::new().name("stop".into()).spawn(move || {
        runtime.block_on(stop.next());
        INTERRUPTED.store(true, Ordering::Relaxed);
        runtime.block_on(stop.next());
        std::process::exit(2)
    })?;
    Ok(())
}

/// Whether the lab has been asked to end.
pub fn interrupted() -> bool {
    INTERRUPTED.load(Ordering::Relaxed)
}

/// Fails if the lab has been asked to end.
pub fn go_on() -> Result<()> {
    ensure!(!interrupted(), "interrupted");
    Ok(())
}

/// Looks again and again until there is something to see.
pub fn until<T>(
    what: &str,
    limit: Duration,
    mut look: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        go_on()?;
        if let Some(found) = look()? {
            return Ok(found);
        }
        ensure!(start.elapsed() < limit, "waited {} s for {what}", limit.as_secs());
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Sleeps until `moment`, unless it has passed.
pub fn until_instant(moment: Instant) -> Result<()> {
    while let Some(left) = moment.checked_duration_since(Instant::now()) {
        go_on()?;
        std::thread::sleep(left.min(Duration::from_millis(50)));
    }
    Ok(())
}

/// The wall clock.
pub fn unix_time() -> Duration {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Sleeps until the wall clock shows `moment`, which must be still to come.
pub fn until_unix_time(moment: Duration) -> Result<()> {
    ensure!(unix_time() < moment, "the time to start at has passed");
    while let Some(left) = moment.checked_sub(unix_time()) {
        go_on()?;
        std::thread::sleep(left.min(Duration::from_millis(50)));
    }
    Ok(())
}
