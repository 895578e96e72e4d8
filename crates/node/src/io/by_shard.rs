//! Sorting by shard, in two passes over the items.

use surefoot_wire::ShardId;

/// A counting sort. It holds only scratch space, and its work does not grow with the cluster's shards.
pub(crate) struct ByShard<T> {
    /// By shard: how many items it has, and then where its next one goes. All are 0 between sorts.
    places: Vec<u32>,
    shards: Vec<u16>,
    sorted: Vec<T>,
}

impl<T> Default for ByShard<T> {
    fn default() -> Self {
        ByShard { places: Vec::new(), shards: Vec::new(), sorted: Vec::new() }
    }
}

impl<T: Copy> ByShard<T> {
    /// Each shard's items keep their order.
    #[inline]
    pub fn sort(&mut self, items: &[T], shard_of: impl Fn(&T) -> ShardId) -> &[T] {
        for item in items {
            let ShardId(shard) = shard_of(item);
            if usize::from(shard) >= self.places.len() {
                self.places.resize(usize::from(shard) + 1, 0);
            }
            let count = &mut self.places[usize::from(shard)];
            // Whether a shard is new cannot be predicted, so this takes no branch on that.
            self.shards.push(shard);
            self.shards.truncate(self.shards.len() - usize::from(*count > 0));
            *count += 1;
        }
        self.shards.sort_unstable();
        let (places, mut next) = (&mut self.places[..], 0);
        for shard in &self.shards {
            next += std::mem::replace(&mut places[usize::from(*shard)], next);
        }
        items.clone_into(&mut self.sorted);
        for item in items {
            let place = &mut places[usize::from(shard_of(item).0)];
            self.sorted[*place as usize] = *item;
            *place += 1;
        }
        self.shards.drain(..).for_each(|shard| places[usize::from(shard)] = 0);
        &self.sorted
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::fixed::Rng;

    use super::*;

    #[test]
    fn it_sorts_as_a_stable_sort_does_time_after_time() {
        let (mut rng, mut by_shard) = (Rng::new(1), ByShard::default());
        for (count, highest) in [(0, 0), (300, 7), (1, 3), (50, 65_535), (1_000, 200)] {
            let item = |nth| (ShardId(rng.between(0, highest) as u16), nth);
            let mut items = Vec::from_iter((0..count).map(item));
            let sorted = by_shard.sort(&items, |it| it.0);
            items.sort_by_key(|it| it.0);
            assert_eq!(sorted, items);
        }
    }
}
