//! The batches that the journal has yet to write. A disk that is far behind has less to do, not more:
//! it leaves out whatever a later checkpoint among them replaces.

use std::collections::{BTreeMap, VecDeque};

use surefoot_types::disk::{Batch, BatchNumber, Op};
use surefoot_types::draft::Draft;
use surefoot_wire::ShardId;

#[derive(Default)]
pub(crate) struct Backlog {
    drafts: VecDeque<Draft>,
    /// The batch of each shard's last checkpoint.
    checkpoints: BTreeMap<ShardId, BatchNumber>,
    /// A seal vouches for all ops before it, so no checkpoint after one stands in for those.
    is_sealed: bool,
    /// The shards whose ops are being left out, each since that batch. A log with a gap would be no log.
    gaps: BTreeMap<ShardId, BatchNumber>,
}

impl Backlog {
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
        self.drafts.push_back(draft);
    }

    pub fn pop(&mut self) -> Option<Draft> {
        self.drafts.pop_front()
    }

    /// Must be given each batch in turn. It begins to leave a shard's ops out only if `is_far_behind`,
    /// or if a seal is waiting.
    pub fn thin(&mut self, batch: &mut Batch, is_far_behind: bool) {
        let is_hurried = is_far_behind || self.is_sealed;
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

    /// The last batch that would survive a loss of power, once all up to `thinned` are written.
    pub fn covered(&self, thinned: BatchNumber) -> BatchNumber {
        self.gaps.values().min().map_or(thinned, |first| BatchNumber(first.0 - 1))
    }
}
