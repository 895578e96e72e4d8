//! A 32-bit digest of a state, by which a client or a replica can tell that it has every byte right.
//!
//! It is a sum over the state's blocks, so a step costs only the blocks that it changes. Each word is
//! hashed by multiplying its two halves, as in XXH3, which a processor does four at a time. It guards
//! against drift, not against forgery: the packet's encrypt does that.

use surefoot_game::fixed::mix;
use surefoot_game::{BLOCK_BYTES, Blocks, MAX_STATE_BYTES, ones};

const WORD_BYTES: usize = 8;
const WORDS: usize = BLOCK_BYTES / WORD_BYTES;

type Block = [u8; BLOCK_BYTES];

/// Each word is combined with its own key, so that the same bytes elsewhere hash otherwise.
static KEYS: [[u64; WORDS]; MAX_STATE_BYTES / BLOCK_BYTES] = {
    let (mut keys, mut nth) = ([[0; WORDS]; _], 0);
    while nth < MAX_STATE_BYTES / WORD_BYTES {
        keys[nth / WORDS][nth % WORDS] = mix((nth as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        nth += 1;
    }
    keys
};

/// The digest of one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateDigest(pub u32);

impl StateDigest {
    /// Reads all of `state`, which is no longer than [`MAX_STATE_BYTES`].
    #[inline]
    pub fn of(state: &[u8]) -> StateDigest {
        let (whole, rest) = state.as_chunks();
        let last = if rest.is_empty() { 0 } else { hash_of_rest(whole.len(), rest) };
        StateDigest(sum(whole).wrapping_add(last))
    }

    /// Turns the digest of `before` into that of `after`. They may differ only within `blocks`,
    /// and nothing else is read. Returns the blocks in which they do differ.
    #[inline(always)]
    pub fn update(&mut self, blocks: Blocks, before: &[u8], after: &[u8]) -> Blocks {
        let ((old, old_rest), (new, new_rest)) = (before.as_chunks(), after.as_chunks());
        let whole = blocks.0 & Blocks::holding(0..size_of_val(new)).0;
        let (gain, mut changed) = change(Blocks(whole), old, new);
        self.0 = self.0.wrapping_add(gain);
        if !new_rest.is_empty() && blocks.holds(size_of_val(new)) && old_rest != new_rest {
            changed.0 |= 1 << new.len();
            let [old, new] = [old_rest, new_rest].map(|rest| hash_of_rest(new.len(), rest));
            self.0 = self.0.wrapping_sub(old).wrapping_add(new);
        }
        changed
    }
}

#[inline]
fn sum(state: &[Block]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = archmage::SimdToken::summon() {
        return avx2::sum(cpu, state);
    }
    state.iter().enumerate().map(|(nth, block)| hash(nth, block)).fold(0, u32::wrapping_add)
}

/// What the sum gains from `before` to `after`, within `blocks`, and which of those differ.
#[inline(always)]
fn change(blocks: Blocks, before: &[Block], after: &[Block]) -> (u32, Blocks) {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = archmage::SimdToken::summon() {
        return avx512::change(cpu, blocks, before, after);
    } else if let Some(cpu) = archmage::SimdToken::summon() {
        return avx2::change(cpu, blocks, before, after);
    }
    let changed = ones(blocks.0.into()).filter(|&nth| before[nth] != after[nth]);
    let gain = |nth| hash(nth, &after[nth]).wrapping_sub(hash(nth, &before[nth]));
    changed.fold((0, Blocks(0)), |(sum, all), nth| {
        (gain(nth).wrapping_add(sum), all | Blocks(1 << nth))
    })
}

/// The last block is padded with zeros.
#[inline]
fn hash_of_rest(nth: usize, rest: &[u8]) -> u32 {
    let mut block = [0; BLOCK_BYTES];
    block[..rest.len()].copy_from_slice(rest);
    hash(nth, &block)
}

#[inline]
fn hash(nth: usize, block: &Block) -> u32 {
    let words = block.as_chunks().0.iter().zip(KEYS[nth]).map(|(word, key)| {
        let keyed = u64::from_le_bytes(*word) ^ key;
        let product = (keyed >> 32) * u64::from(keyed as u32);
        (product ^ product >> 32) as u32
    });
    words.fold(0, u32::wrapping_add)
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::{
        __m256i as Words, _mm256_add_epi64 as add, _mm256_mul_epu32 as multiply,
        _mm256_or_si256 as or, _mm256_setzero_si256 as zero, _mm256_srli_epi64 as shift_down,
        _mm256_sub_epi64 as subtract, _mm256_testz_si256 as are_disjoint, _mm256_xor_si256 as xor,
    };

    use archmage::{X64V3Token, arcane};
    use surefoot_game::bytemuck::cast;

    use super::{Block, Blocks, KEYS, WORDS, ones};

    #[arcane]
    pub fn sum(_: X64V3Token, state: &[Block]) -> u32 {
        let mut sums = zero();
        for (block, keys) in state.iter().zip(&KEYS) {
            sums = add(sums, hash(block, keys));
        }
        total(sums)
    }

    #[arcane]
    pub fn change(
        _: X64V3Token,
        blocks: Blocks,
        before: &[Block],
        after: &[Block],
    ) -> (u32, Blocks) {
        let (mut sums, mut changed, before) = (zero(), 0, &before[..after.len()]);
        for nth in ones(blocks.0.into()) {
            let [[a, b], [c, d]]: [[Words; 2]; 2] = cast([before[nth], after[nth]]);
            let flipped = or(xor(a, c), xor(b, d));
            if are_disjoint(flipped, flipped) == 0 {
                changed |= 1 << nth;
                let keys = &KEYS[nth];
                sums = add(sums, subtract(hash(&after[nth], keys), hash(&before[nth], keys)));
            }
        }
        (total(sums), Blocks(changed))
    }

    /// Only the low half of each lane counts.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn hash(block: &Block, keys: &[u64; WORDS]) -> Words {
        let ([a, b], [c, d]): ([Words; 2], [Words; 2]) = (cast(*block), cast(*keys));
        let hash = |keyed| {
            let product = multiply(keyed, shift_down::<32>(keyed));
            xor(product, shift_down::<32>(product))
        };
        add(hash(xor(a, c)), hash(xor(b, d)))
    }

    #[inline]
    fn total(sums: Words) -> u32 {
        cast::<_, [u64; 4]>(sums).into_iter().fold(0, u64::wrapping_add) as u32
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::{
        __m512i as Words, _mm512_add_epi64 as add, _mm512_cmpneq_epi64_mask as differences,
        _mm512_mul_epu32 as multiply, _mm512_reduce_add_epi64 as total,
        _mm512_setzero_si512 as zero, _mm512_srli_epi64 as shift_down,
        _mm512_sub_epi64 as subtract, _mm512_xor_si512 as xor,
    };

    use archmage::{X64V4xToken, arcane};
    use surefoot_game::bytemuck::cast;

    use super::{Block, Blocks, KEYS, ones};

    const MOST_HASHED_BLINDLY: u32 = 8;

    /// A block is one register. Hashing one that has not changed costs less than a wrong guess at that,
    /// unless there are many, as for a game with no footprint.
    #[arcane]
    pub fn change(
        _: X64V4xToken,
        blocks: Blocks,
        before: &[Block],
        after: &[Block],
    ) -> (u32, Blocks) {
        let (mut sums, mut changed, before) = (zero(), 0, &before[..after.len()]);
        let hash = |keyed| {
            let product = multiply(keyed, shift_down::<32>(keyed));
            xor(product, shift_down::<32>(product))
        };
        let mut hashed = blocks.0;
        if hashed.count_ones() > MOST_HASHED_BLINDLY && hashed.count_ones() as usize == after.len()
        {
            hashed = 0;
            for (old, new) in before.iter().zip(after).rev() {
                hashed = hashed << 1 | u32::from(differences(cast(*old), cast(*new)) != 0);
            }
        }
        for nth in ones(hashed.into()) {
            let (old, new, keys): (Words, Words, Words) =
                (cast(before[nth]), cast(after[nth]), cast(KEYS[nth % KEYS.len()]));
            changed |= u32::from(differences(old, new) != 0) << nth;
            sums = add(sums, subtract(hash(xor(new, keys)), hash(xor(old, keys))));
        }
        (total(sums) as u32, Blocks(changed))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use surefoot_game::fixed::Rng;

    use super::*;

    #[test]
    fn every_processor_gives_the_plain_sum() {
        let state: [u8; MAX_STATE_BYTES] = Rng::new(1).any();
        for state in (0..=state.len()).map(|len| &state[..len]) {
            let hashes = state.chunks(BLOCK_BYTES).zip(0..).map(|(it, nth)| hash_of_rest(nth, it));
            assert_eq!(StateDigest::of(state).0, hashes.fold(0, u32::wrapping_add));
        }
    }

    /// States are mostly zeros and small numbers, and drift is mostly a small change.
    #[test]
    fn a_flip_of_any_bit_changes_the_digest_in_a_way_of_its_own() {
        for byte in [0, 0xff] {
            let (unflipped, mut seen) =
                (StateDigest::of(&[byte; MAX_STATE_BYTES]), BTreeSet::new());
            for bit in 0..8 * MAX_STATE_BYTES {
                let mut state = [byte; MAX_STATE_BYTES];
                state[bit / 8] ^= 1 << (bit % 8);
                assert_ne!(StateDigest::of(&state), unflipped, "bit {bit}");
                seen.insert(StateDigest::of(&state).0);
            }
            // Among so many values of 32 bits, chance makes one pair equal once in 90 times.
            assert!(seen.len() >= 8 * MAX_STATE_BYTES - 1);
        }
    }
}
