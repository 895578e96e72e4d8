//! Small inputs as their differences from the input before.
//!
//! Of each byte, only the lowest bits are sent. The owner expands them near that byte of the input
//! which it stepped last, so it never reads a repeat, and keeps no other input. All rows are equally long.

use surefoot_game::{Game, MAX_SMALL_INPUT_BYTES};

use crate::codec::Rejected;

const WIDTH_BITS: usize = 4;

/// How many bits of each byte of an input are sent: four bits for each, the first byte's lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Widths(u32);

impl Widths {
    /// What [`Game::INPUT_BITS`] says, if the game's input is small.
    pub const fn of<G: Game>() -> Option<Widths> {
        let (mut widths, mut nth) = (0, 0);
        if size_of::<G::Input>() > MAX_SMALL_INPUT_BYTES {
            return None;
        }
        while nth < size_of::<G::Input>() {
            let is_given = nth < G::INPUT_BITS.len() && G::INPUT_BITS[nth] < 8;
            widths |= (if is_given { G::INPUT_BITS[nth] as u32 } else { 8 }) << (WIDTH_BITS * nth);
            nth += 1;
        }
        Some(Widths(widths))
    }

    /// Fails unless the input is small, no width is over 8, and those beyond the input are 0.
    pub fn new(widths: u32, input_len: usize) -> Result<Widths, Rejected> {
        let most = |nth| if nth < input_len { 8 } else { 0 };
        let fits = (0..MAX_SMALL_INPUT_BYTES).all(|nth| Widths(widths).of_byte(nth) <= most(nth));
        (fits && input_len <= MAX_SMALL_INPUT_BYTES)
            .then_some(Widths(widths))
            .ok_or(Rejected::Malformed)
    }

    pub(crate) fn bits(self) -> u32 {
        self.0
    }

    #[inline(always)]
    fn of_byte(self, nth: usize) -> u32 {
        self.0 >> (WIDTH_BITS * nth) & 0xf
    }

    /// A row is padded to whole bytes, and is never empty.
    #[inline(always)]
    pub(crate) fn row_bytes(self) -> usize {
        let pairs = (self.0 & 0x0f0f_0f0f) + (self.0 >> WIDTH_BITS & 0x0f0f_0f0f);
        (pairs.wrapping_mul(0x0101_0101) >> 24).div_ceil(8).max(1) as usize
    }

    /// In each byte, as many of the lowest bits as are sent.
    #[inline(always)]
    fn mask(self) -> u64 {
        (0..MAX_SMALL_INPUT_BYTES)
            .fold(0, |all, nth| all | ((1 << self.of_byte(nth)) - 1) << (8 * nth))
    }

    /// The row for `input`, unless a byte of it is too far from that of `previous`.
    #[inline(always)]
    pub(crate) fn row(self, previous: u64, input: u64) -> Option<u64> {
        let low = input & self.mask();
        let gather = |row: u64, nth| row << self.of_byte(nth) | low >> (8 * nth) & 0xff;
        (self.nearest(previous, low) == input)
            .then(|| (0..MAX_SMALL_INPUT_BYTES).rev().fold(0, gather))
    }

    /// The input that `row` stands for. Bits beyond the row do not count.
    #[inline(always)]
    pub(crate) fn expand(self, previous: u64, mut row: u64) -> u64 {
        let mut low = 0;
        for nth in 0..MAX_SMALL_INPUT_BYTES {
            low |= (row & ((1 << self.of_byte(nth)) - 1)) << (8 * nth);
            row >>= self.of_byte(nth);
        }
        self.nearest(previous, low)
    }

    /// Byte by byte, the value nearest to `previous` that ends in the bits of `low`; of two, the lower.
    #[inline(always)]
    fn nearest(self, previous: u64, low: u64) -> u64 {
        let mask = self.mask();
        let lowest = subtract(previous, mask & !(mask >> 1 & !HIGH_BITS));
        add(lowest, subtract(low, lowest) & mask)
    }
}

/// Leaving each byte's highest bit out of a sum keeps its carry within the byte.
const HIGH_BITS: u64 = u64::from_le_bytes([0x80; 8]);

#[inline(always)]
fn add(a: u64, b: u64) -> u64 {
    ((a & !HIGH_BITS) + (b & !HIGH_BITS)) ^ ((a ^ b) & HIGH_BITS)
}

#[inline(always)]
fn subtract(a: u64, b: u64) -> u64 {
    ((a | HIGH_BITS) - (b & !HIGH_BITS)) ^ ((a ^ !b) & HIGH_BITS)
}

/// The first eight bytes, with zeros for any that are missing.
#[inline(always)]
pub(crate) fn word(bytes: &[u8]) -> u64 {
    let (mut word, len) = ([0; 8], bytes.len().min(8));
    word[..len].copy_from_slice(&bytes[..len]);
    u64::from_le_bytes(word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_has_a_row_just_if_it_is_near_and_then_comes_back() {
        for (width, both) in (0..=8).flat_map(|width| (0..=u16::MAX).map(move |it| (width, it))) {
            let [old, new] = both.to_le_bytes();
            let widths = Widths::new(0x1111_1111 * width, 8).unwrap();
            let [previous, input] = [old, new].map(|byte| word(&[byte; 8]));
            let (change, half) = (i32::from(new.wrapping_sub(old).cast_signed()), 1 << width >> 1);
            let row = widths.row(previous, input);
            assert_eq!(row.is_some(), change == 0 || (-half..half).contains(&change));
            assert!(row.is_none_or(|row| widths.expand(previous, row) == input));
        }
    }
}
