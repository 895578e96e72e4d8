//! Telling a shard's time from this machine's, so that a new leader can carry on the old one's.
//!
//! The shard's time grants the players' credit. So a leader sheds load by letting it pass more slowly.

use std::time::Duration;

use surefoot_game::{TICK, Time};
use surefoot_wire::TimeRate;

const TICK_NS: i128 = TICK.as_nanos() as i128;

/// An old estimate is doubted by one part in this many of its age, which is more than any two
/// clocks drift apart. Otherwise a follower with a fast clock would get ever further ahead.
const DRIFT: i128 = 500;

/// A logged reading arrives after it was taken, so the estimate can only be behind the leader's
/// clock: a failover never makes credit. That needs `now` to be read after the entry has arrived.
pub(crate) struct ShardClock {
    ahead_ns: i128,
    observed_at: Time,
    /// How fast the shard's time has passed since then.
    rate: TimeRate,
}

impl ShardClock {
    pub fn new(now: Time, logged: u64) -> ShardClock {
        let ahead_ns = i128::from(logged) * TICK_NS - i128::from(now.0);
        ShardClock { ahead_ns, observed_at: now, rate: TimeRate::FULL }
    }

    #[inline(always)]
    pub fn rate(&self) -> TimeRate {
        self.rate
    }

    /// Lets the time pass at this rate from now on.
    pub fn set_rate(&mut self, now: Time, rate: TimeRate) {
        self.ahead_ns -= self.lost_ns(now);
        (self.observed_at, self.rate) = (now, rate);
    }

    /// What a slow rate has cost since the last observation.
    #[cold]
    fn lost_ns(&self, now: Time) -> i128 {
        let passed = now - self.observed_at;
        (passed - self.rate.shrink(passed)).as_nanos() as i128
    }

    /// The reading that was delayed least is the best.
    pub fn observe(&mut self, now: Time, logged: u64) {
        let doubted = self.ahead_ns - (now - self.observed_at).as_nanos() as i128 / DRIFT;
        let doubted = if self.rate.is_slow() { doubted - self.lost_ns(now) } else { doubted };
        *self = ShardClock { rate: self.rate, ..ShardClock::new(now, logged) };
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
        let past = i128::from(now.0) + self.ahead_ns - i128::from(logged) * TICK_NS;
        if self.rate.is_slow() { past - self.lost_ns(now) } else { past }
    }
}
