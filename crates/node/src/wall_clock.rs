//! The date, by which tokens are judged, and the world's time.

use std::time::Duration;

use surefoot_game::{Era, Time, WorldTime};
use surefoot_wire::Claims;
use surefoot_wire::join::Refusal;

use crate::admin::CLOCK_SKEW;

const SKEW_MS: u64 = CLOCK_SKEW.as_millis() as u64;
/// An era that is further ahead of the calendar was named by a wrong clock, and is not waited for.
const MOST_ERA_LEAD_S: u64 = 3;
/// Gossip that has waited in a queue has been replaced by news after this long.
const GOSSIP_RENEWED_WITHIN: Duration = Duration::from_millis(1_500);

/// The machine's wall clock, unless most servers disagree with it.
///
/// One machine alone cannot tell a clock that has gone wrong from one that was set right. So the
/// servers gossip their dates, and one that is far from the median goes by the median.
pub(crate) struct WallClock {
    /// Each is the Unix time at the worker's time zero.
    own_ms: u64,
    median_ms: Option<u64>,
    world_ms: u64,
    /// Until then, the other servers' dates may be as old as a freeze of ours was long.
    compares_from: Time,
}

impl WallClock {
    pub fn new(now: Time, unix_ms: u64) -> WallClock {
        let own_ms = unix_ms.saturating_sub(now.millis());
        WallClock { own_ms, median_ms: None, world_ms: own_ms, compares_from: now }
    }

    /// Returns how far it has jumped forward.
    pub fn set(&mut self, now: Time, unix_ms: u64) -> Duration {
        let before = std::mem::replace(&mut self.own_ms, unix_ms.saturating_sub(now.millis()));
        Duration::from_millis(self.own_ms.saturating_sub(before))
    }

    /// This worker did not run for `gap`, and the gossip that it reads next has waited meanwhile.
    pub fn excuse(&mut self, now: Time, gap: Duration) {
        if gap > Duration::from_millis(SKEW_MS / 2) {
            self.compares_from = now + GOSSIP_RENEWED_WITHIN;
        }
    }

    /// The date by this machine's clock alone.
    pub fn own_unix_ms(&self, now: Time) -> u64 {
        self.own_ms + now.millis()
    }

    /// The date to go by.
    pub fn unix_ms(&self, now: Time) -> u64 {
        self.median_ms.unwrap_or(self.own_ms).saturating_add(now.millis())
    }

    /// The world's time always goes by the median, since a player's can never be put back. A step of
    /// this machine's clock does not reach it before the others have had their say.
    #[inline]
    pub fn world_time(&self, now: Time) -> WorldTime {
        WorldTime::from_unix_ms(self.world_ms.saturating_add(now.millis()))
    }

    /// Whether the calendar has yet to pass `era`. Until then no tick of it may be used, since a
    /// cluster that was put back and started again could pick the same era.
    pub fn is_too_early_for(&self, now: Time, era: Era) -> bool {
        let calendar_in = |seconds| Era(0).next(self.unix_ms(now) / 1_000 + seconds);
        (calendar_in(0)..calendar_in(MOST_ERA_LEAD_S)).contains(&era)
    }

    /// Takes the other servers' dates. A tie goes to the later date, which admits no expired token.
    pub fn compare(&mut self, now: Time, others_unix_ms: impl Iterator<Item = u64>) {
        if now < self.compares_from {
            return;
        }
        let own = self.own_unix_ms(now);
        let mut dates: Vec<u64> = others_unix_ms.chain([own]).collect();
        dates.sort_unstable();
        if dates.len() > 1 {
            // Here a tie goes to the earlier date, which a later one can still put right.
            self.follow_median(dates[(dates.len() - 1) / 2].saturating_sub(now.millis()));
        }
        let median = dates[dates.len() / 2];
        let is_outvoted = median.abs_diff(own) > SKEW_MS;
        if is_outvoted && self.median_ms.is_none() {
            tracing::warn!(own, median, "most servers disagree with this one's wall clock");
        }
        self.median_ms = is_outvoted.then(|| median.saturating_sub(now.millis()));
    }

    /// Gossip that has waited in a queue makes the others' clocks look slow, and never fast. So the
    /// world's clock follows a small fall only by a millisecond a round. Otherwise a fact that a backend
    /// dates by a busy server's clock would come with too little notice.
    fn follow_median(&mut self, median_ms: u64) {
        let may_be_delayed = (1..=SKEW_MS).contains(&self.world_ms.saturating_sub(median_ms));
        self.world_ms = if may_be_delayed { self.world_ms - 1 } else { median_ms };
    }

    /// A token from the future must wait, because using it would bar every token that is issued
    /// until then.
    pub fn check(&self, now: Time, claims: &Claims) -> Result<(), Refusal> {
        match self.unix_ms(now) {
            date if date > claims.expires_unix_ms => Err(Refusal::Expired),
            date if date.saturating_add(SKEW_MS) < claims.issued_unix_ms => {
                Err(Refusal::NotYetValid)
            }
            _ => Ok(()),
        }
    }

    /// The earliest date that no token can have yet, even from a clock that is ahead.
    pub fn unissued_unix_ms(&self, now: Time) -> u64 {
        self.unix_ms(now).saturating_add(SKEW_MS + 1)
    }

    /// Whether a token is older than the oldest that its session takes. A bar in the future counts
    /// for nothing: it was set while most clocks were wrong, and it would outlast the repair.
    pub fn is_superseded(&self, now: Time, claims: &Claims, oldest_unix_ms: u64) -> bool {
        let is_void = oldest_unix_ms > self.unix_ms(now).saturating_add(2 * SKEW_MS);
        claims.issued_unix_ms < oldest_unix_ms && !is_void
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_world_time_follows_most_clocks_and_neither_a_wrong_one_nor_late_gossip() {
        let (date, hour) = (1_800_000_000_000, 3_600_000);
        let mut clock = WallClock::new(Time(0), date + hour);
        let mut after_hearing = |others: &[u64]| {
            clock.compare(Time(0), others.iter().copied());
            clock.world_time(Time(0))
        };
        for others in [&[date + 5, date + 5][..], &[], &[date + 5], &[date - 300, date - 300]] {
            assert_eq!(after_hearing(others), WorldTime::from_unix_ms(date));
        }
        assert_eq!(after_hearing(&[date - hour; 2]), WorldTime::from_unix_ms(date - hour));
    }

    #[test]
    #[should_panic(expected = "late-gossip")]
    fn one_peers_late_gossip_does_not_put_an_agreed_world_time_back() {
        let date = 1_800_000_000_005;
        let mut clock = WallClock::new(Time(0), date);
        clock.compare(Time(0), [date; 2].into_iter());
        clock.compare(Time(0), [date - 1_200].into_iter());
        assert_eq!(clock.world_time(Time(0)), WorldTime::from_unix_ms(date), "late-gossip");
    }
}
