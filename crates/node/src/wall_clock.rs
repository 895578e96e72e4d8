//! The date, which is used only to judge tokens.

use surefoot_game::Time;
use surefoot_wire::Claims;
use surefoot_wire::join::Refusal;

/// How far the clock that dates tokens may be ahead of ours.
const SKEW_MS: u64 = 1_000;

/// Two readings of the machine's wall clock, each carried forward by the worker's own time.
///
/// When the wall clock jumps, a worker cannot tell whether it went wrong or was set right. So a
/// token is good if it fits either reading, and neither mishap locks players out.
pub(crate) struct WallClock {
    /// The Unix time at the worker's time zero, by the first reading and by the latest.
    first_ms: u64,
    latest_ms: u64,
}

impl WallClock {
    pub fn new(now: Time, unix_ms: u64) -> WallClock {
        let at_zero_ms = unix_ms.saturating_sub(now.millis());
        WallClock { first_ms: at_zero_ms, latest_ms: at_zero_ms }
    }

    pub fn set(&mut self, now: Time, unix_ms: u64) {
        self.latest_ms = unix_ms.saturating_sub(now.millis());
    }

    /// Returns the date by a reading that the token fits. A token from the future must wait,
    /// because using it would bar every token that is issued until then.
    pub fn check(&self, now: Time, claims: &Claims) -> Result<u64, Refusal> {
        let by = |at_zero_ms: u64| match at_zero_ms + now.millis() {
            date if date > claims.expires_unix_ms => Err(Refusal::Expired),
            date if date + SKEW_MS < claims.issued_unix_ms => Err(Refusal::NotYetValid),
            date => Ok(date),
        };
        by(self.first_ms).or(by(self.latest_ms))
    }

    /// Whether a token is older than the oldest that its session takes. A bar in the future counts
    /// for nothing: a server whose clock was wrong set it, and it would outlast the repair.
    pub fn is_superseded(&self, now: Time, claims: &Claims, oldest_unix_ms: u64) -> bool {
        let is_void = self.check(now, claims).is_ok_and(|date| oldest_unix_ms > date + 2 * SKEW_MS);
        claims.issued_unix_ms < oldest_unix_ms && !is_void
    }
}
