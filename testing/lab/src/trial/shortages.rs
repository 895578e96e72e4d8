//! Whether shards stayed where they were while every server was short of something.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use surefoot_load::scenario::{Fault, Target};
use surefoot_node::map::{ServerId, WorkerId};
use surefoot_node::status::ShardStatus;

/// A move that was agreed before anybody could know of the shortage may still finish.
const FELT_AFTER: Duration = Duration::from_secs(1);

/// The throttles of all servers that T6 promises play through, and the moves in each.
#[derive(Default)]
pub struct Shortages(BTreeMap<usize, (Range<Duration>, u64)>);

impl Shortages {
    pub fn note_strike(&mut self, index: usize, fault: &Fault, now: Duration) {
        if fault.target == Target::All && fault.throttle().is_some_and(|it| it.must_play_on()) {
            let until = fault.lasts().map_or(Duration::MAX, |lasts| now + lasts);
            self.0.insert(index, (now + FELT_AFTER..until, 0));
        }
    }

    pub fn observe(
        &mut self,
        now: Duration,
        (before, after): (&[ShardStatus], &[ShardStatus]),
        is_live: impl Fn(ServerId) -> bool,
    ) {
        // Successive looks may be at different servers, of which one may lag.
        let has_moved = |(old, new): &(&ShardStatus, &ShardStatus)| {
            let has_left = |it: WorkerId| is_live(it.server) && new.leader != Some(it);
            new.epoch > old.epoch && old.leader.is_some_and(has_left)
        };
        for (_, moves) in self.0.values_mut().filter(|(span, _)| span.contains(&now)) {
            *moves += before.iter().zip(after).filter(has_moved).count() as u64;
        }
    }

    pub fn moves(&self) -> BTreeMap<usize, u64> {
        self.0.iter().map(|(index, (_, moves))| (*index, *moves)).collect()
    }
}
