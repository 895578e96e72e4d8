//! Gathering a worker's requests to its disk into batches, and noticing when the disk is stuck.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use surefoot_game::{Time, prefetch};
use surefoot_wire::ShardId;
use surefoot_wire::codec::Writer;

use super::by_shard::ByShard;
use crate::disk::{Batch, BatchNumber, Op};
use crate::draft::{Draft, Hole};
use crate::map::Incarnation;

/// A checkpoint up to this size is quicker to copy than a batch's memory is to replace.
const COPIED_BYTES: usize = 256 << 10;
/// A piece of log is fetched from memory this many before it is copied.
const PIECES_AHEAD: usize = 12;

pub(crate) struct DiskQueue {
    unwritten: Unwritten,
    /// What has been appended in this pass. A lock waits for every store before it, so a pass takes it once.
    unshared: Appends,
    /// The number that the unwritten requests will have as a batch.
    open: BatchNumber,
    /// Whether somebody is waiting for the open batch.
    urgent: bool,
    synced: BatchNumber,
    /// When each unsynced batch left.
    unsynced: VecDeque<(BatchNumber, Time)>,
    failed: bool,
    is_full: bool,
}

/// All that a worker has logged, and not yet handed to its disk.
///
/// Every entry is here before the worker confirms it, and the worker never calls the game while it
/// holds the lock. So another thread can save a worker that is stuck in the game's code.
#[derive(Clone)]
pub struct Unwritten(Arc<Mutex<OpenBatch>>);

struct OpenBatch {
    by: Incarnation,
    draft: Draft,
    /// What follows the batch in the shards' logs. A log grows in every pass, and would otherwise
    /// take an op each time.
    appends: Appends,
    by_shard: ByShard<Piece>,
    /// Batches were dropped if the disk has failed, and no op may be written after such a gap.
    has_failed: bool,
}

/// Pieces of many shards' logs, end to end. A buffer for each shard would have left the cache by
/// the next pass.
#[derive(Default)]
struct Appends {
    pieces: Vec<Piece>,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Piece {
    shard: ShardId,
    len: u32,
    start: usize,
}

impl Appends {
    fn bytes_of(&self, piece: &Piece) -> &[u8] {
        &self.bytes[piece.start..][..piece.len as usize]
    }

    #[inline]
    fn push(&mut self, shard: ShardId, log: &[u8]) {
        self.pieces.push(Piece { shard, len: log.len() as u32, start: self.bytes.len() });
        self.bytes.put(log);
    }

    fn move_to(&mut self, other: &mut Appends) {
        let moved = |it: Piece| Piece { start: it.start + other.bytes.len(), ..it };
        other.pieces.extend(self.pieces.drain(..).map(moved));
        other.bytes.append(&mut self.bytes);
    }

    fn remove(&mut self, shard: ShardId) {
        self.pieces.retain(|it| it.shard != shard);
    }
}

impl Unwritten {
    /// The worker's last batch. Once that is synced, the disk proves all that the worker confirmed.
    ///
    /// It must follow every batch of [`crate::Worker::poll_disk`], and nothing that the worker puts
    /// in its outbox afterwards may be sent.
    pub fn seal(&self) -> Batch {
        let mut open = self.lock();
        let mut batch = open.take(Batch::default()).finish();
        batch.ops.push(Op::Seal { by: open.by });
        batch.ops.retain(|_| !open.has_failed);
        batch
    }

    fn lock(&self) -> MutexGuard<'_, OpenBatch> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl OpenBatch {
    fn is_empty(&self) -> bool {
        self.draft.batch.ops.is_empty() && self.appends.pieces.is_empty()
    }

    /// `next` lends its memory to the batch after this one.
    fn take(&mut self, mut next: Batch) -> Draft {
        next.number = BatchNumber(self.draft.number().0 + 1);
        next.ops.clear();
        next.bytes.clear();
        let mut draft = std::mem::replace(&mut self.draft, next.into());
        let batch = &mut draft.batch;
        let appends = &mut self.appends;
        let sorted = self.by_shard.sort(&appends.pieces, |it| it.shard);
        let mut ahead = sorted.iter().skip(PIECES_AHEAD);
        for pieces in sorted.chunk_by(|one, next| one.shard == next.shard) {
            let bytes = put(batch, |out| {
                for piece in pieces {
                    ahead.next().inspect(|it| prefetch(appends.bytes_of(it)));
                    out.put(appends.bytes_of(piece));
                }
            });
            batch.ops.push(Op::Append { shard: pieces[0].shard, bytes });
        }
        appends.pieces.clear();
        appends.bytes.clear();
        draft
    }

    fn checkpoint(&mut self, shard: ShardId, write: impl FnOnce(&mut Vec<u8>) -> Vec<Hole>) {
        let mut holes = Vec::new();
        let bytes = put(&mut self.draft.batch, |out| holes = write(out));
        holes.iter_mut().for_each(|it| it.at -= bytes.start);
        self.draft.push(Op::Checkpoint { shard, bytes }, holes);
        self.appends.remove(shard);
    }
}

fn put(batch: &mut Batch, write: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
    let start = batch.bytes.len();
    write(&mut batch.bytes);
    start..batch.bytes.len()
}

impl DiskQueue {
    pub fn new(by: Incarnation) -> DiskQueue {
        let batch = Batch { number: BatchNumber(1), ..Batch::default() };
        let (appends, by_shard) = Default::default();
        let open = OpenBatch { by, draft: batch.into(), appends, by_shard, has_failed: false };
        DiskQueue {
            unwritten: Unwritten(Arc::new(Mutex::new(open))),
            unshared: Appends::default(),
            open: BatchNumber(1),
            urgent: true,
            synced: BatchNumber(0),
            unsynced: VecDeque::new(),
            failed: false,
            is_full: false,
        }
    }

