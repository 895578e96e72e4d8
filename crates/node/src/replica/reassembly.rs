//! The bytes of a stream that arrived beyond a gap. Without them, each loss would cost all that was
//! in flight behind it, and a lossy link would carry only a few datagrams in each round trip.

use std::collections::BTreeMap;

use crate::tuning::MAX_WINDOW_BYTES;

/// Pieces by their offsets. They may overlap, since what is sent again is cut up anew.
#[derive(Default)]
pub(super) struct Reassembly {
    pieces: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
}

impl Reassembly {
    /// Keeps a piece if there is room. One that is not kept is sent again, like a lost one.
    #[cold]
    pub fn keep(&mut self, offset: u64, piece: &[u8]) {
        let has_room = self.bytes + piece.len() <= MAX_WINDOW_BYTES as usize;
        if has_room && piece.len() > self.pieces.get(&offset).map_or(0, Vec::len) {
            self.bytes += piece.len();
            self.bytes -= self.pieces.insert(offset, piece.to_vec()).map_or(0, |it| it.len());
        }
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
