//! Commands that were pending at a new era which lost nothing.
//!
//! Their receipts name a step that was never made, so at first they are kept by key. But such an era
//! has no other end than this log's, and nobody else can have been given their places unknown to it.
//! So once they are applied, one note of those places tells their fate, and their keys can go.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use surefoot_game::Tick;

use super::{CommandLog, MAX_KEPT_KEYS, Receipt, fingerprint};

/// The receipts of all that were pending at the end of one era. They have kept their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    /// The others have the same tick, and the next numbers.
    pub first: Receipt,
    /// How many there were.
    pub count: u64,
}

impl CommandLog {
    pub(super) fn note_crossing(&mut self, tick: Tick) {
        let first = Receipt { tick: tick + 1, number: self.next_number() };
        let is_in_order = self.crossings.last().is_none_or(|last| last.first.tick < first.tick);
        if !self.pending.is_empty() && is_in_order {
            self.crossings.push(Crossing { first, count: self.pending.len() as u64 });
        }
        if self.crossings.len() > MAX_KEPT_KEYS {
            let oldest = self.crossings.remove(0);
            self.overflowed = self.overflowed.max(Some(oldest.first.tick.era()));
        }
    }

    /// For when their numbers may go to others, in this history or in another.
    pub(super) fn drop_crossings_of_pending(&mut self) {
        let next = self.next_number();
        self.crossings.retain(|it| it.first.number < next);
    }

    pub(super) fn has_crossed(&self, receipt: Receipt) -> bool {
        let at = self.crossings.binary_search_by_key(&receipt.tick, |it| it.first.tick);
        let Ok(Crossing { first, count }) = at.map(|at| self.crossings[at]) else { return false };
        receipt.number.checked_sub(first.number).is_some_and(|place| place < count)
    }

    /// Whether the state reflects a command that was given this place, and is no longer sure to list it.
    pub(super) fn has_passed(&self, receipt: Receipt) -> bool {
        // A loss cuts off only the end of an era's history, so all before a survivor has survived.
        let precedes = |last: Receipt| receipt.tick <= last.tick && receipt.number <= last.number;
        self.last_forgotten_in(receipt.tick.era()).is_some_and(precedes)
            || (receipt.number < self.next_number() && self.has_crossed(receipt))
    }

    /// If `carried` is too long, lets go of every applied command whose receipts all say where it is.
    /// Returns their keys.
    pub(super) fn make_room_in_carried(&mut self) -> BTreeSet<u128> {
        if self.carried.len() <= MAX_KEPT_KEYS {
            return BTreeSet::new();
        }
        let has_crossed = self.earlier.iter().filter(|(_, (it, _))| self.has_crossed(*it));
        let mut numbers = BTreeMap::from_iter(has_crossed.map(|(key, (it, _))| (*key, it.number)));
        let others = self.pending.iter().map(|it| &it.0).chain(self.lost.iter().map(|it| &it.0));
        others.chain(&self.resent).chain(&self.salvaged).for_each(|key| _ = numbers.remove(key));
        let listed = BTreeMap::from_iter(self.applied.iter().copied());
        for &(key, (receipt, lineage)) in &self.earlier {
            let is_placed = lineage == self.lineage
                && numbers.get(&key) == Some(&receipt.number)
                && (self.has_passed(receipt) || listed.get(&key) == Some(&receipt))
                && self.fingerprint_of(receipt.number).is_none_or(|it| it == fingerprint(key))
                && !self.disputed.contains(&receipt.tick.era());
            if !is_placed {
                numbers.remove(&key);
            }
        }
        self.carried.retain(|key| !numbers.contains_key(key));
        self.earlier.retain(|(key, _)| !numbers.contains_key(key));
        numbers.into_keys().collect()
    }
}