    pub fn open_batch(&self) -> BatchNumber {
        self.open
    }

    pub fn unwritten(&self) -> Unwritten {
        self.unwritten.clone()
    }

    /// Lets a seal have all that has been appended. Nothing may be confirmed before that.
    pub fn end_pass(&mut self) {
        drop(self.lock());
    }

    fn lock(&mut self) -> MutexGuard<'_, OpenBatch> {
        let mut open = self.unwritten.lock();
        self.unshared.move_to(&mut open.appends);
        open
    }

    #[inline]
    pub fn is_synced(&self, batch: BatchNumber) -> bool {
        batch <= self.synced
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }

    /// Whether it has failed or is full, so that a restart might lose all that it is given.
    #[inline]
    pub fn keeps_nothing(&self) -> bool {
        self.failed || self.is_full
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// How long the oldest unsynced batch has been waiting.
    pub fn delay(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |(_, left_at)| now - *left_at)
    }

    /// This worker did not run for `gap`, and nor did its disk's threads.
    pub fn excuse(&mut self, now: Time, gap: Duration) {
        self.unsynced.iter_mut().for_each(|(_, left_at)| *left_at = now.min(*left_at + gap));
    }

    pub fn handle_synced(&mut self, batch: BatchNumber) {
        (self.synced, self.is_full) = (self.synced.max(batch), false);
        while self.unsynced.pop_front_if(|(number, _)| *number <= batch).is_some() {}
    }

    pub fn handle_full(&mut self) {
        self.is_full = true;
    }

    pub fn fail(&mut self) {
        self.is_full = false;
        (self.failed, self.unwritten.lock().has_failed) = (true, true);
        self.unsynced.clear();
    }

    /// Lets the open batch go at the end of this pass, if there is anything in it.
    pub fn hurry(&mut self) {
        self.urgent = self.urgent || !self.lock().is_empty();
    }

    pub fn poll(&mut self, now: Time, empty: impl FnOnce() -> Batch) -> Option<Draft> {
        if !std::mem::take(&mut self.urgent) {
            return None;
        }
        let next = if self.failed { Batch::default() } else { empty() };
        let draft = self.lock().take(next);
        self.open = BatchNumber(draft.number().0 + 1);
        let draft = (!self.failed).then_some(draft)?;
        self.unsynced.push_back((draft.number(), now));
        Some(draft)
    }

    /// `write` appends a snapshot, and returns what it has left out.
    pub fn checkpoint(&mut self, shard: ShardId, write: impl FnOnce(&mut Vec<u8>) -> Vec<Hole>) {
        self.lock().checkpoint(shard, write);
    }

    /// [`DiskQueue::checkpoint`] for one that is already drafted, and the `log` that has followed it
    /// since. A large one is not copied: it becomes the start of the open batch's bytes.
    pub fn adopt_checkpoint(
        &mut self,
        shard: ShardId,
        (mut snapshot, holes): (Vec<u8>, Vec<Hole>),
        log: &[u8],
    ) {
        let (mut open, len) = (self.lock(), snapshot.len());
        let batch = &mut open.draft.batch;
        let bytes = if len <= COPIED_BYTES.max(batch.bytes.len()) {
            put(batch, |out| out.put(&snapshot))
        } else {
            snapshot.put(&batch.bytes);
            batch.bytes = snapshot;
            for bytes in batch.ops.iter_mut().filter_map(Op::bytes_mut) {
                *bytes = bytes.start + len..bytes.end + len;
            }
            0..len
        };
        open.draft.push(Op::Checkpoint { shard, bytes }, holes);
        open.appends.remove(shard);
        if !log.is_empty() {
            open.appends.push(shard, log);
        }
    }

    #[inline]
    pub fn append(&mut self, shard: ShardId, log: &[u8]) {
        self.unshared.push(shard, log);
    }

    pub fn forget(&mut self, shard: ShardId) {
        let mut open = self.lock();
        open.draft.batch.ops.push(Op::Forget { shard });
        open.appends.remove(shard);
    }

    /// Sets a shard aside, with the state that a log was to be applied to, and that log.
    pub fn set_aside(
        &mut self,
        shard: ShardId,
        (checkpoint, holes): (&[u8], Vec<Hole>),
        log: &[u8],
    ) {
        let draft = &mut self.unwritten.lock().draft;
        let bytes = put(&mut draft.batch, |out| {
            out.put_blob(checkpoint);
            out.put(log);
        });
        draft.push(Op::SetAside { shard, bytes }, holes);
        self.urgent = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ops_keep_their_bytes_and_order_around_a_large_checkpoint() {
        let (mut queue, large) = (DiskQueue::new(Incarnation(1)), vec![2; COPIED_BYTES + 1]);
        queue.checkpoint(ShardId(1), |out| {
            out.put(&[1; 3]);
            Vec::new()
        });
        queue.append(ShardId(2), &[9; 5]);
        queue.adopt_checkpoint(ShardId(2), (large.clone(), Vec::new()), &[3]);
        queue.append(ShardId(2), &[3; 3]);
        queue.end_pass();
        let Batch { mut ops, bytes, .. } = queue.unwritten().seal();
        let written =
            Vec::from_iter(ops.iter_mut().flat_map(Op::bytes_mut).map(|it| &bytes[it.clone()]));
        assert_eq!(written, [&[1; 3][..], &large, &[3; 4]]);
    }
}
