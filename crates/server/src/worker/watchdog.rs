//! Names the player on whom the game's code has looped or crashed, and then ends the process.
//!
//! The player's client will send the same input to the next leader. So the report must be in the
//! coordinator before that leader starts, which is a quarter of a second after this one fell
//! silent.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use surefoot_coordinator::Coordinator;
use surefoot_net::thread::Watched;
use surefoot_node::guard::Guard;
use surefoot_node::incident::{Cause, Incident};
use surefoot_node::map::Cluster;

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A call that has run for this long is taken for a loop. A step takes about a microsecond.
const LOOP_AFTER: Duration = Duration::from_millis(40);
/// Time for the log's thread to write the last lines.
const LAST_WORDS: Duration = Duration::from_millis(10);

/// Starts a watchdog for the calling thread. Call it before pinning that thread, or the watchdog
/// would have to share a core with the loop that it is to notice.
pub fn watch_this_thread(
    guard: Arc<Guard>,
    cluster: Cluster,
    coordinator: Coordinator,
) -> Result<()> {
    let worker = Watched::this_thread().context("cannot watch the worker for crashes")?;
    let watch = move || {
        let Some(incident) = wait_for_failure(&worker, &guard) else { return };
        if let Some(incident) = incident {
            report(&incident, &cluster, &coordinator);
        }
        std::thread::sleep(LAST_WORDS);
        std::process::abort();
    };
    let thread = std::thread::Builder::new().name("watchdog".into());
    thread.spawn(watch).map(drop).context("cannot start a watchdog")
}

/// `None` if the worker has stopped in good order, and `Some(None)` if no player is to blame.
fn wait_for_failure(worker: &Watched, guard: &Guard) -> Option<Option<Incident>> {
    let mut stopwatch = Stopwatch::NEW;
    loop {
        std::thread::sleep(LOOK_EVERY);
        if let Some(how) = worker.crash() {
            tracing::error!("a worker has crashed: {how}");
            return Some(guard.current_call().and_then(|it| guard.blame(it, Cause::Crash, how)));
        }
        let (call, user_time) = (guard.current_call(), worker.user_time().ok()?);
        if stopwatch.observe(call, user_time) >= LOOP_AFTER {
            let message = format!("it had not returned after {LOOP_AFTER:?} of CPU time");
            if let Some(incident) = call.and_then(|it| guard.blame(it, Cause::Loop, message)) {
                return Some(Some(incident));
            }
        }
    }
}

/// While the coordinator is away, no other server can take the shard over. So this waits for it.
fn report(incident: &Incident, cluster: &Cluster, coordinator: &Coordinator) {
    let Incident { session, cause, call, message, .. } = incident;
    let why = "the game's code has failed on a player: reporting that, and ending this server";
    tracing::error!(session = session.0, ?cause, ?call, detail = message, "{why}");
    while let Err(error) = coordinator.report_crash(cluster.shard_of(*session), incident) {
        tracing::error!("still trying to report the player: {error:#}");
        std::thread::sleep(LOOK_EVERY);
    }
}

/// How long one call has really run. A worker that is frozen, starved or waiting for a page may be
/// in an innocent player's step for any length of wall time, so only time in user space counts.
struct Stopwatch<Call> {
    call: Option<Call>,
    user_time: Duration,
    ran: Duration,
}

impl<Call: PartialEq> Stopwatch<Call> {
    const NEW: Self = Stopwatch { call: None, user_time: Duration::ZERO, ran: Duration::ZERO };

    fn observe(&mut self, call: Option<Call>, user_time: Duration) -> Duration {
        // A virtual machine that was paused may charge the whole pause to the thread at once.
        let gained = user_time.saturating_sub(self.user_time).min(LOOK_EVERY);
        let ran =
            if call.is_some() && call == self.call { self.ran + gained } else { Duration::ZERO };
        *self = Stopwatch { call, user_time, ran };
        ran
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look is the call that the worker was in, and its user time in milliseconds.
    fn is_a_loop(looks: impl IntoIterator<Item = (Option<u64>, u64)>) -> bool {
        let mut stopwatch = Stopwatch::NEW;
        let mut looks = looks.into_iter();
        looks.any(|(call, ms)| stopwatch.observe(call, Duration::from_millis(ms)) >= LOOP_AFTER)
    }

    #[test]
    fn only_one_call_that_keeps_running_is_a_loop() {
        assert!(is_a_loop((0..6).map(|nth| (Some(1), nth * 10))));
        assert!(is_a_loop((0..60).map(|nth| (Some(1), nth))), "a loop on a crowded core");
        assert!(!is_a_loop((0..500).map(|_| (Some(1), 7))), "starved in a step");
        assert!(!is_a_loop([(Some(1), 0), (Some(1), 5_000), (Some(1), 5_000)]), "a paused machine");
        assert!(!is_a_loop((0..500).map(|nth| (Some(nth), nth * 10))), "busy with many steps");
        assert!(!is_a_loop((0..500).map(|nth| (None, nth * 10))), "busy in the engine");
    }
}
