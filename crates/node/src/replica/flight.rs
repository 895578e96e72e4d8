//! Which bytes of one stream are on their way to a peer, which were lost, and how many more may leave.
//!
//! A link never reorders, so the receiver knows exactly what it lacks, and lists it, as with TCP's
//! selective acks. Only that is sent again, and new bytes do not wait for it. So however much a link
//! loses, nearly all that gets through is of use.

use std::ops::Range;
use std::time::Duration;

use surefoot_game::Time;

use super::reassembly::Gaps;
use crate::tuning::MAX_WINDOW_BYTES;

/// The sender's side of a stream. Offsets are in the log, or in a snapshot.
pub(super) struct Flight {
    /// The peer holds everything before this.
    pub acked: u64,
    /// Nothing from here on has been sent.
    pub sent: u64,
    /// What was sent before this has arrived, but for the `gaps`.
    settled: u64,
    gaps: Vec<Range<u64>>,
    /// The parts of those that are on their way again, in order, and since when.
    repairs: Vec<(Range<u64>, Time)>,
    /// How much may be on its way. It grows with each ack, and a loss halves it.
    window: u64,
    cut_at: Time,
}

impl Flight {
    pub fn new() -> Flight {
        let (gaps, repairs, cut_at) = Default::default();
        let window = MAX_WINDOW_BYTES / 4;
        Flight { acked: 0, sent: 0, settled: 0, gaps, repairs, window, cut_at }
    }

    /// Begins another stream over the same link.
    pub fn restart(&mut self, offset: u64) {
        let (acked, sent, settled) = (offset, offset, offset);
        *self = Flight { acked, sent, settled, window: self.window, ..Flight::new() };
    }

    /// The peer holds everything before `offset`, and lacks the `gaps` after it.
    #[inline]
    pub fn note_ack(&mut self, offset: u64, gaps: Gaps) {
        self.window = MAX_WINDOW_BYTES.min(self.window + offset.saturating_sub(self.acked));
        (self.acked, self.sent) = (self.acked.max(offset), self.sent.max(offset));
        self.settled = self.acked;
        self.gaps.clear();
        if !gaps.is_empty() || !self.repairs.is_empty() {
            self.note_gaps(offset, gaps);
        }
    }

    #[cold]
    fn note_gaps(&mut self, offset: u64, gaps: Gaps) {
        let ours = |offset: u64| offset.clamp(self.acked, self.sent);
        for (gap, held_until) in gaps.after(offset) {
            self.gaps.push(ours(gap.start)..ours(gap.end));
            self.settled = ours(held_until);
        }
        let Flight { gaps, repairs, settled, .. } = self;
        gaps.retain(|gap| !gap.is_empty());
        repairs.retain(|(it, _)| {
            it.end > *settled || gaps.iter().any(|gap| gap.start < it.end && it.start < gap.end)
        });
    }

    #[inline]
    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    /// Gives up the repairs that have had their `patience`. Returns whether a loss has cut the window,
    /// which happens once in that time at most, and not below `least_window`.
    #[cold]
    pub fn review_losses(&mut self, now: Time, patience: Duration, least_window: u64) -> bool {
        self.repairs.retain(|(_, since)| now - *since < patience);
        let cuts = now - self.cut_at >= patience && self.next_repair().is_some();
        if cuts {
            self.window = (self.window.min(self.sent - self.acked) / 2).max(least_window);
            self.cut_at = now;
        }
        cuts
    }

    /// No answer has come. After heavy loss the window is small, and a question or its answer may be
    /// lost as well, so all that is on its way is taken for lost.
    pub fn time_out(&mut self, least_window: u64) {
        if self.window <= 2 * least_window && self.settled < self.sent {
            self.gaps.push(self.settled..self.sent);
            self.settled = self.sent;
        }
    }

    /// What to send next of a stream that reaches to `end`, if anything may leave.
    #[inline]
    pub fn next(&self, end: u64, most_bytes: usize) -> Option<Range<u64>> {
        let repairing: u64 = self.repairs.iter().map(|(it, _)| it.end - it.start).sum();
        let room = self.window.saturating_sub(repairing);
        let (bytes, room) = match self.next_repair() {
            Some(lost) => (lost, room),
            // The peer keeps no more than this beyond a gap.
            None => (
                self.sent..end.min(self.acked + MAX_WINDOW_BYTES),
                room.saturating_sub(self.sent - self.settled),
            ),
        };
        let end = bytes.end.min(bytes.start + room.min(most_bytes as u64));
        (bytes.start < end).then_some(bytes.start..end)
    }

    /// The first bytes that were lost, and are not on their way again.
    #[inline]
    fn next_repair(&self) -> Option<Range<u64>> {
        let mut repairs = self.repairs.iter().map(|(it, _)| it).peekable();
        self.gaps.iter().find_map(|gap| {
            let mut start = gap.start;
            while let Some(repair) = repairs.next_if(|it| it.start <= start && it.end <= gap.end) {
                start = start.max(repair.end);
            }
            let end = repairs.peek().map_or(gap.end, |it| it.start.min(gap.end));
            (start < end).then_some(start..end)
        })
    }

    /// Takes what [`Flight::next`] has returned.
    #[inline]
    pub fn note_sent(&mut self, now: Time, bytes: Range<u64>) {
        if bytes.start == self.sent {
            self.sent = bytes.end;
        } else {
            let at = self.repairs.partition_point(|(it, _)| it.start < bytes.start);
            self.repairs.insert(at, (bytes, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::fixed::Rng;

    use super::super::reassembly::Reassembly;
    use super::*;

    /// Each round is a round trip. Returns how many it took, and the bytes that arrived.
    fn send_through_loss(stream: &[u8], percent: i64) -> (u64, usize) {
        let (mut flight, mut rng, patience) = (Flight::new(), Rng::new(1), Duration::from_secs(1));
        let (mut received, mut beyond, mut arrived) = (Vec::new(), Reassembly::default(), 0);
        for round in 1.. {
            let now = Time::from(patience * round);
            flight.review_losses(now, patience, 20_000);
            let mut sent = Vec::new();
            while let Some(bytes) = flight.next(stream.len() as u64, 1_000) {
                flight.note_sent(now, bytes.clone());
                sent.extend((rng.between(0, 99) >= percent).then_some(bytes));
            }
            for bytes in sent.into_iter().chain(std::iter::once(flight.sent..flight.sent)) {
                arrived += bytes.clone().count();
                beyond.keep(bytes.start, &stream[bytes.start as usize..bytes.end as usize]);
                received.extend(beyond.take_from(received.len() as u64));
            }
            if received == stream {
                return (round.into(), arrived);
            }
            let held = received.len() as u64;
            flight.note_ack(held, Gaps(&beyond.gaps_after(held)));
        }
        unreachable!()
    }

    #[test]
    fn no_byte_arrives_twice_and_a_loss_holds_nothing_else_up() {
        let stream = Vec::from_iter((0..200_000).map(|at| (at % 251) as u8));
        for (percent, most_rounds) in [(0, 2), (10, 8), (50, 25)] {
            let (rounds, arrived) = send_through_loss(&stream, percent);
            assert_eq!(arrived, stream.len(), "at {percent}%");
            assert!(rounds <= most_rounds, "{rounds} round trips at {percent}%");
        }
    }
}
