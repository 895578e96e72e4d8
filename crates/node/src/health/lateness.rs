//! How much of the time a worker's replies are late. One bad moment, however bad, must not count
//! as a limp: handing over would disturb its players twice more.

use std::time::Duration;

use crate::health::pressure::Gait;

/// No stop counts for more than this. A long one is over by now, or the others have noticed.
const LONGEST_STOP: Duration = Duration::from_millis(100);
/// Nor a stop together with the queue that it leaves, in the chronic share.
const LONGEST_SPELL: Duration = Duration::from_millis(150);

/// A share of time, and what it means.
struct Scale {
    /// The share is averaged over about this long.
    memory: Duration,
    uneven_above: f32,
    limping_above: f32,
}

/// For a worker that is late nearly all the time, and must step aside well within two seconds.
const ACUTE: Scale =
    Scale { memory: Duration::from_secs(1), uneven_above: 0.15, limping_above: 0.35 };
/// For one that is late again and again.
const CHRONIC: Scale =
    Scale { memory: Duration::from_secs(3), uneven_above: 0.06, limping_above: 0.08 };

#[derive(Default)]
pub struct Lateness {
    acute_share: f32,
    chronic_share: f32,
    /// How much lateness has been counted, less the time since that it has been on time.
    spell: Duration,
}

impl Lateness {
    /// `span` is from the end of one pass to the end of the next.
    pub fn note(&mut self, span: Duration, is_late: bool) {
        ACUTE.average(&mut self.acute_share, span.min(LONGEST_STOP), is_late);
        let counted = if is_late { span.min(LONGEST_SPELL - self.spell) } else { span };
        CHRONIC.average(&mut self.chronic_share, counted, is_late);
        self.spell = if is_late { self.spell + counted } else { self.spell.saturating_sub(span) };
    }

    pub fn gait(&self) -> Gait {
        ACUTE.gait(self.acute_share).max(CHRONIC.gait(self.chronic_share))
    }
}

impl Scale {
    fn average(&self, share: &mut f32, span: Duration, is_late: bool) {
        *share += span.div_duration_f32(self.memory) * (f32::from(is_late) - *share);
    }

    fn gait(&self, share: f32) -> Gait {
        if share > self.limping_above {
            Gait::Limping
        } else if share > self.uneven_above {
            Gait::Uneven
        } else {
            Gait::Steady
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The worst gait of a worker that stops for `stop_ms`, and runs for `run_ms`, this many times.
    fn worst_gait(stop_ms: u64, run_ms: u32, times: u32) -> Gait {
        let (mut lateness, mut worst) = (Lateness::default(), Gait::Steady);
        for _ in 0..times {
            lateness.note(Duration::from_millis(stop_ms), true);
            worst = worst.max(lateness.gait());
            (0..run_ms).for_each(|_| lateness.note(Duration::from_millis(1), false));
        }
        worst
    }

    #[test]
    fn a_worker_limps_from_many_stops_and_not_from_a_few() {
        assert_eq!(worst_gait(5_000, 0, 1), Gait::Steady);
        assert_eq!(worst_gait(60, 0, 4), Gait::Uneven);
        assert_eq!(worst_gait(25, 1_000, 100), Gait::Steady);
        assert_eq!(worst_gait(60, 0, 10), Gait::Limping);
        assert_eq!(worst_gait(240, 50, 2), Gait::Uneven);
        assert_eq!(worst_gait(235, 1_000, 2), Gait::Limping);
        assert_eq!(worst_gait(120, 380, 4), Gait::Limping);
        assert_eq!(worst_gait(30, 100, 14), Gait::Limping);
    }
}
