//! Bit packing for the log: rows of bytes, in which each column takes only as many bits as its
//! largest value needs.
//!
//! Rows are first turned into differences from an earlier row, so most values are small. All rows
//! of one run are equally long, so they are read and written without a branch.
//!
//! ```text
//! run  widths (four bits for each column)  rows (lowest bit first, padded to a whole byte)
//! ```

use surefoot_game::bytemuck::{Pod, bytes_of, bytes_of_mut};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// So many columns are moved at once.
const WORD_BYTES: usize = 8;
/// A word that does not begin on a byte lies within this many.
const WINDOW_BYTES: usize = 16;
/// How many of a state's words share their widths.
const WORDS_PER_RUN: usize = 16;

/// Byte by byte, `new` less `old`, in zigzag code: 0, -1, 1, -2 become 0, 1, 2, 3.
#[inline(always)]
pub(super) fn difference<Row: Pod>(new: &Row, old: &Row) -> Row {
    combine(new, old, |new, old| {
        let change = ((new | HIGH_BITS) - (old & !HIGH_BITS)) ^ ((new ^ !old) & HIGH_BITS);
        ((change & !HIGH_BITS) << 1) ^ ((change >> 7 & LOW_BITS) * 0xff)
    })
}

/// The `new` from which [`difference`] made `difference`.
#[inline(always)]
pub(super) fn sum<Row: Pod>(old: &Row, difference: &Row) -> Row {
    combine(old, difference, |old, zigzag| {
        let change = (zigzag >> 1 & !HIGH_BITS) ^ ((zigzag & LOW_BITS) * 0xff);
        ((old & !HIGH_BITS) + (change & !HIGH_BITS)) ^ ((old ^ change) & HIGH_BITS)
    })
}

/// The lowest and the highest bit of each byte. Leaving the highest out of a sum keeps each carry
/// within its byte.
const LOW_BITS: u64 = u64::from_le_bytes([0x01; WORD_BYTES]);
const HIGH_BITS: u64 = LOW_BITS << 7;

#[inline(always)]
fn combine<Row: Pod>(a: &Row, b: &Row, word: impl Fn(u64, u64) -> u64) -> Row {
    let mut row = Row::zeroed();
    for start in (0..size_of::<Row>()).step_by(WORD_BYTES) {
        store(&mut row, start, word(load(a, start), load(b, start)));
    }
    row
}

/// The word that begins at `start`, with zeros beyond the row's end.
#[inline(always)]
fn load<Row: Pod>(row: &Row, start: usize) -> u64 {
    let (mut word, len) = ([0; WORD_BYTES], WORD_BYTES.min(size_of::<Row>() - start));
    word[..len].copy_from_slice(&bytes_of(row)[start..start + len]);
    u64::from_le_bytes(word)
}

#[inline(always)]
fn store<Row: Pod>(row: &mut Row, start: usize, word: u64) {
    let len = WORD_BYTES.min(size_of::<Row>() - start);
    bytes_of_mut(row)[start..start + len].copy_from_slice(&word.to_le_bytes()[..len]);
}

/// Appends `rows` as one run. The reader must be told how many they are.
#[inline]
pub(super) fn pack<Row: Pod>(rows: &[Row], out: &mut Vec<u8>) {
    let mut widths = rows.iter().fold(Row::zeroed(), |all, row| combine(&all, row, |a, b| a | b));
    let widths = bytes_of_mut(&mut widths);
    widths.iter_mut().for_each(|bits| *bits = 8 - bits.leading_zeros() as u8);
    widths.chunks(2).for_each(|pair| out.put_u8(pair[0] | pair.get(1).map_or(0, |it| it << 4)));

    let (mut at, end) = (out.len(), out.len() + packed_bytes(widths, rows.len()));
    out.resize(end + WINDOW_BYTES, 0);
    let (mut unfinished, mut unfinished_bits) = (0, 0);
    for row in rows {
        for start in (0..size_of::<Row>()).step_by(WORD_BYTES) {
            let (mut word, mut bits) = (0, 0);
            let columns = start..size_of::<Row>().min(start + WORD_BYTES);
            for (value, width) in bytes_of(row)[columns.clone()].iter().zip(&widths[columns]) {
                word |= u64::from(*value) << bits;
                bits += usize::from(*width);
            }
            let window = unfinished | u128::from(word) << (unfinished_bits % 8);
            out[at..at + WINDOW_BYTES].copy_from_slice(&window.to_le_bytes());
            bits += unfinished_bits;
            (at, unfinished, unfinished_bits) = (at + bits / 8, window >> (bits & !7), bits % 8);
        }
    }
    out.truncate(end);
}

#[inline]
fn packed_bytes(widths: &[u8], rows: usize) -> usize {
    (widths.iter().map(|bits| usize::from(*bits)).sum::<usize>() * rows).div_ceil(8)
}

/// The rows of one run.
pub(super) struct Rows<'a, Row> {
    widths: Row,
    /// It may go on beyond the run, which spares the last rows a slower way of reading.
    bytes: &'a [u8],
    next_bit: usize,
    left: usize,
}

impl<'a, Row: Pod> Rows<'a, Row> {
    /// Takes a run of `count` rows off `reader`. It fails only if there are too few bytes.
    #[inline]
    pub fn read(reader: &mut Reader<'a>, count: usize) -> Result<Self, Rejected> {
        let (pairs, mut widths) = (reader.bytes(size_of::<Row>().div_ceil(2))?, Row::zeroed());
        for (column, bits) in bytes_of_mut(&mut widths).iter_mut().enumerate() {
            *bits = (pairs[column / 2] >> (column % 2 * 4) & 0xf).min(8);
        }
        let bytes = reader.rest();
        reader.bytes(packed_bytes(bytes_of(&widths), count))?;
        Ok(Rows { widths, bytes, next_bit: 0, left: count })
    }

