//! One budget for all the shards that a worker copies, in either direction, and one for its replays.
//!
//! A copy begins only when no more urgent one is waiting and the receiver has agreed. Its bytes
//! then leave at a rate that grows while the links stay quick and halves when they do not, so that
//! acks and heartbeats never queue behind them.

use std::time::Duration;

use enum_map::{Enum, EnumMap};
use serde::{Deserialize, Serialize};

use crate::tuning::{COPY_CEILING_BYTES_PER_S, COPY_FLOOR_BYTES_PER_S, INTERVAL, MAX_COPIES};

/// Even a worker that leads nobody copies as fast as one with so many sessions.
const LEAST_SESSIONS: u64 = 1_000;
/// Half of the time in which a shard must be protected again.
const EVENTS_REPAIRED_WITHIN_S: u64 = 5;
/// A pass whose deferred steps made it so much longer than usual has made too many.
pub(crate) const LONG_REPLAY: Duration = Duration::from_millis(15);
const LEAST_DEFERRED_STEPS: usize = 500;
/// A pass that has left no packet queued may make so many deferred steps, which take under a
/// millisecond. The next follows at once, so a replay gets all the time that players leave.
const SPARE_STEPS: usize = 4_000;
/// The pace of a worker that is never at the end of its queue. It takes about half of a core.
const DEFERRED_STEPS_PER_MS: usize = 3_000;
/// The same while that queue may yet pass. See journal/decisions/twice-the-players.md.
const YIELDING_STEPS_PER_MS: usize = DEFERRED_STEPS_PER_MS / 8;
/// A pass catches up for no more time than this, or a long pass would make the next one longer.
const MOST_CATCH_UP: Duration = Duration::from_millis(4);

/// Why a shard is copied, from the most urgent down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enum, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Players are waiting for it, so it is held back by nothing but its window.
    Takeover,
    /// A replica is missing, or is leaving.
    Repair,
    /// The shard is safe where it is.
    Balance,
}

#[derive(Default)]
pub(crate) struct CopyBudget {
    bytes_per_s: u64,
    /// What may be sent now. It goes below zero by at most one datagram.
    credit_bytes: i64,
    ran_out: bool,
    /// The most bytes of events that have awaited repair at once, since none did.
    most_event_bytes: u64,
    may_balance: bool,
    /// What the last pass found, and what this one has found so far.
    known: Copies,
    counting: Copies,
}

#[derive(Default)]
struct Copies {
    waiting: EnumMap<Purpose, u32>,
    sending: u32,
    unsent_bytes: u64,
    receiving: u32,
    event_bytes: u64,
}

impl Copies {
    fn is_next(&self, purpose: Purpose) -> bool {
        self.waiting.iter().all(|(other, count)| other >= purpose || *count == 0)
    }
}

impl CopyBudget {
    /// Sets the rate. `is_quick` is whether the last interval showed no queue and no lateness.
    pub fn end_interval(
        &mut self,
        (sessions, playing_share): (u32, f32),
        is_quick: bool,
        may_balance: bool,
    ) {
        let events = self.known.event_bytes;
        self.most_event_bytes = if events == 0 { 0 } else { events.max(self.most_event_bytes) };
        let floor = COPY_FLOOR_BYTES_PER_S * u64::from(sessions).max(LEAST_SESSIONS)
            + self.most_event_bytes / EVENTS_REPAIRED_WITHIN_S;
        // A link that carries a part of the play has room for only that part of the copies.
        let floor = (floor as f32 * playing_share) as u64;
        let grows = std::mem::take(&mut self.ran_out) && is_quick;
        let rate = if grows { self.bytes_per_s / 4 * 5 } else { self.bytes_per_s / 2 };
        self.bytes_per_s = rate.min(COPY_CEILING_BYTES_PER_S).max(floor);
        self.may_balance = may_balance;
    }

