//! What a worker asks of its disk, and what the disk answers.
//!
//! Each worker has a disk of its own. It holds, for each shard, a checkpoint and the log that follows
//! it. The disk never looks inside the bytes.

use std::ops::Range;

use surefoot_wire::ShardId;

use crate::map::Incarnation;

/// Numbers a worker's batches from 1, in the order in which they must take effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchNumber(pub u64);

/// One request. Ranges point into [`Batch::bytes`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Op {
    /// Replaces the shard's checkpoint and empties its log, atomically. A worker does this at
    /// least every half minute for every shard that it holds, so old files can always go.
    Checkpoint { shard: ShardId, bytes: Range<usize> },
    /// Extends the log that follows the shard's checkpoint, atomically.
    Append { shard: ShardId, bytes: Range<usize> },
    /// Removes the shard's checkpoint and its log.
    Forget { shard: ShardId },
    /// Keeps `bytes`, which are a replica that the worker cannot use, for an operator.
    SetAside { shard: ShardId, bytes: Range<usize> },
    /// From an incarnation that knew that it was ending: it confirmed nothing that the ops
    /// before this one lack. It holds for each shard until that shard's next checkpoint.
    Seal { by: Incarnation },
}

impl Op {
    /// The part of the batch's bytes that it points to, if any.
    pub fn bytes_mut(&mut self) -> Option<&mut Range<usize>> {
        match self {
            Op::Checkpoint { bytes, .. }
            | Op::Append { bytes, .. }
            | Op::SetAside { bytes, .. } => Some(bytes),
            Op::Forget { .. } | Op::Seal { .. } => None,
        }
    }
}

/// Requests that take effect in order. After a crash the disk holds a prefix of each shard's
/// ops, which includes every batch that it reported as synced.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// This batch's place in the order.
    pub number: BatchNumber,
    /// The requests.
    pub ops: Vec<Op>,
    /// The bytes that they point into.
    pub bytes: Vec<u8>,
}

/// An answer from the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// This batch and all before it would survive a loss of power.
    Synced(BatchNumber),
    /// A write has found no room, or too many wait. None is lost, and the next [`Event::Synced`] ends this.
    Full,
    /// The disk is broken, for the reason given. No other event will follow.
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
    /// Who gave the last [`Op::Seal`] since that checkpoint.
    pub sealed_by: Option<Incarnation>,
}
