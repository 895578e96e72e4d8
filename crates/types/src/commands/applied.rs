//! The list of a player's applied commands.
//!
//! A busy player's has thousands, and each new command looks its key up there and drops the oldest.
//! Neither may go through them all, or commands would push everything else out of the cache.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};
use surefoot_game::Tick;

/// A command's place in its player's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The first state that shows it.
    pub tick: Tick,
    /// A player's commands are numbered from 1, in the order in which they are applied.
    pub number: u64,
}

type Keyed = (u128, Receipt);

/// A slice of idempotency keys with their receipts, oldest first.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Keyed>", into = "Vec<Keyed>")]
pub struct Applied {
    /// The first `dropped` of these are no part of the list.
    all: Vec<Keyed>,
    dropped: usize,
    /// The low byte of each key in `all`. It is empty if they may have changed since the last push.
    tags: Vec<u8>,
}

impl Applied {
    /// Adds the newest.
    pub fn push(&mut self, command: Keyed) {
        self.all.push(command);
        self.tags.extend(self.all[self.tags.len()..].iter().map(|(key, _)| *key as u8));
    }

    pub(super) fn receipt_of(&self, key: u128) -> Option<Receipt> {
        let receipt = |(known, receipt): &Keyed| (*known == key).then_some(*receipt);
        if self.tags.is_empty() {
            return self.iter().find_map(receipt);
        }
        memchr::memchr_iter(key as u8, &self.tags[self.dropped..]).find_map(|at| receipt(&self[at]))
    }

    pub(super) fn drop_oldest(&mut self, count: usize) {
        self.dropped += count;
        if self.dropped > self.all.len() / 8 {
            self.tags.drain(..self.dropped.min(self.tags.len()));
            self.all.drain(..std::mem::take(&mut self.dropped));
        }
    }
}

impl Deref for Applied {
    type Target = [Keyed];

    fn deref(&self) -> &[Keyed] {
        &self.all[self.dropped..]
    }
}

impl DerefMut for Applied {
    fn deref_mut(&mut self) -> &mut [Keyed] {
        self.tags.clear();
        &mut self.all[self.dropped..]
    }
}

impl PartialEq for Applied {
    fn eq(&self, other: &Applied) -> bool {
        **self == **other
    }
}

impl From<Vec<Keyed>> for Applied {
    fn from(all: Vec<Keyed>) -> Applied {
        Applied { all, ..Applied::default() }
    }
}

impl From<Applied> for Vec<Keyed> {
    fn from(applied: Applied) -> Vec<Keyed> {
        applied.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use surefoot_game::fixed::Rng;

    use super::*;

    #[test]
    fn it_holds_and_finds_what_a_plain_list_would() {
        let (mut applied, mut plain, mut rng) = (Applied::default(), Vec::new(), Rng::new(1));
        for number in 0..5_000 {
            let [key, sought] = [(); 2].map(|()| rng.between(0, 999) as u128);
            let command = (key, Receipt { tick: Tick(0), number });
            applied.push(command);
            plain.push(command);
            if rng.one_in(20) {
                (applied[0].0, plain[0].0) = (sought, sought);
            }
            let excess = plain.len().saturating_sub(rng.between(200, 300) as usize);
            applied.drop_oldest(excess);
            plain.drain(..excess);
            let found = plain.iter().find(|it| it.0 == sought).map(|it| it.1);
            assert_eq!((&*applied, applied.receipt_of(sought)), (&plain[..], found));
        }
    }
}
