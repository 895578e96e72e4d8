//! What each [`Op`] means, as code: the disk of the simulator, the fuzzers and the tests.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use surefoot_game::SessionId;
use surefoot_wire::ShardId;

use crate::disk::{Batch, Event, Evicted, Lineage, Op, Recovered};

/// One shard's offline players, each with its version.
type ColdStore = BTreeMap<SessionId, (u128, Vec<u8>)>;

/// A disk that is never slow, and loses nothing.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    journal: BTreeMap<ShardId, Recovered>,
    cold_stores: BTreeMap<(ShardId, Lineage), ColdStore>,
    /// The bytes of each [`Op::SetAside`].
    pub set_aside: Vec<Vec<u8>>,
}

impl MemoryDisk {
    /// Carries out a batch, and returns the answers to its reads, then its sync.
    pub fn submit(&mut self, batch: &Batch) -> Vec<Event> {
        let reads = batch.ops.iter().filter_map(|op| self.apply(op, &batch.bytes));
        reads.chain([Event::Synced(batch.number)]).collect()
    }

    /// Carries out one op, whose ranges point into `data`, and answers it if it is a read.
    ///
    /// # Panics
    /// If it appends to a shard that has no checkpoint, which no worker may do.
    pub fn apply(&mut self, op: &Op, data: &[u8]) -> Option<Event> {
        match op.clone() {
            Op::Checkpoint { shard, bytes } => {
                let checkpoint = data[bytes].to_vec();
                self.journal.insert(shard, Recovered { shard, checkpoint, log: Vec::new() });
            }
            Op::Append { shard, bytes } => {
                let kept = self.journal.get_mut(&shard).expect("an append follows a checkpoint");
                kept.log.extend_from_slice(&data[bytes]);
            }
            Op::Forget { shard, lineage } => {
                self.journal.remove(&shard);
                self.cold_stores.remove(&(shard, lineage));
            }
            Op::SetAside { shard, bytes } => {
                self.journal.remove(&shard);
                self.cold_stores.retain(|(of, _), _| *of != shard);
                self.set_aside.push(data[bytes].to_vec());
            }
            Op::CopyColdStore { shard, from, to } => {
                let players = self.cold_stores.get(&(shard, from)).cloned().unwrap_or_default();
                for (session, (version, bytes)) in players {
                    self.evict((shard, to), session, version, bytes);
                }
            }
            Op::Evict { shard, lineage, session, version, bytes } => {
                self.evict((shard, lineage), session, version, data[bytes].to_vec());
            }
            Op::Fetch { read, shard, lineage, session } => {
                let ids = (Included(session), Included(session));
                return Some(Event::Read(read, self.find((shard, lineage), ids, 1)));
            }
            Op::Scan { read, shard, lineage, after, limit } => {
                let ids = (after.map_or(Unbounded, Excluded), Unbounded);
                return Some(Event::Read(read, self.find((shard, lineage), ids, limit)));
            }
        }
        None
    }

    /// What a worker would start from.
    pub fn recovered(&self) -> Vec<Recovered> {
        self.journal.values().cloned().collect()
    }

    /// Every checkpoint, log and offline player, for a test to damage.
    pub fn contents(&mut self) -> Vec<&mut Vec<u8>> {
        let journal = self.journal.values_mut().flat_map(|it| [&mut it.checkpoint, &mut it.log]);
        let players = self.cold_stores.values_mut().flat_map(ColdStore::values_mut);
        journal.chain(players.map(|(_, bytes)| bytes)).collect()
    }

    fn evict(
        &mut self,
        cold_store: (ShardId, Lineage),
        session: SessionId,
        version: u128,
        bytes: Vec<u8>,
    ) {
        let cold_store = self.cold_stores.entry(cold_store).or_default();
        if cold_store.get(&session).is_none_or(|(kept, _)| *kept < version) {
            cold_store.insert(session, (version, bytes));
        }
    }

    fn find(
        &self,
        cold_store: (ShardId, Lineage),
        ids: (Bound<SessionId>, Bound<SessionId>),
        limit: usize,
    ) -> Vec<Evicted> {
        let found = self
            .cold_stores
            .get(&cold_store)
            .into_iter()
            .flat_map(|cold_store| cold_store.range(ids));
        found
            .take(limit)
            .map(|(&session, kept)| Evicted { session, version: kept.0, bytes: kept.1.clone() })
            .collect()
    }
}
