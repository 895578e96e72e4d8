//! What one server has given each view server, so that it can tell them of the way between two reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use surefoot_wire::ShardId;
use surefoot_wire::view::Range;

use crate::division::least_tile_in_range;
use crate::history::LONGEST_GAP;
use crate::{Crossings, Intake, Part, ShardRead, ViewServer, divide};

/// Call [`Dealer::deal`] for each round, and [`Dealer::note_taken`] for each frame that is sent.
pub struct Dealer {
    range: Range,
    round: Vec<Arc<ShardRead>>,
    /// A view server that is busy skips rounds, so each has its own last read of a shard.
    taken: BTreeMap<ViewServer, BTreeMap<ShardId, Arc<ShardRead>>>,
}

impl Dealer {
    /// For a game whose players see so far.
    pub fn new(range: Range) -> Dealer {
        Dealer { range, round: Vec::new(), taken: BTreeMap::new() }
    }

    /// As [`divide`], with each part's [`Crossings`].
    pub fn deal(&mut self, views: &[ViewServer], shards: Vec<ShardRead>) -> Vec<Vec<Part>> {
        let newest = shards.iter().map(|(_, at, _)| *at).max().unwrap_or_default();
        self.taken.retain(|view, reads| {
            reads.retain(|_, read| newest <= read.1 + LONGEST_GAP);
            views.contains(view)
        });
        let mut parts = divide(self.range, views, &shards);
        for (index, read) in shards.iter().enumerate() {
            let mut by_start = BTreeMap::new();
            for (view, parts) in views.iter().zip(&mut parts) {
                let last = self.taken.get(view).and_then(|reads| reads.get(&read.0));
                parts[index].crossings = last.map(|last| {
                    let find = || crossings(self.range, last, read);
                    by_start.entry(last.1).or_insert_with(find).clone()
                });
            }
        }
        self.round = shards.into_iter().map(Arc::new).collect();
        parts
    }

    /// Judges offers by the last round, which was dealt among `views`.
    pub fn intake(&self, views: &[ViewServer]) -> Intake {
        Intake::new(self.range, views.into(), self.round.clone())
    }

    /// The frame of the last round is on its way to `view`.
    pub fn note_taken(&mut self, view: ViewServer) {
        self.taken.entry(view).or_default().extend(self.round.iter().map(|it| (it.0, it.clone())));
    }
}

fn crossings(range: Range, (_, since, earlier): &ShardRead, (.., later): &ShardRead) -> Crossings {
    let earlier = HashMap::from_iter(earlier.iter().map(|(it, _)| (it.session, it)));
    let ends = later.iter().filter_map(|(after, _)| {
        let before = *earlier.get(&after.session)?;
        let [from, to] = [before, after].map(|it| least_tile_in_range(range, it.position_mm));
        (from != to && before.tick <= after.tick).then_some([*before, *after])
    });
    Crossings { since: *since, ends: ends.collect() }
}
