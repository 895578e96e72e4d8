//! Holding back from the workers every change that is not known to be confirmed.
//!
//! The store may lose any other, and its players would then go back to an earlier fact. A server mostly
//! learns of a confirmation from a marker in the store, and otherwise from shard 0 or from a peer.

use std::collections::VecDeque;
use std::sync::Arc;

use surefoot_game::Time;
use surefoot_types::facts::{Fact, Facts};
use surefoot_types::facts_head::Tip;

/// While shard 0 is stalled, every change adds a version.
const MOST_WAITING: usize = 64;

/// The facts of one log, as they were at its tip.
pub(crate) struct Version {
    pub tip: Tip,
    pub facts: Arc<Facts>,
    /// Every change since the last version that was not marked as confirmed, in order. It is `None` if
    /// some fact has had a value meanwhile that this server never read.
    pub changes: Option<Vec<Replacement>>,
    pub read_at: Time,
}

/// One change of one fact.
pub(crate) struct Replacement {
    pub revision: u64,
    pub old: Option<Arc<Fact>>,
    pub new: Option<Arc<Fact>>,
}

#[derive(Default)]
pub(crate) struct Gate {
    /// They are all of one log, and the oldest is first.
    waiting: VecDeque<Version>,
    /// That log's own marker says that it is confirmed up to this position.
    pub marked: u64,
    /// Every log of this term is confirmed up to this position.
    pub confirmed: Tip,
    /// Whether the workers have been told not to wait for their first facts.
    pub has_given_up: bool,
    /// Of the last facts that have passed.
    position: u64,
    /// The indexes that a worker may still use. To free one after a large change takes milliseconds,
    /// so no worker must be the last to hold it.
    passed: Vec<Arc<Facts>>,
    /// The same, for those that have only been forecast.
    forecast: Vec<Arc<Facts>>,
}

impl Gate {
    pub fn add(&mut self, mut version: Version) {
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_back();
            version.changes = None;
        }
        self.waiting.push_back(version);
    }

    /// The next version is of another copy of the log, whose marker says nothing of those that wait.
    pub fn drop_waiting(&mut self) {
        self.waiting.clear();
    }

    pub fn free_unused(&mut self) {
        self.passed.retain(|it| Arc::strong_count(it) > 1);
        // These may have passed since, and the two lists must not keep each other's alive.
        let has_passed = |it: &Arc<Facts>| self.passed.iter().any(|passed| Arc::ptr_eq(passed, it));
        self.forecast.retain(|it| Arc::strong_count(it) > 1 && !has_passed(it));
    }

    /// The latest facts that are held back.
    pub fn forecast(&mut self) -> Option<&Arc<Facts>> {
        let facts = &self.waiting.back()?.facts;
        if !self.forecast.last().is_some_and(|it| Arc::ptr_eq(it, facts)) {
            self.forecast.push(facts.clone());
        }
        Some(facts)
    }

    /// When the oldest change that is held back was read.
    pub fn waits_since(&self) -> Option<Time> {
        self.waiting.front().map(|it| it.read_at)
    }

    /// Whether facts of this position, or later ones, have passed.
    pub fn has_passed(&self, position: u64) -> bool {
        self.position >= position
    }

    /// Whether the workers still wait for their first facts.
    pub fn keeps_workers_waiting(&self) -> bool {
        self.passed.is_empty() && !self.has_given_up
    }

    /// The last facts that have passed.
    pub fn last_passed(&self) -> Option<Arc<Facts>> {
        self.passed.last().cloned()
    }

    /// The least position that is worth borrowing, if the workers have no facts, or none as late as `needed`.
    pub fn lacks(&self, needed: u64) -> Option<u64> {
        match self.passed.is_empty() {
            true => Some(self.marked),
            false => (!self.has_passed(needed)).then_some(needed),
        }
    }

    /// Lets a peer's confirmed facts pass, if they come after all that have passed and before all that wait.
    pub fn pass_borrowed(&mut self, facts: Facts) -> Option<Arc<Facts>> {
        let next = self.waiting.front()?.tip.position;
        if !(self.position..next).contains(&facts.position) {
            return None;
        }
        self.position = facts.position;
        self.passed.push(facts.into());
        self.last_passed()
    }

    /// How far the log with this tip is known to be confirmed.
    fn confirmed_part(&self, tip: Tip) -> u64 {
        let position = match tip.term {
            // Earlier builds kept no record of it.
            0 => tip.position,
            term if term == self.confirmed.term => self.confirmed.position.max(self.marked),
            _ => self.marked,
        };
        position.min(tip.position)
    }

    /// Whether the log with this tip is known to be confirmed whole. It need not be the one that waits here.
    pub fn is_confirmed(&self, tip: Tip) -> bool {
        tip.term == 0 || tip.term == self.confirmed.term && tip <= self.confirmed
    }

    /// The latest facts that are all confirmed, unless they have passed already.
    pub fn pass(&mut self) -> Option<Arc<Facts>> {
        let is_confirmed = |it: &Version| self.confirmed_part(it.tip) == it.tip.position;
        let count = self.waiting.iter().rposition(is_confirmed).map_or(0, |at| at + 1);
        let whole = self.waiting.drain(..count).next_back().map(|it| (it.tip.term, it.facts));
        self.position = whole.as_ref().map_or(self.position, |(_, it)| it.position);
        let (term, facts) = self.confirmed_part_of_next().or(whole)?;
        self.position = facts.position;
        self.confirmed = self.confirmed.max(Tip { term, position: facts.position });
        self.passed.push(facts.clone());
        Some(facts)
    }

    /// A confirmed change must not wait for a later one that was read with it: shard 0 may be failing over.
    fn confirmed_part_of_next(&self) -> Option<(u64, Arc<Facts>)> {
        let Version { tip, facts, changes, .. } = self.waiting.front()?;
        let position = Some(self.confirmed_part(*tip)).filter(|it| *it > self.position)?;
        let undone = changes.as_ref()?.iter().rev().filter(|it| it.revision > position);
        let mut facts = Facts::clone(facts);
        for Replacement { old, new, .. } in undone {
            new.iter().for_each(|it| facts.remove(it));
            old.iter().for_each(|it| facts.insert(it.clone()));
        }
        facts.position = position;
        Some((tip.term, facts.into()))
    }
}
