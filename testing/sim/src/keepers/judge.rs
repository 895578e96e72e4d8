//! The checker of facts. It knows only what the backend sent and got, and what workers were given.
//!
//! Facts come in groups of three. A change puts the first, the second or both, each by the revision
//! that the backend has just read, so every value has one known parent. With the first, it also puts
//! or deletes the third. Each value is the number of its change.

use std::collections::BTreeMap;

use surefoot_game::Time;

/// Which change has put each fact that exists, by the fact's number.
pub(super) type Listing = BTreeMap<usize, usize>;
/// The promise that is broken, and how.
pub(super) type Verdict = Result<(), (&'static str, String)>;

pub(super) const GROUP: usize = 3;

#[derive(Clone)]
pub(super) struct Change {
    /// For each of the first two facts, `None` if it is left alone, and otherwise the change that had put it.
    pub replaces: [Option<Option<usize>>; 2],
    pub puts_third: bool,
    pub asked_at: Time,
}

#[derive(Default)]
pub(super) struct Judge {
    changes: Vec<Change>,
    /// When each change was first confirmed, or refused for good.
    answers: BTreeMap<usize, (Time, bool)>,
    /// An operator may have given up the answers to changes that were asked for before this.
    pub given_up_before: Time,
    /// While two copies of the store are in use, a server may list the facts of the wrong one.
    pub lists_may_be_old: bool,
    pub confirmed: u64,
    /// What workers have been given, by its position.
    shown: BTreeMap<u64, Listing>,
}

impl Judge {
    pub fn add(&mut self, change: Change) -> usize {
        self.changes.push(change);
        self.changes.len() - 1
    }

    pub fn take_answer(&mut self, now: Time, change: usize, is_made: bool) -> Verdict {
        self.confirmed += u64::from(is_made);
        let (_, was_made) = *self.answers.entry(change).or_insert((now, is_made));
        match was_made == is_made || self.is_given_up(change) {
            true => Ok(()),
            false => Err(("one answer", format!("change {change} was both confirmed and refused"))),
        }
    }

    pub fn end_round(&mut self, now: Time) {
        self.lists_may_be_old = false;
        self.given_up_before = self.given_up_before.min(now);
    }

    fn is_given_up(&self, change: usize) -> bool {
        self.changes[change].asked_at < self.given_up_before
    }

    /// The changes that have led to the listed value of a fact, the last first.
    fn history(&self, listing: &Listing, fact: usize) -> Vec<usize> {
        let parent = |it: &usize| self.changes[*it].replaces[fact % GROUP].flatten();
        std::iter::successors(listing.get(&fact).copied(), parent).collect()
    }

    /// Whether the listing has all or none of each change.
    pub fn check_whole(&self, listing: &Listing) -> Verdict {
        for first in listing.keys().map(|it| it - it % GROUP) {
            let histories = [first, first + 1].map(|it| self.history(listing, it));
            let puts_both = |it: &&usize| self.changes[**it].replaces.iter().all(Option::is_some);
            let shared = histories.each_ref().map(|it| it.iter().find(puts_both).copied());
            let third = histories[0].first().filter(|it| self.changes[**it].puts_third);
            if shared[0] != shared[1] || third != listing.get(&(first + 2)) {
                let values = [0, 1, 2].map(|it| listing.get(&(first + it)));
                let detail = format!("group {} has the values {values:?}", first / GROUP);
                return Err(("half a change", detail));
            }
        }
        Ok(())
    }

    /// A shard goes on with any facts of the same position or a later one, so those must take nobody back.
    pub fn check_shown(&mut self, position: u64, listing: &Listing) -> Verdict {
        let earlier = self.shown.range(..=position).next_back().map(|(_, it)| (it, listing));
        let later = self.shown.range(position..).next().map(|(_, it)| (listing, it));
        for (old, new) in earlier.into_iter().chain(later) {
            let is_kept = |fact: usize, change: &usize| {
                new.get(&fact) == Some(change) || self.history(new, fact).contains(change)
            };
            let is_undone = |(fact, change): &(&usize, &usize)| {
                **fact % GROUP < 2 && !is_kept(**fact, change) && !self.is_given_up(**change)
            };
            if let Some((_, change)) = old.iter().find(is_undone) {
                return Err(("going back", format!("players knew change {change}, which is gone")));
            }
        }
        self.shown.insert(position, listing.clone());
        Ok(())
    }

    /// Whether a listing bears out every answer that was given before it was asked for.
    pub fn check_answers(&self, asked_at: Time, listing: &Listing) -> Verdict {
        if self.lists_may_be_old {
            return Ok(());
        }
        let mut is_made = vec![false; self.changes.len()];
        for &fact in listing.keys().filter(|it| *it % GROUP < 2) {
            self.history(listing, fact).into_iter().for_each(|it| is_made[it] = true);
        }
        let is_wrong = |(change, (at, was_made)): &(&usize, &(Time, bool))| {
            *at < asked_at && is_made[**change] != *was_made && !self.is_given_up(**change)
        };
        match self.answers.iter().find(is_wrong) {
            None => Ok(()),
            Some((it, (_, true))) => Err(("a silent loss", format!("change {it} is gone"))),
            Some((it, _)) => Err(("one answer", format!("change {it} was refused, and is made"))),
        }
    }
}
