//! The run's only source of chance.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};

#[derive(Clone)]
pub(crate) struct Rng(SmallRng);

impl Rng {
    pub fn new(seed: u64) -> Rng {
        Rng(SmallRng::seed_from_u64(seed))
    }

    /// Rng for another part of the world, so that its draws do not shift ours.
    pub fn split(&mut self) -> Rng {
        Rng::new(self.number())
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    pub fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.0.random_bool(share)
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> Option<T> {
        options.get(self.within(0..options.len().max(1))).cloned()
    }

    pub fn one_of<T: Clone, const N: usize>(&mut self, options: [T; N]) -> T {
        options[self.within(0..N)].clone()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    pub fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_nanos(self.within(range.start() * 1_000..=range.end() * 1_000))
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1_000..=range.end() * 1_000)
    }

    /// A span that is as likely to lie in any one power of two as in another.
    pub fn any_scale_millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        let octave = self.within(range.start().ilog2()..=range.end().ilog2());
        self.millis(*range.start().max(&(1 << octave))..=*range.end().min(&(2 << octave)))
    }
}
