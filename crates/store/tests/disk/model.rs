//! The contract in a few lines of memory, and random scripts to hold the store to it.

use std::collections::BTreeMap;

use proptest::prelude::*;
use surefoot_game::SessionId;
use surefoot_node::disk::{Batch, Event, Evicted, Lineage, Op, ReadId, Recovered};
use surefoot_wire::ShardId;

pub const SHARDS: u16 = 3;

/// Every vault that a test may write to.
pub fn vaults() -> impl Iterator<Item = (ShardId, Lineage)> {
    (0..SHARDS).flat_map(|shard| [0, 1].map(|lineage| (ShardId(shard), Lineage(lineage))))
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    shards: BTreeMap<ShardId, Recovered>,
    players: BTreeMap<(ShardId, Lineage, SessionId), (u128, Vec<u8>)>,
}

/// All that can be seen of a disk: its shards, and the offline players in each of its [`vaults`].
pub type Contents = (Vec<Recovered>, Vec<Vec<Evicted>>);

impl Model {
    /// Applies a batch, and returns the answers to its reads.
    pub fn apply(&mut self, batch: &Batch) -> Vec<Event> {
        let mut answers = Vec::new();
        for op in batch.ops.clone() {
            match op {
                Op::Checkpoint { shard, bytes } => {
                    let checkpoint = batch.bytes[bytes].to_vec();
                    self.shards.insert(shard, Recovered { shard, checkpoint, log: vec![] });
                }
                Op::Append { shard, bytes } => {
                    self.shards.entry(shard).and_modify(|it| it.log.extend(&batch.bytes[bytes]));
                }
                Op::SetAside { shard, .. } => {
                    self.shards.remove(&shard);
                    self.players.retain(|key, _| key.0 != shard);
                }
                Op::Forget { shard, lineage } => {
                    self.shards.remove(&shard);
                    self.players.retain(|key, _| (key.0, key.1) != (shard, lineage));
                }
                Op::CopyColdStore { shard, from, to } => {
                    for (key, (version, bytes)) in self.players.clone() {
                        if (key.0, key.1) == (shard, from) {
                            self.evict((shard, to, key.2), version, bytes);
                        }
                    }
                }
                Op::Evict { shard, lineage, session, version, bytes } => {
                    self.evict((shard, lineage, session), version, batch.bytes[bytes].into());
                }
                Op::Fetch { read, shard, lineage, session } => {
                    let found = self.evicted(shard, lineage).filter(|it| it.session == session);
                    answers.push(Event::Read(read, found.collect()));
                }
                Op::Scan { read, shard, lineage, after, limit } => {
                    let found = self.evicted(shard, lineage).filter(|it| Some(it.session) > after);
                    answers.push(Event::Read(read, found.take(limit).collect()));
                }
            }
        }
        answers
    }

    pub fn contents(&self) -> Contents {
        let players = vaults().map(|(shard, lineage)| self.evicted(shard, lineage).collect());
        (self.shards.values().cloned().collect(), players.collect())
    }

    fn evict(&mut self, key: (ShardId, Lineage, SessionId), version: u128, bytes: Vec<u8>) {
        if self.players.get(&key).is_none_or(|held| held.0 < version) {
            self.players.insert(key, (version, bytes));
        }
    }

    fn evicted(&self, shard: ShardId, lineage: Lineage) -> impl Iterator<Item = Evicted> {
        let players =
            self.players.iter().filter(move |(key, _)| (key.0, key.1) == (shard, lineage));
        players.map(|(key, held)| Evicted {
            session: key.2,
            version: held.0,
            bytes: held.1.clone(),
        })
    }
}

pub fn batch(ops: Vec<Op>, length: usize, seed: u8) -> Batch {
    let bytes = (0..length).map(|index| (index % 251) as u8 ^ seed).collect();
    Batch { ops, bytes, ..Batch::default() }
}

/// Few shards, sessions and versions, so that ops often meet.
pub fn any_batches(most: usize) -> impl Strategy<Value = Vec<Batch>> {
    const LENGTH: usize = 9000;
    let session = prop_oneof![0..4u64, Just(u64::MAX)].prop_map(SessionId);
    let parts = (0..15u8, 0..SHARDS, session, 0..4u128, 0..LENGTH, any::<u64>());
    let op = parts.prop_map(|(kind, shard, session, version, start, read)| {
        let (shard, bytes, read) = (ShardId(shard), start..LENGTH, ReadId(read));
        let [lineage, other] = [0, 1].map(|it| Lineage((read.0 as u32 ^ it) % 2));
        match kind {
            0..3 => Op::Checkpoint { shard, bytes },
            3..6 => Op::Append { shard, bytes },
            6 => Op::Forget { shard, lineage },
            7..11 => Op::Evict { shard, lineage, session, version, bytes },
            11 => Op::Fetch { read, shard, lineage, session },
            14 => Op::CopyColdStore { shard, from: lineage, to: other },
            _ => Op::Scan {
                read,
                shard,
                lineage,
                after: (kind == 12).then_some(session),
                limit: start % 4,
            },
        }
    });
    let one = (prop::collection::vec(op, 0..5), any::<u8>());
    prop::collection::vec(one.prop_map(|(ops, seed)| batch(ops, LENGTH, seed)), 1..most)
}
