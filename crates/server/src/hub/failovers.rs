//! The recent failovers, as the status lists them.

use std::collections::VecDeque;
use std::time::Instant;

use parking_lot::Mutex;
use surefoot_node::map::Peer;

use crate::api::Failover;

const REMEMBERED: usize = 32;
/// Shards that leave one server this close together are one failover.
const SAME_FAILOVER_MS: u64 = 2_000;

#[derive(Default)]
pub struct Failovers(Mutex<VecDeque<Failover>>);

/// A shard that has changed leaders.
pub struct Move {
    pub from: Peer,
    pub to: Peer,
    pub claimed_at: Instant,
    pub done_at: Instant,
}

impl Failovers {
    pub fn recent(&self) -> Vec<Failover> {
        self.0.lock().iter().cloned().collect()
    }

    /// The shard's players were without a leader for `paused_ms`. `unix_ms` is the present date.
    pub fn add(&self, Move { from, claimed_at, done_at, .. }: Move, paused_ms: u64, unix_ms: u64) {
        let [claimed_unix_ms, done_unix_ms] =
            [claimed_at, done_at].map(|it| unix_ms.saturating_sub(it.elapsed().as_millis() as u64));
        let (from, mut recent) = (from.worker.server, self.0.lock());
        let ongoing = recent.iter_mut().rfind(|it| {
            it.from == from && claimed_unix_ms < it.at_unix_ms + it.took_ms + SAME_FAILOVER_MS
        });
        if let Some(failover) = ongoing {
            let ended_unix_ms = done_unix_ms.max(failover.at_unix_ms + failover.took_ms);
            failover.shards += 1;
            failover.at_unix_ms = failover.at_unix_ms.min(claimed_unix_ms);
            failover.took_ms = ended_unix_ms - failover.at_unix_ms;
            failover.paused_ms = failover.paused_ms.max(paused_ms);
            return;
        }
        tracing::warn!(from = from.0, "a server's shards are failing over");
        if recent.len() == REMEMBERED {
            recent.pop_front();
        }
        let took_ms = done_unix_ms.saturating_sub(claimed_unix_ms);
        recent.push_back(Failover {
            at_unix_ms: claimed_unix_ms,
            from,
            shards: 1,
            took_ms,
            paused_ms,
        });
    }
}