    #[inline(always)]
    fn peek_word(&self) -> u64 {
        let rest = &self.bytes[self.next_bit / 8..];
        // A short row lies within one word, wherever in a byte it begins.
        if let Some(word) = rest.first_chunk().filter(|_| size_of::<Row>() < WORD_BYTES) {
            return u64::from_le_bytes(*word) >> (self.next_bit % 8);
        }
        let window = rest.first_chunk().copied().unwrap_or_else(|| padded(rest));
        (u128::from_le_bytes(window) >> (self.next_bit % 8)) as u64
    }
}

#[cold]
fn padded(bytes: &[u8]) -> [u8; WINDOW_BYTES] {
    let mut window = [0; WINDOW_BYTES];
    window[..bytes.len()].copy_from_slice(bytes);
    window
}

impl<Row: Pod> Iterator for Rows<'_, Row> {
    type Item = Row;

    #[inline(always)]
    fn next(&mut self) -> Option<Row> {
        self.left = self.left.checked_sub(1)?;
        let mut row = Row::zeroed();
        for start in (0..size_of::<Row>()).step_by(WORD_BYTES) {
            let (mut packed, mut word) = (self.peek_word(), 0);
            for column in start..size_of::<Row>().min(start + WORD_BYTES) {
                let bits = bytes_of(&self.widths)[column];
                word |= (packed & ((1 << bits) - 1)) << (8 * (column - start));
                packed >>= bits;
                self.next_bit += usize::from(bits);
            }
            store(&mut row, start, word);
        }
        Some(row)
    }
}

/// Appends a state, with each word as its difference from the word before. That shrinks zeros and
/// arrays of similar values, and makes other bytes 3% longer at worst.
pub(crate) fn pack_state<State: Pod>(state: &State, out: &mut Vec<u8>) {
    let (words, mut previous) = (size_of::<State>().div_ceil(WORD_BYTES), 0);
    for first in (0..words).step_by(WORDS_PER_RUN) {
        let run = &mut [0; WORDS_PER_RUN][..WORDS_PER_RUN.min(words - first)];
        for (row, at) in run.iter_mut().zip(first..) {
            let word = load(state, at * WORD_BYTES);
            *row = difference(&word, &std::mem::replace(&mut previous, word));
        }
        pack::<u64>(run, out);
    }
}

/// Reads what [`pack_state`] wrote.
pub(super) fn unpack_state<State: Pod>(packed: &[u8]) -> Result<State, Rejected> {
    let (mut state, mut word) = (State::zeroed(), 0);
    for_each_run::<State>(packed, |first, run| {
        for (row, at) in run.zip(first..) {
            word = sum(&word, &row);
            store(&mut state, at * WORD_BYTES, word);
        }
    })?;
    Ok(state)
}

#[inline]
fn for_each_run<State>(
    packed: &[u8],
    mut visit: impl FnMut(usize, Rows<u64>),
) -> Result<(), Rejected> {
    let (mut reader, words) = (Reader::new(packed), size_of::<State>().div_ceil(WORD_BYTES));
    for first in (0..words).step_by(WORDS_PER_RUN) {
        visit(first, Rows::read(&mut reader, WORDS_PER_RUN.min(words - first))?);
    }
    if reader.is_empty() { Ok(()) } else { Err(Rejected::Malformed) }
}

#[cfg(test)]
mod tests {
    use surefoot_game::fixed::Rng;

    use super::*;

    /// Random bytes, with each column cut to a width of its own.
    fn rows<const N: usize>(rng: &mut Rng, count: usize) -> Vec<[u8; N]> {
        let masks = [(); N].map(|()| (0xff_u16 >> rng.between(0, 8)) as u8);
        (0..count).map(|_| masks.map(|mask| rng.any::<u8>() & mask)).collect()
    }

    fn check_runs<const N: usize>() {
        let mut rng = Rng::new(N as u64);
        for count in (0..40).cycle().take(2_000) {
            let (rows, mut packed) = (rows::<N>(&mut rng, count), Vec::new());
            pack(&rows, &mut packed);
            let mut reader = Reader::new(&packed);
            assert!(Rows::<[u8; N]>::read(&mut reader, count).unwrap().eq(rows));
            assert!(reader.is_empty());
            let cut = &mut Reader::new(&packed[..packed.len() - 1]);
            assert!(Rows::<[u8; N]>::read(cut, count).is_err());
        }
    }

    #[test]
    fn runs_come_back_at_every_width_and_length() {
        check_runs::<1>();
        check_runs::<6>();
        check_runs::<8>();
        check_runs::<100>();
    }

    #[test]
    fn every_difference_of_two_bytes_is_small_if_they_are_close_and_can_be_undone() {
        for (old, new) in (0..=u16::MAX).map(|both| (both as u8, (both >> 8) as u8)) {
            let change = new.wrapping_sub(old) as i8;
            let zigzag = (change << 1 ^ change >> 7) as u8;
            assert_eq!(difference(&[new; 9], &[old; 9]), [zigzag; 9]);
            assert_eq!(sum(&[old; 9], &[zigzag; 9]), [new; 9]);
        }
    }

    #[test]
    fn a_state_comes_back_and_a_cut_one_is_refused() {
        let (state, mut packed) = (Rng::new(1).any::<[u8; 1_203]>(), Vec::new());
        pack_state(&state, &mut packed);
        assert_eq!(unpack_state(&packed), Ok(state));
        assert!(unpack_state::<[u8; 1_203]>(&packed[..packed.len() - 1]).is_err());
    }
}
