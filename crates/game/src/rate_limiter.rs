//! A rate limit that fits in eight bytes, and is told the time.

use std::time::Duration;

use crate::Time;

/// Up to `BURST_MS` of unused time can be saved up, for events that come in a clump.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimiter<const BURST_MS: u64> {
    spent_until: Time,
}

impl<const BURST_MS: u64> RateLimiter<BURST_MS> {
    /// Allows one event for each `cost` of time.
    #[inline]
    pub fn take(&mut self, now: Time, cost: Duration) -> bool {
        let allowed = self.spent_until <= now + Duration::from_millis(BURST_MS);
        if allowed {
            self.spent_until = self.spent_until.max(now) + cost;
        }
        allowed
    }

    /// For how long it has had nothing to pay for.
    pub fn idle_for(&self, now: Time) -> Duration {
        now - self.spent_until
    }
}
