//! What each [`Op`] means, as code: the disk of the simulator, the fuzzers and the tests.

use std::collections::BTreeMap;

use surefoot_wire::ShardId;

use crate::disk::{Batch, Event, Op, Recovered};

/// A disk that is never slow, and loses nothing.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    journal: BTreeMap<ShardId, Recovered>,
    /// The bytes of each [`Op::SetAside`].
    pub set_aside: Vec<Vec<u8>>,
}

impl MemoryDisk {
    /// Carries out a batch, and returns its sync.
    pub fn submit(&mut self, batch: &Batch) -> Event {
        batch.ops.iter().for_each(|op| self.apply(op, &batch.bytes));
        Event::Synced(batch.number)
    }

    /// Carries out one op, whose ranges point into `data`.
    ///
    /// # Panics
    /// If it appends to a shard that has no checkpoint, which no worker may do.
    pub fn apply(&mut self, op: &Op, data: &[u8]) {
        match op.clone() {
            Op::Checkpoint { shard, bytes } => {
                let checkpoint = data[bytes].to_vec();
                let held = Recovered { shard, checkpoint, log: Vec::new(), sealed_by: None };
                self.journal.insert(shard, held);
            }
            Op::Append { shard, bytes } => {
                let kept = self.journal.get_mut(&shard).expect("an append follows a checkpoint");
                kept.log.extend_from_slice(&data[bytes]);
            }
            Op::Forget { shard } => drop(self.journal.remove(&shard)),
            Op::Seal { by } => self.journal.values_mut().for_each(|it| it.sealed_by = Some(by)),
            Op::SetAside { bytes, .. } => self.set_aside.push(data[bytes].to_vec()),
        }
    }

    /// What a worker would start from.
    pub fn recovered(&self) -> Vec<Recovered> {
        self.journal.values().cloned().collect()
    }

    /// Every checkpoint and log, for a test to damage.
    pub fn contents(&mut self) -> Vec<&mut Vec<u8>> {
        self.journal.values_mut().flat_map(|it| [&mut it.checkpoint, &mut it.log]).collect()
    }
}
