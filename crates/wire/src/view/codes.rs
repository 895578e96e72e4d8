//! The codes that one view uses for each field. The engine does not know what an appearance's bytes
//! mean, so each view's are fitted to the errors of the view before.

use super::bits::{BitReader, BitWriter, read_short_code, short_code};
use crate::Rejected;
use crate::codec::zigzag;

/// For a byte of the appearance, besides the orders below them: its difference takes eight bits, or none.
const RAW: u8 = 6;
const STILL: u8 = 7;

/// By code and difference: the bits, how many those are, and the length of the difference's zigzag.
static BYTE_CODES: [[(u16, u8, u8); 256]; 8] = {
    let (mut table, mut nth) = ([[(0, 0, 0); 256]; 8], 0);
    while nth < 8 * 256 {
        let (code, difference) = ((nth / 256) as u8, nth as i8);
        let (bits, count) = match code {
            RAW => (difference as u8 as u64, 8),
            STILL => (0, 0),
            order => short_code(zigzag(difference as i64), order as u32),
        };
        table[nth / 256][nth % 256] = (bits as u16, count as u8, length(difference as i64) as u8);
        nth += 1;
    }
    table
};

/// The order of each field's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Codes {
    pub(super) tick: u32,
    /// Along the ground, and upwards.
    position: [u32; 2],
    bytes: [u8; 8],
    /// Whether a [`Path`](super::Path) follows each sighting.
    pub has_paths: bool,
}

/// The summed lengths of the errors of one view's sightings.
#[derive(Default)]
pub(super) struct Lengths {
    pub sightings: u32,
    pub tick: u32,
    pub position: [u32; 2],
    pub bytes: [u32; 8],
}

#[inline(always)]
pub(super) const fn length(value: i64) -> u32 {
    u64::BITS - zigzag(value).leading_zeros()
}

impl Default for Codes {
    fn default() -> Codes {
        Codes { tick: 0, position: [9; 2], bytes: [2; 8], has_paths: false }
    }
}

impl Codes {
    pub(super) const BITS: u32 = 35;

    /// The best order is a little under the mean length. `None` if there was nothing to learn from.
    pub(super) fn fitted_to(self, lengths: &Lengths) -> Option<Codes> {
        let order = |sum: u32, count: u32| (4 * sum).saturating_sub(count) / (4 * count);
        let count = Some(lengths.sightings).filter(|it| *it > 0)?;
        let of_byte = |sum| if sum == 0 { STILL } else { order(sum, count).min(RAW.into()) as u8 };
        Some(Codes {
            tick: order(lengths.tick, count).min(3),
            position: [order(lengths.position[0], 2 * count), order(lengths.position[1], count)]
                .map(|it| it.min(15)),
            bytes: lengths.bytes.map(of_byte),
            ..self
        })
    }

    pub(super) fn write(&self, out: &mut BitWriter) {
        out.put((self.tick | self.position[0] << 2 | self.position[1] << 6).into(), 10);
        self.bytes.iter().for_each(|code| out.put((*code).into(), 3));
        out.put(self.has_paths.into(), 1);
    }

    pub(super) fn read(bits: &mut BitReader) -> Codes {
        let (tick, position) = (bits.take(2) as u32, [(); 2].map(|()| bits.take(4) as u32));
        let bytes = [(); 8].map(|()| bits.take(3) as u8);
        Codes { tick, position, bytes, has_paths: bits.flag() }
    }

    /// How far a position is from its guess.
    #[inline(always)]
    pub(super) fn put_errors(&self, out: &mut BitWriter, errors: [i64; 3]) {
        (0..3).for_each(|axis| out.put_signed(errors[axis], self.position[axis % 2]));
    }

    #[inline(always)]
    pub(super) fn add_errors(
        &self,
        bits: &mut BitReader,
        to: &mut [i64; 3],
    ) -> Result<(), Rejected> {
        for (axis, along) in to.iter_mut().enumerate() {
            *along = along.wrapping_add(bits.signed(self.position[axis % 2])?);
        }
        Ok(())
    }

    /// All ones in each byte for whose differences it has no code.
    pub(super) fn still_bytes(&self) -> u64 {
        u64::from_le_bytes(self.bytes.map(|code| if code == STILL { 0xff } else { 0 }))
    }

    #[inline(always)]
    pub(super) fn put_differences(&self, out: &mut BitWriter, all: [u8; 8], sums: &mut [u32; 8]) {
        // Three of the longest codes fit one write.
        for group in [0..3, 3..6, 6..8] {
            let (mut word, mut used) = (0, 0);
            for at in group {
                let codes = &BYTE_CODES[usize::from(self.bytes[at] % 8)];
                let (bits, count, length) = codes[usize::from(all[at])];
                (word, used) = (word | u64::from(bits) << used, used + u32::from(count));
                sums[at] += u32::from(length);
            }
            out.put(word, used);
        }
    }

    #[inline(always)]
    pub(super) fn read_differences(&self, bits: &mut BitReader) -> Result<[u8; 8], Rejected> {
        let (mut all, mut longest) = (0, 0);
        // As they were written, three at a time.
        for group in [0..3, 3..6, 6..8] {
            let (word, mut used) = (bits.peek(), 0);
            for at in group {
                let (rest, order) = (word >> used, u32::from(self.bytes[at]));
                let (difference, count) = match self.bytes[at] {
                    RAW => (rest, 8),
                    STILL => (0, 0),
                    _ => {
                        let zeros = (rest | 1 << 9).trailing_zeros();
                        longest = longest.max(zeros + order);
                        read_short_code(rest, zeros, order)
                    }
                };
                (all, used) = (all | (difference & 0xff) << (8 * at), used + count);
            }
            bits.pass(used);
        }
        (longest <= 8).then_some(all.to_le_bytes()).ok_or(Rejected::Malformed)
    }
}
