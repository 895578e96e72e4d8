//! The contract in a few lines of memory, and random scripts to hold the disk to it.

use std::collections::BTreeMap;

use proptest::prelude::*;
use surefoot_types::disk::{Batch, Op, Recovered};
use surefoot_types::map::Incarnation;
use surefoot_wire::ShardId;

const SHARDS: u16 = 3;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    shards: BTreeMap<ShardId, Recovered>,
}

impl Model {
    pub fn apply(&mut self, batch: &Batch) {
        for op in batch.ops.clone() {
            match op {
                Op::Checkpoint { shard, bytes } => {
                    let checkpoint = batch.bytes[bytes].to_vec();
                    self.shards.insert(
                        shard,
                        Recovered { shard, checkpoint, log: vec![], sealed_by: None },
                    );
                }
                Op::Append { shard, bytes } => {
                    self.shards.entry(shard).and_modify(|it| it.log.extend(&batch.bytes[bytes]));
                }
                Op::Forget { shard } => _ = self.shards.remove(&shard),
                Op::Seal { by } => self.shards.values_mut().for_each(|it| it.sealed_by = Some(by)),
                Op::SetAside { .. } => {}
            }
        }
    }

    pub fn contents(&self) -> Vec<Recovered> {
        self.shards.values().cloned().collect()
    }
}

pub fn batch(ops: Vec<Op>, length: usize, seed: u8) -> Batch {
    let bytes = (0..length).map(|index| (index % 251) as u8 ^ seed).collect();
    Batch { ops, bytes, ..Batch::default() }
}

/// Few shards, so that ops often meet.
pub fn any_batches(most: usize) -> impl Strategy<Value = Vec<Batch>> {
    const LENGTH: usize = 9000;
    let op = (0..8u8, 0..SHARDS, 0..LENGTH).prop_map(|(kind, shard, start)| {
        let (shard, bytes) = (ShardId(shard), start..LENGTH);
        match kind {
            0..3 => Op::Checkpoint { shard, bytes },
            3..6 => Op::Append { shard, bytes },
            6 => Op::Forget { shard },
            _ => Op::Seal { by: Incarnation(start as u32) },
        }
    });
    let one = (prop::collection::vec(op, 0..5), any::<u8>());
    prop::collection::vec(one.prop_map(|(ops, seed)| batch(ops, LENGTH, seed)), 1..most)
}
