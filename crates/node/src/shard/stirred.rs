//! Which shards a pass must look at. In a large fleet, a worker has no part in nearly all of them.

use surefoot_game::ones;
use surefoot_wire::ShardId;

/// A bit for each shard.
pub(crate) struct Stirred(Vec<u64>);

impl Stirred {
    pub fn all(shards: u16) -> Stirred {
        let mut stirred = Stirred(vec![0; usize::from(shards).div_ceil(64)]);
        (0..shards).for_each(|shard| stirred.add(ShardId(shard)));
        stirred
    }

    #[inline]
    pub fn add(&mut self, shard: ShardId) {
        self.0[usize::from(shard.0 / 64)] |= 1 << (shard.0 % 64);
    }

    /// Visits them in order, and keeps those for which `visit` returns true.
    #[inline]
    pub fn retain(&mut self, mut visit: impl FnMut(usize) -> bool) {
        for (word, bits) in self.0.iter_mut().enumerate() {
            for bit in ones(*bits) {
                *bits &= !(u64::from(!visit(64 * word + bit)) << bit);
            }
        }
    }
}
