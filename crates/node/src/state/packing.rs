//! Bit packing for the log: rows of bytes, in which each column takes only as many bits as its
//! largest value needs.
//!
//! Rows are first turned into differences from an earlier row, so most values are small. All rows
//! of one run are equally long, so they are read and written without a branch.
//!
//! ```text
//! run  widths (four bits for each column)  rows (lowest bit first, padded to a whole byte)
//! ```

use std::marker::PhantomData;

use surefoot_game::MAX_INPUT_BYTES;
use surefoot_game::bytemuck::{Pod, bytes_of, bytes_of_mut, pod_read_unaligned};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

/// So many columns are moved at once.
const WORD_BYTES: usize = 8;
const MOST_ROW_WORDS: usize = MAX_INPUT_BYTES.div_ceil(WORD_BYTES);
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

/// The bits that each column of a word takes.
#[derive(Clone, Copy, Default)]
struct Layout {
    /// In each byte, its column's width.
    widths: u64,
    /// In each byte, as many of the lowest bits.
    mask: u64,
    bits: usize,
}

/// Moves the bits of a word's columns together and apart.
trait Shifter: Copy {
    fn gather(self, word: u64, layout: Layout) -> u64;
    fn spread(self, packed: u64, layout: Layout) -> u64;
}

#[derive(Clone, Copy)]
struct Portable;

impl Shifter for Portable {
    #[inline(always)]
    fn gather(self, word: u64, layout: Layout) -> u64 {
        let columns = word.to_be_bytes().into_iter().zip(layout.widths.to_be_bytes());
        columns.fold(0, |packed, (value, width)| packed << width | u64::from(value))
    }

    #[inline(always)]
    fn spread(self, mut packed: u64, layout: Layout) -> u64 {
        let mut word = 0;
        for (column, width) in layout.widths.to_le_bytes().into_iter().enumerate() {
            word |= (packed & 0xff) << (8 * column);
            packed >>= width;
        }
        word & layout.mask
    }
}

/// Asking for VAES too leaves out the older processors of AMD, on which these instructions are slow.
#[cfg(target_arch = "x86_64")]
mod bmi2 {
    use std::arch::x86_64::{_pdep_u64, _pext_u64};

    use archmage::{X64V3CryptoToken, arcane};

    use super::{Layout, Shifter};

    impl Shifter for X64V3CryptoToken {
        #[inline(always)]
        fn gather(self, word: u64, layout: Layout) -> u64 {
            extract(self, word, layout.mask)
        }

        #[inline(always)]
        fn spread(self, packed: u64, layout: Layout) -> u64 {
            deposit(self, packed, layout.mask)
        }
    }

    #[arcane]
    fn extract(_: X64V3CryptoToken, word: u64, mask: u64) -> u64 {
        _pext_u64(word, mask)
    }

    #[arcane]
    fn deposit(_: X64V3CryptoToken, packed: u64, mask: u64) -> u64 {
        _pdep_u64(packed, mask)
    }

    /// Compiles `work` for such a processor, so that those two are inlined into it.
    #[arcane]
    pub fn run<T>(_: X64V3CryptoToken, work: impl FnOnce() -> T) -> T {
        work()
    }
}

impl Layout {
    #[inline(always)]
    fn new(widths: u64) -> Layout {
        // Each byte's mask is built from its width's bits. Those that are moved never leave the byte.
        let mut mask = (widths >> 3 & LOW_BITS) * 0xff;
        let mut low = 0;
        for bit in 0..3 {
            let has = (widths >> bit & LOW_BITS) * 0xff;
            low |= (low << (1 << bit) | (LOW_BITS * ((1 << (1 << bit)) - 1))) & has;
        }
        mask |= low;
        Layout { widths, mask, bits: (widths.wrapping_mul(LOW_BITS) >> 56) as usize }
    }

    /// Those of a row's words.
    #[inline(always)]
    fn all<Row: Pod>(widths: &Row) -> [Layout; MOST_ROW_WORDS] {
        let mut all = [Layout::default(); _];
        for start in (0..size_of::<Row>()).step_by(WORD_BYTES) {
            all[start / WORD_BYTES] = Layout::new(load(widths, start));
        }
        all
    }
}

