//! Which requests to join a worker has answered lately, in a fixed amount of memory.

use std::time::Duration;

use surefoot_game::Time;

use crate::time::interval::Interval;

/// A request is remembered for this long at least, and twice as long at most.
const GENERATION: Duration = Duration::from_secs(4);
/// With all the requests that the rate limits allow, under a tenth of new ones then pass for old.
const INDEX_BITS: u32 = 21;

/// Two generations of a Bloom filter. No request displaces another, so no flood makes it forget.
#[derive(Default)]
pub(in crate::serve) struct Answered {
    /// The newer comes first. Each is empty until it is needed.
    generations: [Vec<u64>; 2],
    timer: Interval,
}

impl Answered {
    /// `hash` must be one that no stranger can predict.
    pub fn contains(&mut self, now: Time, hash: u64) -> bool {
        if self.timer.fire(now, GENERATION) {
            self.generations = [Vec::new(), std::mem::take(&mut self.generations[0])];
        }
        let has_it = |words: &Vec<u64>| {
            bits(hash).all(|(at, bit)| words.get(at).is_some_and(|word| word & bit != 0))
        };
        self.generations.iter().any(has_it)
    }

    pub fn insert(&mut self, hash: u64) {
        let words = &mut self.generations[0];
        words.resize((1 << INDEX_BITS) / 64, 0);
        bits(hash).for_each(|(at, bit)| words[at] |= bit);
    }
}

/// The three places of `hash`, each as a word and a mask.
fn bits(hash: u64) -> impl Iterator<Item = (usize, u64)> {
    let indexes = (0..3).map(move |nth| (hash >> (nth * INDEX_BITS)) % (1 << INDEX_BITS));
    indexes.map(|index| (index as usize / 64, 1 << (index % 64)))
}
