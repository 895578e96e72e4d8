//! The deadline of the request that this task serves.
//!
//! The HTTP layer sets it (`http/late_copies.rs`), and whatever hands a change to a leader, the store or the
//! coordinator looks at it then. A request can wait for seconds between those two moments.

use surefoot_game::WorldTime;

use super::Hub;
use super::problem::{Answer, Refusal};

tokio::task_local! {
    static NOT_AFTER_UNIX_MS: Option<u64>;
}

/// Runs `work` under this deadline, or under none.
pub async fn within<T>(not_after_unix_ms: Option<u64>, work: impl Future<Output = T>) -> T {
    NOT_AFTER_UNIX_MS.scope(not_after_unix_ms, work).await
}

pub fn unix_ms() -> Option<u64> {
    NOT_AFTER_UNIX_MS.try_with(|it| *it).ok().flatten()
}

/// The earlier of the deadline and that date.
pub fn or_sooner(unix_ms: u64) -> u64 {
    self::unix_ms().map_or(unix_ms, |it| it.min(unix_ms))
}

pub fn has_passed(hub: &Hub) -> bool {
    unix_ms().is_some_and(|not_after| hub.last_unix_ms() > Some(not_after))
}

/// [`check`], for an act that must not go ahead unjudged, although this machine may just have been paused.
pub async fn check_by_date(hub: &Hub) -> Answer<()> {
    hub.confirmed_date().await.ok_or_else(Refusal::no_date)?;
    check(hub)
}

/// The same, for an act that goes ahead without the others' word, since it may be the way to mend that.
pub async fn check_by_best_date(hub: &Hub) -> Answer<()> {
    if hub.last_unix_ms().is_some() {
        hub.confirmed_date().await;
    }
    check(hub)
}

/// It passes if this server has never had a date.
pub fn check(hub: &Hub) -> Answer<()> {
    if has_passed(hub) {
        let why = "the request has been too long on its way: its `Surefoot-Not-After` has passed";
        return Err(Refusal::unavailable(why));
    }
    match unix_ms().zip(hub.workers[0].date.repeated()) {
        Some((not_after, repeated)) if repeated.contains(&not_after) => {
            Err(Refusal::unavailable(format!(
                "the servers' clocks have been set back, and this `Surefoot-Not-After` has passed once \
                 already: wait until it can be after {}",
                WorldTime::from_unix_ms(*repeated.end()).0
            )))
        }
        _ => Ok(()),
    }
}