/// Appends `rows` as one run. The reader must be told how many they are.
#[inline]
pub(super) fn pack<Row: Pod>(rows: &[Row], out: &mut Vec<u8>) {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = archmage::SimdToken::summon() {
        return bmi2::run(
            cpu,
            #[inline(always)]
            || pack_by(cpu, rows, out),
        );
    }
    pack_by(Portable, rows, out);
}

#[inline(always)]
fn pack_by<Row: Pod>(shifter: impl Shifter, rows: &[Row], out: &mut Vec<u8>) {
    let mut widths = rows.iter().fold(Row::zeroed(), |all, row| combine(&all, row, |a, b| a | b));
    bytes_of_mut(&mut widths).iter_mut().for_each(|bits| *bits = 8 - bits.leading_zeros() as u8);
    let (layouts, widths) = (Layout::all(&widths), bytes_of(&widths));
    widths.chunks(2).for_each(|pair| out.put_u8(pair[0] | pair.get(1).map_or(0, |it| it << 4)));

    let (mut at, end) = (out.len(), out.len() + packed_bytes(widths, rows.len()));
    out.resize(end + WINDOW_BYTES, 0);
    let (bytes, mut unfinished, mut unfinished_bits) = (&mut out[..], 0, 0);
    for row in rows {
        for start in (0..size_of::<Row>()).step_by(WORD_BYTES) {
            let layout = layouts[start / WORD_BYTES];
            let (word, bits) =
                (shifter.gather(load(row, start), layout), layout.bits + unfinished_bits);
            if is_short::<Row>() {
                let window = unfinished | word << unfinished_bits;
                bytes[at..][..WORD_BYTES].copy_from_slice(&window.to_le_bytes());
                unfinished = window >> (bits & !7);
            } else {
                let window = u128::from(unfinished) | u128::from(word) << (unfinished_bits % 8);
                bytes[at..][..WINDOW_BYTES].copy_from_slice(&window.to_le_bytes());
                unfinished = (window >> (bits & !7)) as u64;
            }
            (at, unfinished_bits) = (at + bits / 8, bits % 8);
        }
    }
    out.truncate(end);
}

/// Whether a row lies within one word, wherever in a byte it begins.
const fn is_short<Row>() -> bool {
    size_of::<Row>() < WORD_BYTES
}

#[inline]
fn packed_bytes(widths: &[u8], rows: usize) -> usize {
    (usize::from(widths.iter().map(|bits| u16::from(*bits)).sum::<u16>()) * rows).div_ceil(8)
}

/// The sum of the two widths that a byte holds.
static PAIR_BITS: [u8; 256] = {
    let (mut sums, mut pair) = ([0; 256], 0);
    while pair < sums.len() {
        let (low, high) = (pair as u8 & 0xf, pair as u8 >> 4);
        sums[pair] = (if low < 8 { low } else { 8 }) + (if high < 8 { high } else { 8 });
        pair += 1;
    }
    sums
};

/// The rows of one run.
pub(super) struct Rows<'a, Row> {
    /// The columns' widths, two to a byte.
    pairs: &'a [u8],
    row: PhantomData<Row>,
    /// It may go on beyond the run, which spares the last rows a slower way of reading.
    bytes: &'a [u8],
}

