//! What is known of every worker. Those that are down are kept apart, so that they cost a round little.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::rumour::Rumour;
use crate::map::{ServerId, WorkerId};

/// A round tells of at most so many workers that are down. Only a server that has started since needs that.
const DOWN_PER_ROUND: usize = 32;

#[derive(Clone, Default)]
pub(super) struct Rumours {
    up: BTreeMap<WorkerId, Rumour>,
    down: BTreeMap<WorkerId, Rumour>,
    /// The last of `down` that was told of, unless that ended a turn through them all.
    told_until: Option<WorkerId>,
}

impl Rumours {
    pub fn get(&self, worker: &WorkerId) -> Option<&Rumour> {
        self.up.get(worker).or_else(|| self.down.get(worker))
    }

    /// Those that are up come first.
    pub fn values(&self) -> impl Iterator<Item = &Rumour> {
        self.up.values().chain(self.down.values())
    }

    /// In order of ID.
    pub fn up(&self) -> impl Iterator<Item = &Rumour> {
        self.up.values()
    }

    pub fn len(&self) -> usize {
        self.up.len() + self.down.len()
    }

    /// Nothing may be known of its worker yet.
    pub fn insert(&mut self, rumour: Rumour) {
        let side = if rumour.is_down() { &mut self.down } else { &mut self.up };
        side.insert(rumour.peer.worker, rumour);
    }

    pub fn forget(&mut self, server: ServerId) {
        self.up.retain(|worker, _| worker.server != server);
        self.down.retain(|worker, _| worker.server != server);
    }

    pub fn change<T>(
        &mut self,
        worker: WorkerId,
        change: impl FnOnce(&mut Rumour) -> T,
    ) -> Option<T> {
        let (rumour, was_down) = match self.up.get_mut(&worker) {
            Some(rumour) => (rumour, false),
            None => (self.down.get_mut(&worker)?, true),
        };
        let outcome = change(rumour);
        if rumour.is_down() != was_down {
            let rumour = if was_down { &mut self.down } else { &mut self.up }.remove(&worker)?;
            self.insert(rumour);
        }
        Some(outcome)
    }

    pub fn change_all_up(&mut self, mut change: impl FnMut(&mut Rumour)) {
        self.down.extend(self.up.extract_if(.., |_, rumour| {
            change(rumour);
            rumour.is_down()
        }));
    }

    /// The workers of which nothing is known, if more are down than one round tells of. To wait until
    /// random tellers have come to each of them can take many seconds.
    pub fn slow_to_hear_of(&self) -> impl Iterator<Item = WorkerId> {
        let down = self.down.values().filter(|_| self.down.len() > DOWN_PER_ROUND);
        down.filter(|it| it.load.lease_quorum == 0).map(|it| it.peer.worker)
    }

    /// What a round tells, each with whether its report is news: all that are up, and the next few
    /// that are down.
    pub fn next_round(&mut self) -> impl Iterator<Item = (&Rumour, bool)> {
        let rest = self.down.range((self.told_until.map_or(Unbounded, Excluded), Unbounded));
        let mut beyond = rest.clone().skip(DOWN_PER_ROUND - 1).map(|(worker, _)| *worker);
        self.told_until = beyond.next().filter(|_| beyond.next().is_some());
        let up = self.up.values_mut().map(|it| {
            let is_news = std::mem::take(&mut it.is_news);
            (&*it, is_news)
        });
        up.chain(rest.take(DOWN_PER_ROUND).map(|(_, it)| (it, false)))
    }
}
