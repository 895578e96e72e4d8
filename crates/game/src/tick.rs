//! A session's count of steps.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The time that one step simulates.
pub const TICK: Duration = Duration::from_millis(10);

/// Room for five years of unbroken play in each era.
const STEP_BITS: u32 = 34;

/// A session's count of steps. It never resets: not at a login, a failover or a restart.
///
/// The state at tick `n` is the result of the step for tick `n`; a new player is at tick 0.
/// The high bits are the [`Era`], which is 0 unless an operator has accepted a loss.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Tick(pub u64);

/// Rises when an operator accepts a loss or restores a backup. Ticks then jump to the start of
/// the new era, so that none is used twice and every client can see what happened.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Era(pub u32);

impl Tick {
    /// The era that this tick belongs to.
    pub fn era(self) -> Era {
        Era((self.0 >> STEP_BITS) as u32)
    }

    /// The number of steps from `earlier` to this tick, or 0 if it is not earlier.
    pub fn since(self, earlier: Tick) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Tick {
    type Output = Tick;

    fn add(self, steps: u64) -> Tick {
        Tick(self.0.saturating_add(steps))
    }
}

impl std::fmt::Display for Tick {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// In Unix time. The calendar's eras count the seconds since.
const START_OF_2026: u64 = 1_767_225_600;
/// The calendar ends in 2043, and leaves half of a tick's eras to clusters that are ahead of it.
const CALENDAR_ERAS: u64 = 1 << 29;

impl Era {
    /// The tick at which every session enters this era.
    pub fn first_tick(self) -> Tick {
        Tick(u64::from(self.0) << STEP_BITS)
    }

    /// A later era. It is taken from the calendar, because a cluster restored from a backup
    /// cannot know which eras were used after that backup was made.
    ///
    /// `None` for a date beyond the calendar, or if a tick has no room for the era.
    pub fn next(self, unix_s: u64) -> Option<Era> {
        let by_calendar = unix_s.saturating_sub(START_OF_2026);
        let era = by_calendar.max(u64::from(self.0) + 1);
        (by_calendar < CALENDAR_ERAS && era <= u64::MAX >> STEP_BITS).then_some(Era(era as u32))
    }

    /// Whether it surely began before this date, even by a clock that is a second ahead.
    pub fn began_before(self, unix_ms: u64) -> bool {
        START_OF_2026 + u64::from(self.0) + 2 <= unix_ms / 1_000
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_dates_share_an_era_and_no_era_overflows_a_tick() {
        let end = START_OF_2026 + CALENDAR_ERAS;
        assert_eq!(Era(0).next(end - 1), Some(Era((1 << 29) - 1)));
        assert_eq!(Era(0).next(end), None);
        assert_eq!(Era(1 << 29).next(START_OF_2026), Some(Era((1 << 29) + 1)));
        assert_eq!(Tick(u64::MAX).era().next(START_OF_2026), None);
    }
}
