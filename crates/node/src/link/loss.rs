//! How many of one link's datagrams are lost, judged by the gaps in their sequence.

use std::time::Duration;

use surefoot_game::Time;

/// The share is an average over about so many datagrams.
const MEMORY: f32 = 32.0;
/// A longer gap counts as this long. It is an outage or a full queue, and says little of the next datagram.
const LONGEST_GAP: u8 = 4;
/// The same, for a gap that follows another at once.
const LONGEST_SECOND_GAP: u8 = 24;
/// The steady share is an average over about so many, so that noise of 70% stays below `MOST_FROM`.
const LONG_MEMORY: f32 = 128.0;
const MOST_FROM: f32 = 0.82;
const ABOUT_HALF: f32 = 0.55;
const HEAVY_FROM: f32 = 0.3;
const HEAVY_UNTIL: f32 = 0.1;
const SCRAMBLED_FROM: f32 = 0.3;
/// Beyond each of these shares, datagrams are worth doubling once more. That leaves a few percent.
const DOUBLE_FROM: [f32; 3] = [0.05, 0.2, 0.4];
/// The share of a light loss often dips, so the first doubling ends only here.
const DOUBLE_UNTIL: f32 = 0.01;
/// With a mean gap beyond the first, nine datagrams in ten are lost. No copies make up for that.
const HOPELESS_FROM: f32 = 8.0;
const HOPELESS_UNTIL: f32 = 3.0;
/// The mean gap is an average over about so many datagrams that came.
const GAP_MEMORY: f32 = 8.0;
/// So many heartbeats come within a [`crate::health::loss_watch`]'s patience.
const UNBROKEN_RUN: u8 = 8;
/// A long gap that takes this long is an outage. It is less than it takes to be suspected.
const OUTAGE: Duration = Duration::from_millis(150);
/// The shares above outlast a loss by up to seconds, which is too long to steer by.
const FRESH_FOR: Duration = Duration::from_millis(60);
/// A link flaps if one outage ends within this of the last, and until this has passed again.
const FLAP_PERIOD: Duration = Duration::from_millis(1_200);

#[derive(Default)]
pub(super) struct Loss {
    share: f32,
    steady_share: f32,
    is_heavy: bool,
    is_noticeable: bool,
    mean_gap: f32,
    pub is_hopeless: bool,
    /// The share that came after they had been given up, and whether that is heavy.
    late_share: f32,
    pub is_scrambled: bool,
    /// How many have come since the last gap.
    run: u8,
    came_at: Time,
    gap_at: Time,
    outage_ended_at: Option<Time>,
    flaps_until: Time,
}

impl Loss {
    /// The share falls slowly on a link that has only heartbeats, so it outlasts the loss.
    #[inline]
    pub fn goes_on(&self) -> bool {
        (self.is_heavy && self.run < UNBROKEN_RUN) || self.flaps()
    }

    /// Whether the last datagram that came ended a gap, or closely followed one that did.
    #[inline]
    pub fn is_fresh(&self) -> bool {
        self.is_noticeable && self.came_at - self.gap_at < FRESH_FOR
    }

    /// Whether the last datagram that came followed the one before it.
    #[inline]
    pub fn is_unbroken(&self) -> bool {
        self.run > 1
    }

    #[inline]
    pub fn is_heavy(&self) -> bool {
        self.is_heavy || self.flaps()
    }

    /// Outages hardly count in the share, but a link that keeps having them is no better than a lossy one.
    #[inline]
    fn flaps(&self) -> bool {
        self.came_at < self.flaps_until
    }

    /// How often the sender should double its datagrams.
    #[inline]
    pub fn doublings(&self) -> u8 {
        match self.is_noticeable {
            true => DOUBLE_FROM.iter().filter(|from| self.share > **from).count().max(1) as u8,
            false => 0,
        }
    }

