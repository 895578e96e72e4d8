//! The bytes of a stream that arrived beyond a gap. Without them, each loss would cost all that was
//! in flight behind it, and a lossy link would carry only a few datagrams in each round trip.

use std::collections::BTreeMap;
use std::ops::Range;

use surefoot_wire::codec::{Reader, Writer};

use crate::tuning::MAX_WINDOW_BYTES;

/// An ack lists no more gaps than this, so that it fits into the smallest datagram.
const MOST_GAPS: usize = 32;

/// What a receiver lacks, as an ack says it: the lengths of what is missing and what it has, in turn.
#[derive(Clone, Copy)]
pub(super) struct Gaps<'a>(pub &'a [u8]);

impl Gaps<'_> {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// Each gap, and where the bytes end that have arrived behind it. The first begins at `offset`.
    pub fn after(self, mut offset: u64) -> impl Iterator<Item = (Range<u64>, u64)> {
        let mut reader = Reader::new(self.0);
        std::iter::from_fn(move || {
            let gap = offset..offset.checked_add(reader.varint().ok()?)?;
            offset = gap.end.checked_add(reader.varint().ok()?)?;
            Some((gap, offset))
        })
    }
}

/// Pieces by their offsets. They may overlap, since what is sent again is cut up anew.
#[derive(Default)]
pub(super) struct Reassembly {
    pieces: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
    /// The sender has got at least this far.
    reached: u64,
}

impl Reassembly {
    /// Keeps a piece if there is room. One that is not kept is sent again, like a lost one.
    #[cold]
    pub fn keep(&mut self, offset: u64, piece: &[u8]) {
        self.reached = self.reached.max(offset + piece.len() as u64);
        if piece.is_empty() || self.bytes + piece.len() > MAX_WINDOW_BYTES as usize {
            return;
        }
        let before = self.pieces.range(..=offset).next_back();
        let touched = before.filter(|(start, it)| **start + it.len() as u64 >= offset);
        let start = touched.map_or(offset, |(start, _)| *start);
        let run = self.pieces.entry(start).or_default();
        let new = piece.get(run.len() - (offset - start) as usize..).unwrap_or_default();
        run.extend_from_slice(new);
        self.bytes += new.len();
    }

    /// The [`Gaps`] of a receiver that has everything before `offset`.
    #[inline]
    pub fn gaps_after(&self, offset: u64) -> Vec<u8> {
        if self.reached > offset { self.list_gaps(offset) } else { Vec::new() }
    }

    #[cold]
    fn list_gaps(&self, offset: u64) -> Vec<u8> {
        let runs = self.pieces.iter().map(|(start, it)| (*start, start + it.len() as u64));
        let (mut lengths, mut at) = (Vec::<[u64; 2]>::new(), offset);
        for (start, end) in runs.chain([(self.reached, self.reached)]) {
            if start > at {
                if lengths.len() == MOST_GAPS {
                    break;
                }
                lengths.push([start - at, end - start]);
            } else if let Some([_, held]) = lengths.last_mut() {
                *held += end.saturating_sub(at);
            }
            at = at.max(end);
        }
        let mut list = Vec::new();
        lengths.as_flattened().iter().for_each(|it| list.put_varint(*it));
        list
    }

    /// Gives up the bytes that go on from `offset` without a gap, and forgets those before it.
    #[inline]
    pub fn take_from(&mut self, offset: u64) -> Vec<u8> {
        let mut run = Vec::new();
        while let Some(first) = self.pieces.first_entry()
            && let Some(old) = (offset + run.len() as u64).checked_sub(*first.key())
        {
            let piece = first.remove();
            self.bytes -= piece.len();
            run.extend_from_slice(piece.get(old as usize..).unwrap_or_default());
        }
        run
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_pieces_are_joined_up_to_the_next_gap() {
        let (mut early, stream) = (Reassembly::default(), Vec::from_iter(0..20));
        for (from, to) in [(2, 4), (3, 8), (6, 7), (6, 10), (6, 9), (10, 12), (13, 15)] {
            early.keep(from as u64, &stream[from..to]);
        }
        assert!(early.take_from(1).is_empty());
        early.keep(18, &[]);
        let gaps = Vec::from_iter(Gaps(&early.gaps_after(1)).after(1));
        assert_eq!(gaps, [(1..2, 12), (12..13, 15), (15..18, 18)]);
        assert_eq!(early.take_from(5), stream[5..12]);
        assert_eq!(early.take_from(13), stream[13..15]);
        assert_eq!(early.bytes, 0);
    }

    #[test]
    fn it_keeps_one_window_at_most() {
        let mut early = Reassembly::default();
        (1..2_000).for_each(|at| early.keep(at * 1_024, &[0; 1_024]));
        assert_eq!(early.take_from(1_024).len() as u64, MAX_WINDOW_BYTES);
    }
}
