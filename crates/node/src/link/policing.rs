//! Whether a link loses datagrams because too many are sent, though nothing queues on it.
//!
//! Copies of a datagram have one size and leave in a row, so each row is an experiment. Noise takes
//! the first copy as often as the last, even if it comes in bursts. A policer lets through what it
//! has saved up for and drops the rest, so it takes the last and never the first alone.

use std::time::Duration;

use surefoot_game::Time;

/// A row that lacks only its first copy outweighs so many that lack only their last.
const CONTRARY_EVIDENCE: u8 = 4;
/// Noise gets this far once in about ten million rows that lack one end.
const ENOUGH_EVIDENCE: u8 = 24;
/// Noise is this far for under a hundredth of its time.
const SUSPICION: u8 = 8;
/// What a row suggests is dropped after this, unless another bears it out.
const SUSPECTED_FOR: Duration = Duration::from_millis(500);
/// A link that is slowed down to its limit loses little, and is policed all the same.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// The receiver's verdict.
#[derive(Default)]
pub(super) struct Policing {
    pub is_detected: bool,
    evidence: u8,
    /// Whether rows have overturned a verdict on this loss.
    is_acquitted: bool,
    /// Whether the first copy of the present row has come, and its last has not.
    awaits_last: bool,
    suspected_until: Time,
    noisy_until: Time,
    lost_at: Time,
}

impl Policing {
    /// A datagram has come that belongs to no earlier row.
    #[inline]
    pub fn end_row(&mut self, now: Time) {
        if std::mem::take(&mut self.awaits_last) {
            self.evidence = ENOUGH_EVIDENCE.min(self.evidence + 1);
            self.is_detected |= self.evidence == ENOUGH_EVIDENCE;
            self.suspected_until = now + SUSPECTED_FOR;
        }
    }

    pub fn note_first_copy(&mut self) {
        self.awaits_last = true;
    }

    pub fn note_last_copy(&mut self, now: Time) {
        if !std::mem::take(&mut self.awaits_last) {
            self.evidence = self.evidence.saturating_sub(CONTRARY_EVIDENCE);
            if self.is_detected && self.evidence == 0 {
                (self.is_detected, self.is_acquitted) = (false, true);
            }
            self.noisy_until = now + SUSPECTED_FOR;
        }
    }

    /// Another link of this worker has the proof. Copies have stopped since, so this one would never
    /// get its own, and the shortage would be forgotten whenever that one link was spared for a while.
    pub fn share_verdict(&mut self) {
        if !self.is_detected && !self.is_acquitted {
            (self.is_detected, self.evidence) = (true, self.evidence.max(CONTRARY_EVIDENCE));
        }
    }

    /// A thin link takes longer to show it than a lossy server takes to step aside.
    #[inline]
    pub fn is_suspected(&self, now: Time) -> bool {
        self.evidence >= SUSPICION && now < self.suspected_until
    }

    /// Whether later copies make up for lost ones, so that more of them would do good.
    #[inline]
    pub fn is_noise(&self, now: Time) -> bool {
        self.evidence < SUSPICION && now < self.noisy_until
    }

    pub fn remembers_a_loss(&self, now: Time) -> bool {
        now - self.lost_at <= FORGOTTEN_AFTER
    }

    pub fn review(&mut self, now: Time, is_losing: bool) {
        if is_losing {
            self.lost_at = now;
        } else if !self.remembers_a_loss(now) {
            *self = Policing::default();
        }
    }
}