    /// Ends a pass that came `gap` after the one before.
    #[inline]
    pub fn end_pass(&mut self, gap: Duration) {
        let bytes_in =
            |span: Duration| (self.bytes_per_s * span.as_micros() as u64 / 1_000_000) as i64;
        // An overloaded worker's passes are long, and each must have the bytes of all its time.
        let most = gap.clamp(INTERVAL / 20, INTERVAL);
        self.credit_bytes = (self.credit_bytes + bytes_in(gap.min(most))).min(bytes_in(most));
        self.known = std::mem::take(&mut self.counting);
    }

    /// Whether a copy may take its snapshot now. If not, it is counted as waiting.
    pub fn begin_sending(&mut self, purpose: Purpose) -> bool {
        let known = &mut self.known;
        let is_next = known.is_next(purpose);
        let has_room = known.sending < MAX_COPIES && known.unsent_bytes <= self.bytes_per_s / 20;
        let may = match purpose {
            Purpose::Takeover => true,
            Purpose::Repair => is_next && has_room,
            _ => is_next && has_room && self.may_balance,
        };
        known.sending += u32::from(may);
        self.counting.waiting[purpose] += u32::from(!may);
        may
    }

    /// Whether this worker agrees to receive a copy.
    pub fn begin_receiving(&mut self, purpose: Purpose) -> bool {
        let may = match purpose {
            Purpose::Takeover => true,
            Purpose::Repair => self.known.receiving < MAX_COPIES,
            _ => self.known.receiving < MAX_COPIES / 2 && self.may_balance,
        };
        self.known.receiving += u32::from(may);
        may
    }

    /// Each copy that is under way says so in every pass, so that none can be left in the count.
    pub fn note_sending(&mut self, unsent_bytes: u64) {
        self.counting.sending += 1;
        self.counting.unsent_bytes += unsent_bytes;
    }

    /// So does each copy that is yet to end, of the unread events in it. No count of sessions shows those.
    pub fn note_events(&mut self, purpose: Purpose, bytes: usize) {
        self.counting.event_bytes += if purpose == Purpose::Repair { bytes as u64 } else { 0 };
    }

    pub fn note_receiving(&mut self) {
        self.counting.receiving += 1;
    }

    /// Whether a piece of this size may be sent now, which then counts as done.
    pub fn spend(&mut self, purpose: Purpose, bytes: usize) -> bool {
        let may = self.credit_bytes > 0;
        self.credit_bytes -= if may { bytes as i64 } else { 0 };
        self.ran_out |= !may;
        may || purpose == Purpose::Takeover
    }
}

/// How many steps that were left for later a pass may make.
///
/// A game's step may cost a hundred times what the worker's pace allows for. So a pass makes few at
/// first, twice as many after each that used them all in good time, and fewer after a long one.
#[derive(Default)]
pub(crate) struct StepBudget {
    /// How many may still be made in this pass.
    pub left: usize,
    granted: usize,
    most: usize,
    /// How long the last pass took that made none.
    usual_pass: Duration,
}

impl StepBudget {
    /// How many steps are wanted of a pass that came `gap` after the last.
    #[inline]
    pub fn pace(gap: Duration, is_backlogged: bool, may_wait: bool) -> usize {
        let at = |per_ms: usize| per_ms * gap.min(MOST_CATCH_UP).as_micros() as usize / 1_000;
        match (is_backlogged, may_wait) {
            (false, _) => at(DEFERRED_STEPS_PER_MS).max(SPARE_STEPS),
            (true, true) => at(YIELDING_STEPS_PER_MS),
            (true, false) => at(DEFERRED_STEPS_PER_MS),
        }
    }

    /// About how many steps of a cheap game a worker makes in this time, beside its own players' work.
    pub fn steps_in(time: Duration) -> usize {
        DEFERRED_STEPS_PER_MS * time.as_millis() as usize
    }

