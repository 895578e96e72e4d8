//! Doing something at most once in a period.

use std::num::NonZeroU64;
use std::time::Duration;

use surefoot_game::Time;

/// Remembers when something was last done. By default it never has been, so it is due at once.
#[derive(Clone, Copy, Default)]
pub(crate) struct Interval {
    /// Not an `Option<Time>`, which is twice the size: every session holds one of these. The price
    /// is that what is done at the very instant when the clock starts is due again at once.
    last_ns: Option<NonZeroU64>,
}

impl Interval {
    /// For something that was done just now.
    #[inline]
    pub fn since(now: Time) -> Interval {
        Interval { last_ns: NonZeroU64::new(now.0) }
    }

    #[inline]
    pub fn is_due(self, now: Time, period: Duration) -> bool {
        self.last_ns.is_none_or(|last_ns| now - Time(last_ns.get()) >= period)
    }

    pub fn due_at(self, period: Duration) -> Time {
        self.last_ns.map_or(Time(0), |last_ns| Time(last_ns.get()) + period)
    }

    /// Returns whether it is due. If it is, the next period begins now.
    #[inline]
    pub fn fire(&mut self, now: Time, period: Duration) -> bool {
        let is_due = self.is_due(now, period);
        if is_due {
            *self = Interval::since(now);
        }
        is_due
    }
}
