//! The batches that the journal has yet to write. A disk that is far behind has less to do, not more:
//! it leaves out whatever a later checkpoint among them replaces.

use std::collections::{BTreeMap, VecDeque};

use surefoot_types::disk::{Batch, BatchNumber, Op};
use surefoot_types::draft::Draft;
use surefoot_wire::ShardId;

use crate::shared::footprint;

/// After a stall, the backlog goes out in frames of about this size so that its memory goes too.
const FRAME_BYTES: usize = 4 << 20;
/// A disk is far behind once its backlog is over one part in so many of the most that it may have.
const FAR_BEHIND: usize = 8;

/// What waits for one disk. It does no I/O, so the simulator's disks have one too.
#[derive(Default)]
pub struct Backlog {
    drafts: VecDeque<Draft>,
    bytes: usize,
    /// The batch of each shard's last checkpoint.
    checkpoints: BTreeMap<ShardId, BatchNumber>,
    /// A seal vouches for all ops before it, so no checkpoint after one stands in for those.
    is_sealed: bool,
    /// The shards whose ops are being left out, each since that batch. A log with a gap would be no log.
    gaps: BTreeMap<ShardId, BatchNumber>,
}

/// What one write and one sync make durable.
pub struct Frame {
    /// What its batches had added to the backlog.
    pub backlog_bytes: usize,
    /// The last batch that would survive a loss of power, once it is synced.
    pub covered: BatchNumber,
}

impl Backlog {
    /// Takes the worker's next batch.
    pub fn push(&mut self, draft: Draft) {
        for op in &draft.batch.ops {
            match op {
                Op::Checkpoint { shard, .. } if !self.is_sealed => {
                    self.checkpoints.insert(*shard, draft.number());
                }
                Op::Seal { .. } => self.is_sealed = true,
                _ => {}
            }
        }
        self.bytes += footprint(&draft);
        self.drafts.push_back(draft);
    }

    /// Whether no batch waits.
    pub fn is_empty(&self) -> bool {
        self.drafts.is_empty()
    }

    /// Adds the next frame's batches to `batches`, for a disk that fails once `most_bytes` wait.
    pub fn pop_frame(&mut self, most_bytes: usize, batches: &mut Vec<Batch>) -> Option<Frame> {
        let (before, mut last) = (self.bytes, None);
        let is_hurried = self.is_sealed || before > most_bytes / FAR_BEHIND;
        while before - self.bytes < FRAME_BYTES
            && let Some(draft) = self.drafts.pop_front()
        {
            (self.bytes, last) = (self.bytes - footprint(&draft), Some(draft.number()));
            let mut batch = draft.finish();
            self.thin(&mut batch, is_hurried);
            batches.push(batch);
        }
        let covered = self.gaps.values().min().map_or(last?, |first| BatchNumber(first.0 - 1));
        Some(Frame { backlog_bytes: before - self.bytes, covered })
    }

    /// It begins to leave a shard's ops out only if it `is_hurried`.
    fn thin(&mut self, batch: &mut Batch, is_hurried: bool) {
        batch.ops.retain(|op| {
            let (Op::Checkpoint { shard, .. } | Op::Append { shard, .. }) = op else { return true };
            if is_hurried && self.checkpoints.get(shard) > Some(&batch.number) {
                self.gaps.entry(*shard).or_insert(batch.number);
            } else if matches!(op, Op::Checkpoint { .. }) {
                self.gaps.remove(shard);
            }
            !self.gaps.contains_key(shard)
        });
    }
}
