//! Telling a shard's time from this machine's, so that a new leader can carry on the old one's.

use std::time::Duration;

use surefoot_game::{TICK, Time};

const TICK_NS: i128 = TICK.as_nanos() as i128;

/// An old estimate is doubted by one part in this many of its age, which is more than any two
/// clocks drift apart. Otherwise a follower with a fast clock would get ever further ahead.
const DRIFT: i128 = 500;

/// A logged reading arrives after it was taken, so the estimate can only be behind the leader's
/// clock: a failover never makes credit. That needs `now` to be read after the entry has arrived.
pub(crate) struct ShardClock {
    ahead_ns: i128,
    observed_at: Time,
}

impl ShardClock {
    pub fn new(now: Time, logged: u64) -> ShardClock {
        let ahead_ns = i128::from(logged) * TICK_NS - i128::from(now.0);
        ShardClock { ahead_ns, observed_at: now }
    }

    /// The reading that was delayed least is the best.
    pub fn observe(&mut self, now: Time, logged: u64) {
        let doubted = self.ahead_ns - (now - self.observed_at).as_nanos() as i128 / DRIFT;
        *self = ShardClock::new(now, logged);
        self.ahead_ns = self.ahead_ns.max(doubted);
    }

    pub fn hold(&mut self, time: Duration) {
        self.ahead_ns -= time.as_nanos() as i128;
    }

    /// How many ticks the shard's time is past the reading `logged`.
    #[inline]
    pub fn ticks_since(&self, now: Time, logged: u64) -> u32 {
        (self.ns_past(now, logged).max(0) / TICK_NS).try_into().unwrap_or(u32::MAX)
    }

    #[inline(always)]
    pub fn is_a_tick_past(&self, now: Time, logged: u64) -> bool {
        self.ns_past(now, logged) >= TICK_NS
    }

    #[inline(always)]
    fn ns_past(&self, now: Time, logged: u64) -> i128 {
        i128::from(now.0) + self.ahead_ns - i128::from(logged) * TICK_NS
    }
}
