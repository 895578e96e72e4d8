//! Which shards a pass must look at. In a large fleet, a worker has no part in nearly all of them.

use surefoot_game::ones;
use surefoot_wire::ShardId;

/// A bit for each shard.
pub(crate) struct DirtySet(Vec<u64>);

impl DirtySet {
    pub fn all(shards: u16) -> DirtySet {
        let mut dirty = DirtySet(vec![0; usize::from(shards).div_ceil(64)]);
        (0..shards).for_each(|shard| dirty.add(ShardId(shard)));
        dirty
    }

    #[inline]
    pub fn add(&mut self, shard: ShardId) {
        self.0[usize::from(shard.0 / 64)] |= 1 << (shard.0 % 64);
    }

    /// Visits them in order, and keeps those for which `visit` returns true.
    #[inline]
    pub fn retain(&mut self, mut visit: impl FnMut(usize) -> bool) {
        for (message, bits) in self.0.iter_mut().enumerate() {
            for bit in ones(*bits) {
                *bits &= !(u64::from(!visit(64 * message + bit)) << bit);
            }
        }
    }
}