impl<'a, Row: Pod> Rows<'a, Row> {
    /// Takes a run of `count` rows off `reader`. It fails only if there are too few bytes.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>, count: usize) -> Result<Self, Rejected> {
        let pairs = reader.bytes(size_of::<Row>().div_ceil(2))?;
        let run = Rows { pairs, bytes: reader.rest(), row: PhantomData };
        let row_bits: usize = pairs.iter().map(|it| usize::from(PAIR_BITS[usize::from(*it)])).sum();
        reader.bytes((row_bits * count).div_ceil(8))?;
        Ok(run)
    }

    #[inline(always)]
    fn widths(&self) -> Row {
        let mut widths = Row::zeroed();
        let (whole, odd) = bytes_of_mut(&mut widths).as_chunks_mut();
        let pairs = &self.pairs[..size_of::<Row>().div_ceil(2)];
        for (widths, pair) in whole.iter_mut().zip(pairs) {
            *widths = [(pair & 0xf).min(8), (pair >> 4).min(8)];
        }
        odd.fill((pairs[pairs.len() - 1] & 0xf).min(8));
        widths
    }

    /// Fills `out`, which is as long as the run, with what `convert` makes of each row.
    #[inline]
    pub fn unpack<T>(&self, out: &mut [T], convert: impl FnMut(Row) -> T) {
        #[cfg(target_arch = "x86_64")]
        if let Some(cpu) = archmage::SimdToken::summon() {
            return bmi2::run(
                cpu,
                #[inline(always)]
                || self.unpack_by(cpu, out, convert),
            );
        }
        self.unpack_by(Portable, out, convert);
    }

    #[inline(always)]
    fn unpack_by<T>(
        &self,
        shifter: impl Shifter,
        out: &mut [T],
        mut convert: impl FnMut(Row) -> T,
    ) {
        let (layouts, bytes, mut next_bit) = (Layout::all(&self.widths()), self.bytes, 0);
        for place in out {
            let mut row = Row::zeroed();
            for start in (0..size_of::<Row>()).step_by(WORD_BYTES) {
                let layout = layouts[start / WORD_BYTES];
                store(&mut row, start, shifter.spread(word_at::<Row>(bytes, next_bit), layout));
                next_bit += layout.bits;
            }
            *place = convert(row);
        }
    }
}

impl Rows<'_, [u8; 2]> {
    /// [`Rows::unpack`], with each row as a number. Two columns need no [`Layout`], which would take
    /// longer to make than a short run does to read.
    #[inline(always)]
    pub fn unpack_pairs<T>(&self, out: &mut [T], mut convert: impl FnMut(u16) -> T) {
        let [low, high] = self.widths().map(usize::from);
        let (low_mask, high_mask) = ((1 << low) - 1, ((1 << high) - 1) << low);
        for (nth, place) in out.iter_mut().enumerate() {
            let row = word_at::<[u8; 2]>(self.bytes, nth * (low + high));
            *place = convert(((row & low_mask) + (row & high_mask) * (256 >> low)) as u16);
        }
    }
}

#[inline(always)]
fn word_at<Row>(bytes: &[u8], bit: usize) -> u64 {
    if is_short::<Row>()
        && let Some(word) = bytes.get(bit / 8..bit / 8 + WORD_BYTES)
    {
        return u64::from_le(pod_read_unaligned(word)) >> (bit % 8);
    }
    let rest = &bytes[bit / 8..];
    let window = rest.first_chunk().copied().unwrap_or_else(|| padded(rest));
    (u128::from_le_bytes(window) >> (bit % 8)) as u64
}

#[cold]
fn padded(bytes: &[u8]) -> [u8; WINDOW_BYTES] {
    let mut window = [0; WINDOW_BYTES];
    window[..bytes.len()].copy_from_slice(bytes);
    window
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
    let (mut state, mut previous) = (State::zeroed(), 0);
    let (mut reader, words) = (Reader::new(packed), size_of::<State>().div_ceil(WORD_BYTES));
    for first in (0..words).step_by(WORDS_PER_RUN) {
        let run = &mut [0; WORDS_PER_RUN][..WORDS_PER_RUN.min(words - first)];
        Rows::<u64>::read(&mut reader, run.len())?.unpack(run, |row| row);
        for (row, at) in run.iter().zip(first..) {
            previous = sum(&previous, row);
            store(&mut state, at * WORD_BYTES, previous);
        }
    }
    if reader.is_empty() { Ok(state) } else { Err(Rejected::Malformed) }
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
            let run = Rows::<[u8; N]>::read(&mut reader, count).unwrap();
            let [mut read, mut read_portably] = [(); 2].map(|()| vec![[0; N]; count]);
            run.unpack(&mut read, |row| row);
            run.unpack_by(Portable, &mut read_portably, |row| row);
            let mut packed_portably = Vec::new();
            pack_by(Portable, &rows, &mut packed_portably);
            assert_eq!((&read, &read_portably, &packed_portably), (&rows, &rows, &packed));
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
