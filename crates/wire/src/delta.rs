//! Deltas: the new values of the bytes that may have changed.
//!
//! A delta overwrites, so one made since tick `n` is right for *any* state from `n` on. The
//! server therefore keeps a mask of changes instead of old states, and the client one state.

use surefoot_game::{BLOCK_BYTES, Blocks, MAX_STATE_BYTES, ones};
use wide::u8x16;

use crate::codec::{Reader, Rejected, Writer};
use crate::picks::{Picks, word_at};

const BLOCKS: usize = MAX_STATE_BYTES / BLOCK_BYTES;

/// A set of byte positions in a state.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct Changes {
    /// Which of `bytes` count. The others hold stale bits, so clearing touches only this word.
    blocks: u32,
    bytes: [u64; BLOCKS],
}

impl Changes {
    /// Empties the set.
    #[inline]
    pub fn clear(&mut self) {
        self.blocks = 0;
    }

    /// The blocks that hold any of them.
    #[inline]
    pub fn blocks(&self) -> Blocks {
        Blocks(self.blocks)
    }

    /// Adds the positions at which two states differ, within `blocks`. Nothing else is read.
    #[inline]
    pub fn note(&mut self, blocks: Blocks, before: &[u8], after: &[u8]) {
        for (block, window) in blocks.windows(after.len()) {
            let overlap = block * BLOCK_BYTES - window.start;
            let mask = differences(&before[window.clone()], &after[window]) >> overlap;
            if mask != 0 {
                self.bytes[block] = self.block(block) | mask;
                self.blocks |= 1 << block;
            }
        }
    }

    #[inline]
    fn block(&self, block: usize) -> u64 {
        if self.blocks & (1 << block) == 0 { 0 } else { self.bytes[block] }
    }

    /// Appends the bytes of `state` that are in this set or in `other`.
    #[inline]
    pub fn write_with(&self, other: &Changes, state: &[u8], out: &mut Vec<u8>) {
        let blocks = self.blocks | other.blocks;
        out.put_varint(blocks);
        for block in ones(blocks.into()) {
            let mask = self.block(block) | other.block(block);
            let groups = Picks::nonzero(mask);
            // The masks first, then the values. Each word is appended whole, and then cut short.
            let mut put = |picks: Picks, word| {
                out.put_u64(picks.pack(word));
                out.truncate(out.len() - 8 + picks.count());
            };
            put(Picks(1), groups.0.into());
            put(groups, mask);
            for group in ones(groups.0.into()) {
                let values = word_at(state, block * BLOCK_BYTES + group * 8);
                put(Picks((mask >> (8 * group)) as u8), values);
            }
        }
    }
}

/// Writes a delta's values over `state`. On failure the state is ruined.
#[inline]
pub fn apply(delta: &[u8], state: &mut [u8]) -> Result<(), Rejected> {
    let mut reader = Reader::new(delta);
    let blocks = reader.varint::<u32>()?;
    // Past the end it reads zeros, and the last line notices.
    let mut at = delta.len() - reader.rest().len();
    let mut take = |picks: Picks, word| {
        let packed = word_at(delta, at);
        at += picks.count();
        picks.unpack(packed, word)
    };
    for block in ones(blocks.into()) {
        let groups = Picks(take(Picks(1), 0) as u8);
        let mask = take(groups, 0);
        for group in ones(groups.0.into()) {
            let picks = Picks((mask >> (8 * group)) as u8);
            let rest = state.get_mut(block * BLOCK_BYTES + group * 8..).unwrap_or_default();
            if let Some(word) = rest.first_chunk_mut() {
                *word = take(picks, u64::from_le_bytes(*word)).to_le_bytes();
            } else if picks.0 >> rest.len() == 0 {
                let word = take(picks, word_at(rest, 0)).to_le_bytes();
                rest.copy_from_slice(&word[..rest.len()]);
            } else {
                return Err(Rejected::Malformed);
            }
        }
    }
    if at == delta.len() { Ok(()) } else { Err(Rejected::Malformed) }
}

/// The blocks that [`apply`] writes to.
#[inline]
pub fn blocks(delta: &[u8]) -> Result<Blocks, Rejected> {
    Reader::new(delta).varint().map(Blocks)
}

/// Bit `i` of the result says whether byte `i` differs. Both are at most a block long.
#[inline(always)]
fn differences(before: &[u8], after: &[u8]) -> u64 {
    let lanes = |bytes: &[u8]| -> [u8x16; 4] {
        let mut block = [0; BLOCK_BYTES];
        block[..bytes.len()].copy_from_slice(bytes);
        surefoot_game::bytemuck::cast(block)
    };
    let (before, after) = (lanes(before), lanes(after));
    let same = |lane: usize| u64::from(before[lane].simd_eq(after[lane]).to_bitmask() as u16);
    !(0..4).fold(0, |mask, lane| mask | same(lane) << (16 * lane))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_delta_is_right_for_every_state_since_its_base(
            len in 1..=MAX_STATE_BYTES,
            steps in prop::collection::vec(prop::collection::vec(any::<(usize, u8)>(), 0..90), 1..6),
        ) {
            let mut states = vec![vec![0; len]];
            let mut changes = [Changes::default(), Changes::default()];
            for (i, writes) in steps.iter().enumerate() {
                let mut next = states[i].clone();
                writes.iter().for_each(|(at, value)| next[at % len] = *value);
                changes[i % 2].note(Blocks::ALL, &states[i], &next);
                states.push(next);
            }
            let last = states[steps.len()].clone();
            let mut delta = Vec::new();
            changes[0].write_with(&changes[1], &last, &mut delta);
            for mut state in states {
                apply(&delta, &mut state).unwrap();
                prop_assert_eq!(&state, &last);
            }
        }
    }
}
