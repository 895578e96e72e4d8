//! A 32-bit digest of a state, by which a client or a replica can tell that it has every byte right.
//!
//! It is a sum over the state's words, so a step costs only the words that it changes. It guards
//! against drift, not against forgery: the packet's seal does that.

use surefoot_game::fixed::mix;
use surefoot_game::{BLOCK_BYTES, Blocks, ones};

use crate::delta::Changes;

const WORD_BYTES: usize = 8;
/// Added to a word once for each word before it, so that the same bytes elsewhere hash otherwise.
const POSITION: u64 = 0x9e37_79b9_7f4a_7c15;

/// The digest of one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateDigest(pub u32);

impl StateDigest {
    /// Reads all of `state`.
    #[inline]
    pub fn of(state: &[u8]) -> StateDigest {
        let (words, rest) = state.as_chunks();
        let last = if rest.is_empty() { 0 } else { hash(words.len(), word(rest, 0)) };
        let hashes = words.iter().enumerate().map(|(nth, it)| hash(nth, u64::from_le_bytes(*it)));
        StateDigest(hashes.fold(last, u32::wrapping_add))
    }

    /// Turns the digest of `before` into that of `after`. They may differ only within `blocks`,
    /// and nothing else is read.
    #[inline]
    pub fn update(&mut self, blocks: Blocks, before: &[u8], after: &[u8]) {
        const WORDS: usize = BLOCK_BYTES / WORD_BYTES;
        let mut changes = Changes::default();
        changes.note(blocks, before, after);
        for block in ones(changes.blocks().0.into()) {
            for nth in ones(changes.words(block).into()).map(|nth| block * WORDS + nth) {
                let (old, new) = (hash(nth, word(before, nth)), hash(nth, word(after, nth)));
                self.0 = self.0.wrapping_sub(old).wrapping_add(new);
            }
        }
    }
}

/// The state is padded with zeros.
#[inline(always)]
fn word(state: &[u8], nth: usize) -> u64 {
    let rest = state.get(nth * WORD_BYTES..).unwrap_or_default();
    let short = || rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte));
    rest.first_chunk().copied().map_or_else(short, u64::from_le_bytes)
}

#[inline(always)]
fn hash(nth: usize, word: u64) -> u32 {
    mix(word.wrapping_add(POSITION.wrapping_mul(nth as u64))) as u32
}
