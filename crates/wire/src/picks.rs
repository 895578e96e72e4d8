//! Packing the changed bytes of a word together, and putting them back.
//!
//! Which bytes change cannot be predicted, so there is no branch on them. A picked byte moves down
//! by the number of unpicked bytes below it: by 1, then 2, then 4, as that number's bits say.

/// A choice among the eight bytes of a little-endian word: bit `i` picks byte `i`.
#[derive(Clone, Copy)]
pub(crate) struct Picks(pub u8);

/// By choice: the picked bytes, then where the bytes are that move in each of the three rounds.
static MASKS: [[u64; 4]; 256] = masks();

impl Picks {
    /// The bytes of `word` that are not zero.
    #[inline]
    pub fn nonzero(word: u64) -> Picks {
        const LOW: u64 = 0x7f7f_7f7f_7f7f_7f7f;
        let high_bits = (((word & LOW) + LOW) | word) & !LOW;
        Picks((high_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8)
    }

    #[inline]
    pub fn count(self) -> usize {
        let ones = MASKS[usize::from(self.0)][0] & 0x0101_0101_0101_0101;
        (ones.wrapping_mul(0x0101_0101_0101_0101) >> 56) as usize
    }

    /// The picked bytes of `word`, from the lowest up, and then zeros.
    #[inline]
    pub fn pack(self, word: u64) -> u64 {
        let [picked, rounds @ ..] = MASKS[usize::from(self.0)];
        (0..3).fold(word & picked, |word, round| {
            (word & !rounds[round]) | (word & rounds[round]) >> (8 << round)
        })
    }

    /// `word`, with its picked bytes replaced by the lowest bytes of `packed`.
    #[inline]
    pub fn unpack(self, packed: u64, word: u64) -> u64 {
        let [picked, rounds @ ..] = MASKS[usize::from(self.0)];
        let spread = (0..3).rev().fold(packed, |word, round| {
            (word & !rounds[round]) | (word << (8 << round) & rounds[round])
        });
        (word & !picked) | (spread & picked)
    }
}

/// The eight bytes from `at`, with zeros past the end.
#[inline(always)]
pub(crate) fn word_at(bytes: &[u8], at: usize) -> u64 {
    match bytes.len().checked_sub(8) {
        Some(last) => {
            let from = at.min(last);
            let word = u64::from_le_bytes(std::array::from_fn(|i| bytes[from..from + 8][i]));
            word.unbounded_shr(8 * (at - from).min(8) as u32)
        }
        None => bytes.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

const fn masks() -> [[u64; 4]; 256] {
    let mut masks = [[0; 4]; 256];
    let mut entry = 0;
    while entry < 256 * 8 {
        let (picks, byte) = (entry / 8, entry % 8);
        if picks >> byte & 1 == 1 {
            let gap = (!picks & ((1usize << byte) - 1)).count_ones() as usize;
            masks[picks][0] |= 0xff << (8 * byte);
            let mut round = 0;
            while round < 3 {
                let place = byte - gap % (1 << round);
                masks[picks][1 + round] |= (gap as u64 >> round & 1) * (0xff << (8 * place));
                round += 1;
            }
        }
        entry += 1;
    }
    masks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_choice_packs_and_unpacks_as_a_loop_would() {
        let (new, old) = ([1, 2, 3, 4, 5, 6, 7, 0xff], [0xee; 8]);
        for picks in (0..=u8::MAX).map(Picks) {
            let is_picked = |i: &usize| picks.0 >> i & 1 == 1;
            let mut packed = Vec::from_iter((0..8).filter(is_picked).map(|i| new[i]));
            assert_eq!(picks.count(), packed.len());
            assert_eq!(picks.pack(word_at(&new, 0)), word_at(&packed, 0));
            packed.resize(8, 0x55);
            let merged = std::array::from_fn(|i| if is_picked(&i) { new[i] } else { old[i] });
            assert_eq!(picks.unpack(word_at(&packed, 0), word_at(&old, 0)).to_le_bytes(), merged);
        }
    }
}
