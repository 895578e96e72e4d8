//! What a worker asks of its disk, and what the disk answers.
//!
//! Each worker has a disk of its own, with two parts. The *journal* holds, for each shard, a
//! checkpoint and the log that follows it. A *cold store* holds a shard's offline players, and each
//! [`Lineage`] of the shard has its own. The disk never looks inside the bytes.

use std::ops::Range;

use surefoot_game::SessionId;
use surefoot_wire::ShardId;

/// Numbers a worker's batches from 1, in the order in which they must take effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchNumber(pub u64);

/// Pairs a read with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub u64);

/// Names one history of a shard. A takeover under an accepted loss begins another, and numbers it
/// with its epoch. Two versions of a player can be compared only within one lineage, so cold stores
/// of different lineages are never merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lineage(pub u32);

/// One request. Ranges point into [`Batch::bytes`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Op {
    /// Replaces the shard's checkpoint and empties its log, atomically. A worker does this at
    /// least every half minute for every shard that it holds, so old files can always go.
    Checkpoint { shard: ShardId, bytes: Range<usize> },
    /// Extends the log that follows the shard's checkpoint, atomically.
    Append { shard: ShardId, bytes: Range<usize> },
    /// Removes the shard's checkpoint, its log, and the cold store of this lineage only.
    Forget { shard: ShardId, lineage: Lineage },
    /// Keeps every player of the shard's cold store `from` in its cold store `to` as well.
    CopyColdStore { shard: ShardId, from: Lineage, to: Lineage },
    /// Removes a replica that the worker cannot use, with the cold stores of every lineage of its
    /// shard. First the disk keeps those cold stores and `bytes`, which are the rest of the
    /// replica, for an operator.
    SetAside { shard: ShardId, bytes: Range<usize> },
    /// Keeps an offline player, unless the cold store has that player at the same or a higher
    /// version.
    Evict {
        shard: ShardId,
        lineage: Lineage,
        session: SessionId,
        version: u128,
        bytes: Range<usize>,
    },
    /// Reads one offline player. It sees every earlier `Evict`, synced or not.
    Fetch { read: ReadId, shard: ShardId, lineage: Lineage, session: SessionId },
    /// Reads the shard's first `limit` offline players with an ID above `after`, in order of ID.
    /// It sees every earlier `Evict`, synced or not.
    Scan { read: ReadId, shard: ShardId, lineage: Lineage, after: Option<SessionId>, limit: usize },
}

impl Op {
    /// The part of the batch's bytes that it points to, if any.
    pub(crate) fn bytes_mut(&mut self) -> Option<&mut Range<usize>> {
        match self {
            Op::Checkpoint { bytes, .. }
            | Op::Append { bytes, .. }
            | Op::SetAside { bytes, .. }
            | Op::Evict { bytes, .. } => Some(bytes),
            Op::Forget { .. } | Op::CopyColdStore { .. } | Op::Fetch { .. } | Op::Scan { .. } => {
                None
            }
        }
    }
}

/// Requests that take effect in order. After a crash the disk holds a prefix of all the ops that
/// it was given, which includes every batch that it reported as synced.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// This batch's place in the order.
    pub number: BatchNumber,
    /// The requests.
    pub ops: Vec<Op>,
    /// The bytes that they point into.
    pub bytes: Vec<u8>,
}

/// An offline player, as the cold store keeps it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evicted {
    /// Who it is.
    pub session: SessionId,
    /// The version that [`Op::Evict`] was given.
    pub version: u128,
    /// The bytes that it was given.
    pub bytes: Vec<u8>,
}

/// An answer from the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// This batch and all before it would survive a loss of power.
    Synced(BatchNumber),
    /// The players that a `Fetch` (none or one) or a `Scan` found.
    Read(ReadId, Vec<Evicted>),
    /// The disk is full or broken, for the reason given. No other event will follow.
    Failed(String),
}

/// What a disk held for one shard when its worker started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// Which shard.
    pub shard: ShardId,
    /// Its last checkpoint.
    pub checkpoint: Vec<u8>,
    /// Everything appended since, joined together.
    pub log: Vec<u8>,
}
