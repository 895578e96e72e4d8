//! The round trip to one peer, estimated as in QUIC (RFC 9002, section 5).

use std::time::Duration;

use surefoot_game::Time;

use crate::tuning::{FIRST_TIMEOUT, HEARTBEAT, INTERVAL, TARGET_DELAY};

/// A path can change for good, so the least round trip is forgotten after one or two of these.
const BASE_LIFE: Duration = Duration::from_secs(300);
/// Slowing down empties a queue in far less than this, or else it overflows. So a delay that lasts for
/// this long, with no loss, is the path's.
const LONGEST_QUEUE_LIFE: Duration = Duration::from_secs(15);
/// A full link holds up at least so many samples in a row, each by this much. A worker that waits for
/// its core delays a few, and then empties its queue.
const FULL_SAMPLES: u8 = 8;
const FULL_DELAY: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Default)]
pub(crate) struct RttEstimator {
    smoothed: Duration,
    variation: Duration,
    /// The least sample of this period and of the one before. `None` until the first.
    least: Option<[Duration; 2]>,
    period_began: Time,
    /// Since when every sample has been well above the base with no loss, and the least of those.
    raised: Option<(Time, Duration)>,
    /// The round trip of a path that has proved to be longer than it was.
    longer_path: Duration,
    /// Since when every sample has been held up as by a full link, and how many those are.
    held_up: Option<(Time, u8)>,
}

impl RttEstimator {
    /// Takes a sample, and returns how much of it was spent in queues.
    #[inline]
    pub fn measure(&mut self, now: Time, sample: Duration) -> Duration {
        let Some([newer, older]) = &mut self.least else {
            let least = Some([sample; 2]);
            (self.smoothed, self.variation) = (sample, sample / 2);
            (self.least, self.period_began) = (least, now);
            return Duration::ZERO;
        };
        if now - self.period_began > BASE_LIFE {
            (*older, *newer, self.period_began) = (*newer, sample, now);
        }
        *newer = sample.min(*newer);
        self.variation = (self.variation * 3 + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
        self.longer_path = self.longer_path.min(sample);
        let (since, least) = self.raised.unwrap_or((now, sample));
        if now - since > LONGEST_QUEUE_LIFE {
            self.longer_path = least.min(sample);
        }
        let queued = sample - self.base();
        let goes_on = queued > TARGET_DELAY / 2 && now - since <= LONGEST_QUEUE_LIFE;
        self.raised = goes_on.then_some((since, least.min(sample)));
        let (since, count) = self.held_up.unwrap_or((now, 0));
        self.held_up = (queued > FULL_DELAY).then_some((since, count.saturating_add(1)));
        queued
    }

    /// Whether a queue stands on the link, which no stall at either end explains.
    pub fn is_full(&self, now: Time) -> bool {
        self.held_up.is_some_and(|(since, count)| count >= FULL_SAMPLES && now - since >= INTERVAL)
    }

    /// The link loses datagrams, so a steady delay may be a queue that is full.
    pub fn note_loss(&mut self) {
        (self.raised, self.longer_path) = (None, Duration::ZERO);
    }

    /// The least round trip of the last five or ten minutes.
    pub fn least(&self) -> Duration {
        self.least.map_or(Duration::ZERO, |[newer, older]| newer.min(older))
    }

    fn base(&self) -> Duration {
        self.least().max(self.longer_path)
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// How much of the round trip is spent in queues.
    pub fn queued(&self) -> Duration {
        self.smoothed.saturating_sub(self.base())
    }

    /// How much later than its successor a datagram that is not lost may well come.
    pub fn jitter(&self) -> Duration {
        (4 * self.variation).min(HEARTBEAT)
    }

    /// How long an answer may take before the question is worth repeating.
    pub fn timeout(&self) -> Duration {
        (self.smoothed + 4 * self.variation).max(FIRST_TIMEOUT)
    }
}

/// The least time that recent round trips, to any peer, have spent in queues.
#[derive(Default)]
pub(crate) struct LeastDelay {
    in_interval: Option<Duration>,
    /// The least of a few samples is no guard against jitter, so a quiet worker looks further back.
    latest: [Duration; 32],
    samples: usize,
}

/// What an interval's round trips spent in queues.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkDelay {
    /// The least of many. Zero if nobody has answered: silence is no evidence of a queue.
    pub standing: Duration,
    /// The least of the interval's own, however few. A link that is swamped lets hardly any through.
    pub fresh: Option<Duration>,
}

impl LeastDelay {
    #[inline]
    pub fn note(&mut self, delay: Duration) {
        self.in_interval = Some(self.in_interval.map_or(delay, |least| least.min(delay)));
        self.latest[self.samples % self.latest.len()] = delay;
        self.samples += 1;
    }

    /// The least of the last two, if that is long enough for a full link.
    pub fn of_the_last_few(&self) -> Duration {
        let nth_last = |nth| self.latest[self.samples.wrapping_sub(nth) % self.latest.len()];
        Some(nth_last(1).min(nth_last(2))).filter(|it| *it > FULL_DELAY).unwrap_or_default()
    }

    pub fn end_interval(&mut self) -> LinkDelay {
        let fresh = self.in_interval.take();
        let standing = self.latest.into_iter().fold(fresh.unwrap_or_default(), Duration::min);
        LinkDelay { standing, fresh }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_that_lasts_is_the_paths_unless_the_link_loses() {
        let (mut rtt, ms) = (RttEstimator::default(), Duration::from_millis);
        rtt.measure(Time(0), ms(1));
        let queued = Vec::from_iter((1..20).map(|s| rtt.measure(ms(1_000 * s).into(), ms(13))));
        assert_eq!((queued[12], queued[18]), (ms(12), ms(0)));
        assert_eq!(rtt.measure(ms(20_000).into(), ms(43)), ms(30));
        rtt.note_loss();
        assert_eq!(rtt.measure(ms(21_000).into(), ms(13)), ms(12));
    }

    #[test]
    fn a_long_path_is_no_queue_but_a_growing_one_is() {
        let (mut rtt, ms) = (RttEstimator::default(), Duration::from_millis);
        (0..100).for_each(|_| assert_eq!(rtt.measure(Time(0), ms(40)), ms(0)));
        assert!(rtt.timeout() < ms(45));
        assert_eq!(rtt.measure(Time(0), ms(340)), ms(300));
        assert!(rtt.timeout() > ms(340));
    }
}
