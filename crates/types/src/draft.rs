//! Snapshots whose large command logs are yet to be written.
//!
//! One such log takes a millisecond, and a shard may have hundreds. So a worker only notes where each
//! goes, and shares it until its session changes it. The disk's thread writes it, or else a transfer
//! does, a little ahead of what it sends.

use std::ops::Range;
use std::sync::Arc;

use surefoot_wire::codec::{Reader, Writer};

use crate::commands::CommandLog;
use crate::disk::{Batch, Op};

/// A log of about this size is written in its place.
pub const MOST_WRITTEN_BYTES: usize = 4 << 10;

/// A log that is missing from a snapshot's bytes.
pub struct Hole {
    /// Where it belongs in those bytes.
    pub at: usize,
    /// What is to be written there.
    pub log: Arc<CommandLog>,
    /// Where its session ends.
    pub session_end: usize,
}

/// Appends that `part` of a snapshot's `bytes`, with the `holes` that it has.
pub fn fill(out: &mut Vec<u8>, bytes: &[u8], part: Range<usize>, holes: &[Hole]) {
    let mut done = part.start;
    for Hole { at, log, .. } in holes {
        out.put(&bytes[std::mem::replace(&mut done, *at)..*at]);
        CommandLog::write(out, log);
    }
    out.put(&bytes[done..part.end]);
}

/// About how many bytes these logs will take.
pub fn rough_bytes(holes: &[Hole]) -> usize {
    holes.iter().map(|it| it.log.rough_bytes()).sum()
}

/// A [`Batch`] that may take long to finish.
#[derive(Default)]
pub struct Draft {
    /// The ops, whose snapshots still have their holes.
    pub batch: Batch,
    /// The holes in the snapshots of these ops, counted from each snapshot's start.
    holes: Vec<(usize, Vec<Hole>)>,
    /// Shortens the batch's appends. That takes 2% of a worker's time, so it too is left to the disk's thread.
    pub thin: Option<fn(&mut Batch)>,
}

impl From<Batch> for Draft {
    fn from(batch: Batch) -> Draft {
        Draft { batch, holes: Vec::new(), thin: None }
    }
}

impl Draft {
    /// Adds an op whose snapshot has these holes.
    pub fn push(&mut self, op: Op, holes: Vec<Hole>) {
        if !holes.is_empty() {
            self.holes.push((self.batch.ops.len(), holes));
        }
        self.batch.ops.push(op);
    }

    /// The batch's place in the order.
    pub fn number(&self) -> crate::disk::BatchNumber {
        self.batch.number
    }

    /// About how much memory the batch will take.
    pub fn rough_bytes(&self) -> usize {
        let missing: usize = self.holes.iter().map(|(_, holes)| rough_bytes(holes)).sum();
        self.batch.bytes.len() + missing
    }

    /// How many ops the batch has.
    pub fn op_count(&self) -> usize {
        self.batch.ops.len()
    }

    /// Writes what is missing.
    pub fn finish(self) -> Batch {
        let Draft { mut batch, holes, thin } = self;
        if let Some(thin) = thin {
            thin(&mut batch);
        }
        for (nth, holes) in holes {
            let is_aside = matches!(batch.ops[nth], Op::SetAside { .. });
            let range = batch.ops[nth].bytes_mut().expect("an op with holes has bytes");
            let (drafted, start) = (batch.bytes[range.clone()].to_vec(), batch.bytes.len());
            if is_aside {
                let (mut reader, mut whole) = (Reader::new(&drafted), Vec::new());
                let snapshot = reader.blob().expect("a copy begins with its snapshot");
                fill(&mut whole, snapshot, 0..snapshot.len(), &holes);
                batch.bytes.put_blob(&whole);
                batch.bytes.put(reader.rest());
            } else {
                fill(&mut batch.bytes, &drafted, 0..drafted.len(), &holes);
            }
            *range = start..batch.bytes.len();
        }
        batch
    }
}