    /// Grants up to `wanted` steps. The pass that had the last grant `took` so long.
    #[inline]
    pub fn renew(&mut self, wanted: usize, took: Duration) {
        let made = self.granted - self.left;
        if made == 0 {
            self.usual_pass = took;
        } else if took > self.usual_pass + LONG_REPLAY {
            self.most = made / 2;
        } else if made == self.most {
            self.most *= 2;
        }
        self.most = self.most.max(LEAST_DEFERRED_STEPS);
        self.granted = wanted.min(self.most);
        self.left = self.granted;
    }

    /// Whether the last pass would have made more.
    #[inline]
    pub fn is_used_up(&self) -> bool {
        self.left == 0 && self.granted > 0
    }

    /// Counts so many steps as made.
    pub fn spend(&mut self, steps: usize) {
        self.left = self.left.saturating_sub(steps);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps that each of 20 passes makes, after one that made none.
    fn replay(usual_pass: Duration, step: Duration) -> Vec<u32> {
        let (mut budget, mut took) = (StepBudget::default(), usual_pass);
        let pass = |_| {
            budget.renew(12_000, took);
            let made = std::mem::take(&mut budget.left) as u32;
            took = usual_pass + step * made;
            made
        };
        (0..20).map(pass).collect()
    }

    #[test]
    fn a_replay_of_costly_steps_makes_no_pass_long() {
        let step = Duration::from_micros(30);
        let most = replay(Duration::from_millis(1), step).into_iter().max().unwrap();
        assert!(step * most <= 2 * LONG_REPLAY, "{most} steps in one pass");
    }

    #[test]
    fn a_replay_of_cheap_steps_reaches_its_pace_even_if_all_passes_are_long() {
        for usual_pass in [1, 30].map(Duration::from_millis) {
            assert_eq!(replay(usual_pass, Duration::from_nanos(100))[5..], [12_000; 15]);
        }
    }

    #[test]
    fn repair_goes_before_balance_and_balance_waits_for_calm() {
        let mut budget = CopyBudget::default();
        budget.end_interval((0, 1.0), true, true);
        (0..MAX_COPIES).for_each(|_| assert!(budget.begin_sending(Purpose::Balance)));
        assert!(!budget.begin_sending(Purpose::Repair) && budget.begin_sending(Purpose::Takeover));
        budget.end_pass(Duration::ZERO);
        assert!(!budget.begin_sending(Purpose::Balance) && budget.begin_sending(Purpose::Repair));
        budget.end_pass(Duration::ZERO);
        budget.end_interval((0, 1.0), false, false);
        assert!(
            !budget.begin_sending(Purpose::Balance) && !budget.begin_receiving(Purpose::Balance)
        );
    }

    #[test]
    fn a_slow_worker_repairs_shards_that_are_full_of_events_in_time() {
        let (mut budget, mut left) = (CopyBudget::default(), 64 * 350_000_usize);
        for pass in 0..6_000 {
            if pass % 100 == 0 {
                budget.end_interval((16, 1.0), false, false);
            }
            budget.note_events(Purpose::Repair, left);
            budget.end_pass(Duration::from_millis(1));
            while left > 0 && budget.spend(Purpose::Repair, 1_400) {
                left -= 1_400;
            }
        }
        assert_eq!(left, 0);
    }

    #[test]
    fn a_slow_worker_copies_at_its_floor() {
        for pass_ms in [1, 25] {
            let (mut budget, mut sent) = (CopyBudget::default(), 0);
            for ms in (0..1_000).step_by(pass_ms) {
                if ms % 100 == 0 {
                    budget.end_interval((5_000, 1.0), false, false);
                }
                budget.end_pass(Duration::from_millis(pass_ms as u64));
                while budget.spend(Purpose::Repair, 1_400) {
                    sent += 1_400;
                }
            }
            assert!((5_000 * COPY_FLOOR_BYTES_PER_S).abs_diff(sent) <= 1_400, "{pass_ms} ms");
        }
    }
}
