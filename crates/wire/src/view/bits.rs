//! Reading and writing a view's bits. Each byte fills from its lowest bit, and so does each field.

use crate::Rejected;
use crate::codec::{unzigzag, zigzag};

/// The most bits that move at once.
const WORD: u32 = 56;

/// Writes into a buffer that is large enough.
pub(super) struct BitWriter<'a> {
    bytes: &'a mut [u8],
    mark: Mark,
}

/// How far a [`BitWriter`] has come.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    bits: usize,
    /// The bits of the last byte, if it is not full.
    tail: u64,
}

impl<'a> BitWriter<'a> {
    /// `bytes` needs eight more than will be written.
    pub fn new(bytes: &'a mut [u8]) -> Self {
        BitWriter { bytes, mark: Mark::default() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.mark.bits
    }

    #[inline]
    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// Forgets all that was written since.
    pub fn go_back(&mut self, mark: Mark) {
        self.mark = mark;
        self.put(0, 0);
    }

    /// `value` must fit `count` bits, which are at most [`WORD`].
    #[inline(always)]
    pub fn put(&mut self, value: u64, count: u32) {
        let Mark { bits, tail } = self.mark;
        let (at, used) = (bits / 8, bits as u32 % 8);
        let word = tail | value << used;
        self.bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        self.mark = Mark { bits: bits + count as usize, tail: word >> ((used + count) & !7) };
    }

    /// The low `count` bits of `value`, up to 64.
    pub fn put_wide(&mut self, value: u64, count: u32) {
        let low = count.min(32);
        self.put(low_bits(value, low), low);
        self.put(low_bits(value >> low, count - low), count - low);
    }

    /// An exponential code: `order` bits and one more for a value that fits them, and two more for
    /// each further bit.
    #[inline(always)]
    pub fn put_signed(&mut self, value: i64, order: u32) {
        let zigzag = zigzag(value);
        if zigzag < 1 << (WORD / 2) {
            let (bits, count) = short_code(zigzag, order);
            self.put(bits, count);
        } else {
            self.put_long(zigzag, order);
        }
    }

    #[cold]
    fn put_long(&mut self, zigzag: u64, order: u32) {
        self.put_wide(0, zigzag.ilog2() + 1 - order);
        self.put(1, 1);
        self.put_wide(zigzag, zigzag.ilog2());
    }

    /// What has been written, less any zeros at its end, which a reader supplies.
    pub fn finish(self) -> &'a [u8] {
        crate::codec::without_trailing_zeros(&self.bytes[..self.mark.bits.div_ceil(8)])
    }
}

/// Beyond its bytes it reads zeros, so nothing that it does can fail but a number without an end.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        BitReader { bytes, at: 0 }
    }

    /// Whether only the zeros beyond its bytes are left.
    #[inline]
    pub fn has_ended(&self) -> bool {
        self.at / 8 >= self.bytes.len()
    }

    /// At least the next [`WORD`] bits.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => rest.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        word >> (self.at % 8)
    }

    #[inline(always)]
    pub fn pass(&mut self, count: u32) {
        self.at += count as usize;
    }

    #[inline(always)]
    pub fn take(&mut self, count: u32) -> u64 {
        let value = low_bits(self.peek(), count);
        self.at += count as usize;
        value
    }

    #[inline(always)]
    pub fn flag(&mut self) -> bool {
        self.take(1) == 1
    }

    /// Takes the next bit only if it is 0, and says whether it was.
    #[inline(always)]
    pub fn pass_zero(&mut self) -> bool {
        if self.peek() & 1 == 1 {
            return false;
        }
        self.at += 1;
        true
    }

    pub fn wide(&mut self, count: u32) -> u64 {
        let low = count.min(32);
        self.take(low) | self.take(count - low) << low
    }

    #[inline(always)]
    pub fn signed(&mut self, order: u32) -> Result<i64, Rejected> {
        let word = self.peek();
        let zeros = word.trailing_zeros();
        if 2 * zeros + order >= WORD {
            return self.long(order).map(unzigzag);
        }
        let (value, count) = read_short_code(word, zeros, order);
        self.pass(count);
        Ok(value.cast_signed())
    }

    #[cold]
    fn long(&mut self, order: u32) -> Result<u64, Rejected> {
        let zeros = (0..=u64::BITS - order).find(|_| self.flag()).ok_or(Rejected::Malformed)?;
        let kept = order + zeros.saturating_sub(1);
        Ok(self.wide(kept) | u64::from(zeros > 0) << kept)
    }
}

/// The bits of [`BitWriter::put_signed`], and their count, if those fit a word.
#[inline(always)]
pub(super) const fn short_code(zigzag: u64, order: u32) -> (u64, u32) {
    let zeros = (u64::BITS - zigzag.leading_zeros()).saturating_sub(order);
    let kept = order + zeros.saturating_sub(1);
    ((low_bits(zigzag, kept) << 1 | 1) << zeros, zeros + 1 + kept)
}

/// The value of the code that `word` begins with, after so many `zeros`, and its count of bits.
#[inline(always)]
pub(super) fn read_short_code(word: u64, zeros: u32, order: u32) -> (u64, u32) {
    let kept = order + zeros.saturating_sub(1);
    let zigzag = low_bits(word >> (zeros + 1), kept) | u64::from(zeros > 0) << kept;
    (unzigzag(zigzag).cast_unsigned(), zeros + 1 + kept)
}

#[inline(always)]
const fn low_bits(value: u64, count: u32) -> u64 {
    value & ((1 << count) - 1)
}

#[test]
fn every_number_reads_back_at_every_order_and_place() {
    let edges = (0..64).flat_map(|bit| [-1, 0, 1].map(|by| (1_i64 << bit).wrapping_add(by)));
    for (value, nth) in edges.flat_map(|it| [it, it.wrapping_neg()]).zip(0..) {
        for order in 0..16 {
            let mut bytes = [0xff; 32];
            let mut writer = BitWriter::new(&mut bytes);
            writer.put(0, nth % 8);
            writer.put_signed(value, order);
            let mut reader = BitReader::new(writer.finish());
            assert_eq!((reader.take(nth % 8), reader.signed(order)), (0, Ok(value)));
        }
    }
    assert_eq!(BitReader::new(&[]).signed(3), Err(Rejected::Malformed));
}