    /// Whether so many are lost that copies hardly make up for it.
    #[inline]
    pub fn is_most(&self) -> bool {
        !self.is_about_half_or_less() && (self.steady_share > MOST_FROM || self.is_hopeless)
    }

    #[inline]
    pub fn is_about_half_or_less(&self) -> bool {
        self.share < ABOUT_HALF
    }

    pub fn is_light(&self) -> bool {
        self.share < HEAVY_UNTIL && !self.flaps()
    }

    /// A datagram that was taken for lost has come after all. No copy would have come sooner, so it
    /// counts in a share of its own.
    pub fn note_latecomer(&mut self) {
        self.late_share += (1.0 - self.late_share) / LONG_MEMORY;
        self.is_scrambled |= self.late_share > SCRAMBLED_FROM;
        self.share = (self.share - (1.0 - self.share) / MEMORY).max(0.0);
    }

    /// A datagram has come, after `gap` that did not.
    #[inline]
    pub fn note(&mut self, now: Time, gap: u8) {
        let before = std::mem::replace(&mut self.came_at, now);
        if gap >= LONGEST_GAP
            && now - before >= OUTAGE
            && self.outage_ended_at.replace(now).is_some_and(|last| now - last < FLAP_PERIOD)
        {
            self.flaps_until = now + FLAP_PERIOD;
        }
        if gap > 0 {
            self.gap_at = now;
        }
        let gap = gap.min(if self.run == 1 { LONGEST_SECOND_GAP } else { LONGEST_GAP });
        self.mean_gap =
            (self.mean_gap + (f32::from(gap) - self.mean_gap) / GAP_MEMORY).max(f32::EPSILON);
        self.is_hopeless =
            self.mean_gap > if self.is_hopeless { HOPELESS_UNTIL } else { HOPELESS_FROM };
        for _ in 0..gap {
            self.share += (1.0 - self.share) / MEMORY;
            self.steady_share += (1.0 - self.steady_share) / LONG_MEMORY;
        }
        // Left to itself, the share would sink into the denormal numbers, which are slow.
        self.share = (self.share - self.share / MEMORY).max(f32::EPSILON);
        self.steady_share = (self.steady_share - self.steady_share / LONG_MEMORY).max(f32::EPSILON);
        self.late_share = (self.late_share - self.late_share / LONG_MEMORY).max(f32::EPSILON);
        self.is_scrambled &= self.late_share > HEAVY_UNTIL;
        self.is_heavy = self.share > if self.is_heavy { HEAVY_UNTIL } else { HEAVY_FROM };
        self.is_noticeable =
            self.share > if self.is_noticeable { DOUBLE_UNTIL } else { DOUBLE_FROM[0] };
        self.run = if gap == 0 { self.run.saturating_add(1) } else { 1 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(gaps: &[u8]) -> Loss {
        let mut loss = Loss::default();
        gaps.iter().for_each(|gap| loss.note(Time(0), *gap));
        loss
    }

    #[test]
    fn a_link_is_lossy_for_as_long_as_it_flaps() {
        let mut loss = Loss::default();
        let mut run = |from_ms: u64, gap| {
            let times = (from_ms..from_ms + 400).map(|ms| Time::from(Duration::from_millis(ms)));
            times.enumerate().for_each(|(nth, now)| loss.note(now, gap * u8::from(nth == 0)));
            loss.goes_on()
        };
        let stretches = [(0, 0), (600, 200), (1_200, 200), (1_600, 0), (2_000, 0), (2_400, 0)];
        let verdicts = stretches.map(|(from_ms, gap)| run(from_ms, gap));
        assert_eq!(verdicts, [false, false, true, true, true, false]);
    }

    #[test]
    fn long_gaps_in_a_row_are_heavy_loss_at_once_and_one_outage_is_not() {
        assert!(after(&[0, 0, 12, 12]).is_heavy);
        assert!(!after(&[0, 0, 200, 0, 200]).is_heavy);
    }
}
