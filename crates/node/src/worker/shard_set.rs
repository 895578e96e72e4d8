//! A set of shards that is quick to walk even if it holds few of many.

use surefoot_game::ones;

/// A bit for each shard.
pub(crate) struct ShardSet(Vec<u64>);

impl ShardSet {
    /// An empty set, for a cluster of so many shards.
    pub fn new(shards: usize) -> ShardSet {
        ShardSet(vec![0; shards.div_ceil(64)])
    }

    #[inline]
    pub fn contains(&self, shard: usize) -> bool {
        self.0.get(shard / 64).is_some_and(|bits| bits >> (shard % 64) & 1 == 1)
    }

    #[inline]
    pub fn set(&mut self, shard: usize, is_member: bool) {
        let bits = &mut self.0[shard / 64];
        *bits = *bits & !(1 << (shard % 64)) | u64::from(is_member) << (shard % 64);
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    /// In order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        let (mut next_word, mut bits) = (0, 0_u64);
        std::iter::from_fn(move || {
            while bits == 0 {
                (bits, next_word) = (*self.0.get(next_word)?, next_word + 1);
            }
            let bit = bits.trailing_zeros() as usize;
            bits &= bits - 1;
            Some(64 * (next_word - 1) + bit)
        })
    }

    /// Visits them in order, and keeps those for which `visit` returns true.
    #[inline]
    pub fn retain(&mut self, mut visit: impl FnMut(usize) -> bool) {
        for (at, bits) in self.0.iter_mut().enumerate() {
            for bit in ones(*bits) {
                *bits &= !(u64::from(!visit(64 * at + bit)) << bit);
            }
        }
    }
}
