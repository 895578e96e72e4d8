//! The latest list of each source, as a view server has it from all the servers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use surefoot_game::{SessionId, Time};
use surefoot_wire::ShardId;

use super::{FigureList, FigureNews, LIST_LIFE};
use crate::{Member, Snapshot};

/// A snapshot may be shown for this long after one of its lists has ended, while the next is made.
const TIME_TO_INDEX: Duration = Duration::from_millis(500);

/// A view server's share of the figures.
#[derive(Default)]
pub struct Figures {
    /// Each with when it ends, and the IDs of its figures in other places.
    by_source: BTreeMap<String, (Time, FigureList, Vec<SessionId>)>,
    indexed_at: Time,
}

impl Figures {
    /// Takes in an answer. Its age counts from `asked_at`, since it may have been held up on its way.
    pub fn handle_news(&mut self, asked_at: Time, news: FigureNews) {
        for (lasts, list, elsewhere) in news.lists {
            // A source that has changed servers leaves an earlier list at the first.
            if self.by_source.get(&list.source).is_none_or(|(_, known, _)| known.time <= list.time)
            {
                self.by_source.insert(list.source.clone(), (asked_at + lasts, list, elsewhere));
            }
        }
    }

    /// When the last snapshot must be replaced, even if there is no news.
    pub fn next_deadline(&self) -> Option<Time> {
        self.by_source
            .values()
            .map(|(ends_at, ..)| *ends_at)
            .filter(|at| *at > self.indexed_at)
            .min()
    }

    /// Indexes the lists that have not ended. A figure that is in several is taken from the latest.
    pub fn snapshot(&mut self, now: Time) -> Snapshot {
        self.indexed_at = now;
        // An ended list still keeps out earlier ones, which a server with a slow clock may yet offer.
        self.by_source.retain(|_, (ends_at, ..)| now < *ends_at + LIST_LIFE);
        let lasting = self.by_source.values().filter(|(ends_at, ..)| now < *ends_at);
        let mut lists = Vec::from_iter(lasting);
        lists.sort_by_key(|(_, list, _)| Reverse(list.time));
        let figures = lists.iter().flat_map(|(_, list, _)| &list.figures);
        let mut unplaced = HashSet::from_iter(Vec::from_iter(figures.map(|it| it.session)));
        let mut members = Vec::with_capacity(unplaced.len());
        for (_, list, elsewhere) in lists {
            let here = list.figures.iter().filter(|it| unplaced.remove(&it.session));
            members.extend(here.map(|&presence| Member { presence, key: None, shard: ShardId(0) }));
            elsewhere.iter().for_each(|id| _ = unplaced.remove(id));
        }
        Snapshot::new(
            members,
            Vec::new(),
            self.next_deadline().map_or(now, |at| at + TIME_TO_INDEX),
        )
    }
}
