//! The latest list of each source, as a view server has it from all the servers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashSet, HashSetExt};
use surefoot_game::Time;

use super::{FigureList, FigureNews, LIST_LIFE};
use crate::{Member, Snapshot};

/// A snapshot may be shown for this long after one of its lists has ended, while the next is made.
const TIME_TO_INDEX: Duration = Duration::from_millis(500);

/// A view server's share of the figures.
#[derive(Default)]
pub struct Figures {
    /// Each with when it ends.
    by_source: BTreeMap<String, (Time, FigureList)>,
    indexed_at: Time,
}

impl Figures {
    /// Takes in an answer. Its age counts from `asked_at`, since it may have been held up on its way.
    pub fn handle_news(&mut self, asked_at: Time, news: FigureNews) {
        for (lasts, list) in news.lists {
            // A source that has changed servers leaves an earlier list at the first.
            if self.by_source.get(&list.source).is_none_or(|(_, known)| known.time <= list.time) {
                self.by_source.insert(list.source.clone(), (asked_at + lasts, list));
            }
        }
    }

    /// When the last snapshot must be replaced, even if there is no news.
    pub fn next_deadline(&self) -> Option<Time> {
        self.by_source
            .values()
            .map(|(ends_at, _)| *ends_at)
            .filter(|at| *at > self.indexed_at)
            .min()
    }

    /// Indexes the lists that have not ended. A figure that is in several is taken from the latest.
    pub fn snapshot(&mut self, now: Time) -> Snapshot {
        self.indexed_at = now;
        // An ended list still keeps out earlier ones, which a server with a slow clock may yet offer.
        self.by_source.retain(|_, (ends_at, _)| now < *ends_at + LIST_LIFE);
        let lasting = self.by_source.values().filter(|(ends_at, _)| now < *ends_at);
        let mut lists = Vec::from_iter(lasting.map(|(_, list)| list));
        lists.sort_by_key(|list| Reverse(list.time));
        let count = lists.iter().map(|list| list.figures.len()).sum();
        let (mut ids, mut members) = (HashSet::with_capacity(count), Vec::with_capacity(count));
        let figures =
            lists.iter().flat_map(|list| &list.figures).filter(|it| ids.insert(it.session));
        members.extend(figures.map(|&presence| Member { presence, key: None }));
        Snapshot::new(
            members,
            Vec::new(),
            self.next_deadline().map_or(now, |at| at + TIME_TO_INDEX),
        )
    }
}
