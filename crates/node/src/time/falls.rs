//! The dates that come round twice, because most clocks have been set back.
//!
//! A late copy of a request has the very bytes of a new one. So a deadline that had passed before the
//! fall must stay past, although that also refuses new requests with such a deadline.

use std::ops::RangeInclusive;

use surefoot_game::Time;

use crate::admin::CLOCK_SKEW;

/// A request is taken to arrive within this long after its deadline. That bounds how long changes are
/// refused, and spares them after a greater fall.
const LONGEST_DELAY_MS: u64 = 300_000;

/// An *offset* is a Unix time, in milliseconds, at the worker's time zero.
#[derive(Clone, Copy, Default)]
pub(super) struct Falls {
    /// That of the last date which most members agreed on.
    offset: u64,
    /// That of the earliest deadline which a request from before the fall can still have.
    earliest_offset: u64,
    /// The date from which it fell.
    peak_unix_ms: u64,
}

impl Falls {
    pub fn note_date(&mut self, now: Time, offset: u64) {
        let before = std::mem::replace(&mut self.offset, offset);
        if before.saturating_sub(offset) > CLOCK_SKEW.as_millis() as u64 {
            let peak = before.saturating_add(now.millis());
            let mut dates = peak.saturating_sub(LONGEST_DELAY_MS)..=peak;
            if let Some(it) = self.repeated(now).filter(|it| *it.start() <= peak) {
                dates = *it.start().min(dates.start())..=peak.max(*it.end());
            }
            self.set(now, dates);
        }
    }

    /// A process that has started since the fall knows of it only from the others.
    pub fn hear(&mut self, now: Time, asked_at: Time, dates: RangeInclusive<u64>) {
        if self.repeated(now).is_none() {
            self.set(asked_at, dates);
        }
    }

    fn set(&mut self, at: Time, dates: RangeInclusive<u64>) {
        self.earliest_offset = dates.start().saturating_sub(at.millis());
        self.peak_unix_ms = *dates.end();
    }

    /// The deadlines that have passed once already, and whose requests may still be on their way.
    #[inline]
    pub fn repeated(&self, now: Time) -> Option<RangeInclusive<u64>> {
        let earliest = self.earliest_offset.max(self.offset).saturating_add(now.millis());
        (earliest < self.peak_unix_ms).then_some(earliest..=self.peak_unix_ms)
    }
}
