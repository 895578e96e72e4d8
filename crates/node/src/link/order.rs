//! Keeping one link's datagrams in the order in which they were sent, which replication relies on.
//!
//! A datagram that was overtaken is dropped. On most networks that is rare, and a gap means a loss
//! that is not worth waiting for. But where reordering is common, dropping would lose most of every
//! burst. So once a link has reordered, datagrams behind a gap wait a moment for it to fill.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::Time;

use super::loss::Loss;
use crate::counters::Dropped;

/// A link is expected to reorder for this long after it last did.
const REORDERS_FOR: Duration = Duration::from_secs(2);
const MAX_HELD: usize = 64;

/// Where a datagram stands among its sender's.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// It rises with every datagram to any peer, and never repeats.
    pub number: u64,
    /// It rises by one with every datagram on this link, and wraps.
    pub sequence: u8,
}

#[derive(Default)]
pub(super) struct Resequencer {
    delivered: Option<Place>,
    pub loss: Loss,
    reordered_at: Option<Time>,
    /// A bit for each sequence that was passed over, and has not come since.
    missing: [u64; 4],
    /// By number: the sequence, when it came, and its body.
    held: BTreeMap<u64, (u8, Time, Vec<u8>)>,
}

impl Resequencer {
    /// Returns whether the datagram is to be handled now. If not, its body is kept for later.
    #[inline]
    pub fn admit(&mut self, now: Time, place: Place, body: &[u8]) -> Result<bool, Dropped> {
        if self.delivered.is_some_and(|last| place.number <= last.number) {
            self.reordered_at = Some(now);
            // A network that duplicates datagrams, or a stranger who replays them, costs us none.
            if self.set_missing(place.sequence, false) {
                self.loss.note_latecomer();
            }
            return Err(Dropped::Replayed);
        }
        let is_first = self.held.first_key_value().is_none_or(|(first, _)| place.number < *first);
        if is_first && !self.held.is_empty() {
            self.reordered_at = Some(now);
        }
        let may_fill = || self.reordered_at.is_some_and(|at| now - at < REORDERS_FOR);
        if is_first && (self.is_next(place.sequence) || !may_fill()) {
            self.deliver(now, place);
            return Ok(true);
        }
        self.held.entry(place.number).or_insert_with(|| (place.sequence, now, body.to_vec()));
        Ok(false)
    }

    #[inline]
    fn deliver(&mut self, came_at: Time, place: Place) {
        if let Some(last) = self.delivered.replace(place) {
            let gap = place.sequence.wrapping_sub(last.sequence).wrapping_sub(1);
            self.loss.note(came_at, gap);
            (0..=gap).for_each(|by| _ = self.set_missing(place.sequence.wrapping_sub(by), by > 0));
        }
    }

    /// Returns whether it was missing before.
    #[inline]
    fn set_missing(&mut self, sequence: u8, is_missing: bool) -> bool {
        let (word, bit) = (&mut self.missing[usize::from(sequence / 64)], 1 << (sequence % 64));
        let was_missing = *word & bit != 0;
        *word = if is_missing { *word | bit } else { *word & !bit };
        was_missing
    }

    fn is_next(&self, sequence: u8) -> bool {
        self.delivered.is_none_or(|last| last.sequence.wrapping_add(1) == sequence)
    }

    /// The next body that was kept, if the gap before it has filled or lasted for `patience`, and
    /// when it came.
    pub fn release(&mut self, now: Time, patience: Duration) -> Option<(Time, Vec<u8>)> {
        let (_, (sequence, ..)) = self.held.first_key_value()?;
        let is_overdue = || self.held.values().any(|(_, since, _)| now - *since >= patience);
        if !self.is_next(*sequence) && self.held.len() <= MAX_HELD && !is_overdue() {
            return None;
        }
        let (number, (sequence, came_at, body)) = self.held.pop_first()?;
        self.deliver(came_at, Place { number, sequence });
        Some((came_at, body))
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Datagrams arrive a millisecond apart in this order. Returns the order in which they are handled.
    fn handled(arrivals: &[u8]) -> Vec<u8> {
        let (mut link, mut handled) = (Resequencer::default(), Vec::new());
        for ms in 0..100 {
            let now = Duration::from_millis(ms).into();
            if let Some(&sequence) = arrivals.get(ms as usize) {
                let place = Place { number: 3 * u64::from(sequence), sequence };
                handled.extend(
                    link.admit(now, place, &[sequence]).is_ok_and(|it| it).then_some(sequence),
                );
            }
            while let Some((_, body)) = link.release(now, Duration::from_millis(10)) {
                handled.extend(body);
            }
        }
        handled
    }

    #[test]
    fn a_gap_is_waited_for_only_once_the_link_has_reordered_and_nothing_is_handled_twice() {
        assert_eq!(handled(&[1, 3, 4]), [1, 3, 4]);
        assert_eq!(handled(&[1, 3, 2, 6, 5, 6, 4, 8, 9, 5]), [1, 3, 4, 5, 6, 8, 9]);
    }
}
