//! What the API's requests may hold of this server between them.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Bytes;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use surefoot_node::map::ServerId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::paced::Paced;
use crate::api::MAX_BULK;

/// Each costs every worker a look at all of its players, many times a second.
pub const MAX_SUBSCRIBERS: usize = 256;
/// A player with few commands takes some 20 kB at most.
const MAX_SMALL_PLAYERS: usize = 8 * MAX_BULK;
const MAX_LARGE_READS: usize = 4;

pub struct Quotas {
    pub subscribers: Arc<Semaphore>,
    /// The players of all bulk reads.
    pub small_players: Arc<Semaphore>,
    /// The bulk reads that hold players with many commands.
    pub large_reads: Arc<Semaphore>,
    /// The commands of all batches. More at once would only queue at the workers, ahead of other requests.
    pub batched_commands: Arc<Semaphore>,
    /// The text of `/metrics`, or why there is none.
    pub scrapes: Paced<Result<Bytes, String>>,
    /// The requests that are being passed on, each on a connection of its own.
    forwards: Mutex<BTreeMap<ServerId, (usize, Arc<Semaphore>)>>,
}

impl Default for Quotas {
    fn default() -> Quotas {
        let [subscribers, small_players, large_reads, batched_commands] =
            [MAX_SUBSCRIBERS, MAX_SMALL_PLAYERS, MAX_LARGE_READS, MAX_BULK]
                .map(|it| Semaphore::new(it).into());
        let (scrapes, forwards) = Default::default();
        Quotas { subscribers, small_players, large_reads, batched_commands, scrapes, forwards }
    }
}

impl Quotas {
    /// Waits for a turn to use a connection to `server`. So many `peers` share a quarter of the file
    /// descriptors evenly, so that a frozen one uses up only its own.
    pub async fn forward_to(&self, server: ServerId, peers: usize) -> OwnedSemaphorePermit {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        let share = (descriptors as usize / 4 / peers.max(1)).max(1);
        let turns = {
            let mut forwards = self.forwards.lock();
            forwards.retain(|_, (size, _)| *size == share);
            forwards
                .entry(server)
                .or_insert_with(|| (share, Semaphore::new(share).into()))
                .1
                .clone()
        };
        turns.acquire_owned().await.expect("it is never closed")
    }
}
