//! How fast an owner lets its players' time pass.

use std::time::Duration;

use crate::codec::{Reader, Rejected};

/// The share of real time for which an owner grants credit. It is below [`TimeRate::FULL`] only while
/// the owner cannot afford all of its players' inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeRate(u8);

impl TimeRate {
    /// One tick every 10 ms.
    pub const FULL: TimeRate = TimeRate(100);
    /// Two ticks a second. Below that, a player would pause for longer than a failover makes it.
    pub const LEAST: TimeRate = TimeRate(2);

    /// The rate that is nearest to so many percent.
    pub fn from_percent(percent: u8) -> TimeRate {
        TimeRate(percent).clamp(TimeRate::LEAST, TimeRate::FULL)
    }

    /// From 2 to 100.
    #[inline]
    pub fn percent(self) -> u8 {
        self.0
    }

    /// Whether players' time passes more slowly than real time.
    #[inline(always)]
    pub fn is_slow(self) -> bool {
        self != TimeRate::FULL
    }

    /// How much real time it takes for so much of the players' to pass.
    pub fn stretch(self, played: Duration) -> Duration {
        played * 100 / self.0.into()
    }

    /// How much of the players' time passes in so much real time.
    pub fn shrink(self, real: Duration) -> Duration {
        real * self.0.into() / 100
    }

    /// Reads one byte, which holds the percent.
    pub fn read(reader: &mut Reader) -> Result<TimeRate, Rejected> {
        let percent = reader.u8()?;
        Some(TimeRate::from_percent(percent))
            .filter(|it| it.0 == percent)
            .ok_or(Rejected::Malformed)
    }
}

impl Default for TimeRate {
    fn default() -> TimeRate {
        TimeRate::FULL
    }
}
