//! Gathering a worker's requests to its disk into batches, and noticing when the disk is stuck.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use surefoot_game::{Game, SessionId, Time};
use surefoot_wire::ShardId;
use surefoot_wire::codec::Writer;

use crate::disk::{Batch, BatchNumber, Lineage, Op, ReadId};
use crate::state::session::Session;

/// Past this many unsynced bytes, snapshots from peers must wait.
const BACKLOG_BYTES: usize = 16 << 20;
/// A checkpoint up to this size is quicker to copy than a batch's memory is to replace.
const COPIED_BYTES: usize = 256 << 10;

pub(crate) struct DiskQueue {
    open: Batch,
    /// Whether somebody is waiting for the open batch.
    urgent: bool,
    synced: BatchNumber,
    /// When each unsynced batch left, and its size.
    unsynced: VecDeque<(BatchNumber, Time, usize)>,
    reads: u64,
    /// The unanswered reads of single players, and when each left.
    fetches: VecDeque<(ReadId, Time)>,
    failed: bool,
}

/// A read's ID names its shard, so that its answer needs no table to find its way back.
pub(crate) fn shard_of(read: ReadId) -> ShardId {
    ShardId(read.0 as u16)
}

impl DiskQueue {
    pub fn new() -> DiskQueue {
        DiskQueue {
            open: Batch { number: BatchNumber(1), ..Batch::default() },
            urgent: true,
            synced: BatchNumber(0),
            unsynced: VecDeque::new(),
            reads: 0,
            fetches: VecDeque::new(),
            failed: false,
        }
    }

    pub fn open_batch(&self) -> BatchNumber {
        self.open.number
    }

    #[inline]
    pub fn is_synced(&self, batch: BatchNumber) -> bool {
        batch <= self.synced
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }

    /// How long the oldest unsynced batch has been waiting.
    pub fn delay(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |(_, left_at, _)| now - *left_at)
    }

    /// How long a login or a command has been waiting for its player behind a batch that has not
    /// synced. A disk that syncs is not stuck, however long its queue of reads.
    pub fn fetch_delay(&self, now: Time) -> Duration {
        let waited = self.fetches.front().map_or(Duration::ZERO, |(_, left_at)| now - *left_at);
        waited.min(self.delay(now))
    }

    pub fn handle_read(&mut self, read: ReadId) {
        if let Some(at) = self.fetches.iter().position(|(it, _)| *it == read) {
            self.fetches.remove(at);
        }
    }

    /// This worker did not run for `gap`, and nor did its disk's threads.
    pub fn excuse(&mut self, now: Time, gap: Duration) {
        self.unsynced.iter_mut().for_each(|(_, left_at, _)| *left_at = now.min(*left_at + gap));
    }

    pub fn is_backlogged(&self) -> bool {
        self.unsynced.iter().map(|(.., bytes)| bytes).sum::<usize>() > BACKLOG_BYTES
    }

    pub fn handle_synced(&mut self, batch: BatchNumber) {
        self.synced = self.synced.max(batch);
        while self.unsynced.pop_front_if(|(number, ..)| *number <= batch).is_some() {}
    }

    pub fn fail(&mut self) {
        self.failed = true;
        self.unsynced.clear();
        self.fetches.clear();
    }

    /// Lets the open batch go at the end of this pass, if there is anything in it.
    pub fn hurry(&mut self) {
        self.urgent |= !self.open.ops.is_empty();
    }

    pub fn poll(&mut self, now: Time, empty: impl FnOnce() -> Batch) -> Option<Batch> {
        if !std::mem::take(&mut self.urgent) {
            return None;
        }
        let mut next = if self.failed { Batch::default() } else { empty() };
        next.number = BatchNumber(self.open.number.0 + 1);
        next.ops.clear();
        next.bytes.clear();
        let batch = Some(std::mem::replace(&mut self.open, next)).filter(|_| !self.failed)?;
        self.unsynced.push_back((batch.number, now, batch.bytes.len()));
        self.fetches.extend(batch.ops.iter().filter_map(|op| match op {
            Op::Fetch { read, .. } => Some((*read, now)),
            _ => None,
        }));
        Some(batch)
    }

    /// Batches were dropped if the disk has failed, and no op may be written after such a gap: a
    /// checkpoint would vouch for a cold store that lacks the players evicted to it.
    pub fn into_last_batch(mut self) -> Batch {
        if self.failed {
            self.open.ops.clear();
        }
        self.open
    }

    pub fn checkpoint(&mut self, shard: ShardId, write: impl FnOnce(&mut Vec<u8>)) {
        let bytes = self.put(write);
        self.open.ops.push(Op::Checkpoint { shard, bytes });
    }

    /// [`DiskQueue::checkpoint`] for one that is already written. A large one is not copied: it
    /// becomes the start of the open batch's bytes.
    pub fn adopt_checkpoint(&mut self, shard: ShardId, mut snapshot: Vec<u8>) {
        let len = snapshot.len();
        if len <= COPIED_BYTES.max(self.open.bytes.len()) {
            return self.checkpoint(shard, |out| out.put(&snapshot));
        }
        snapshot.put(&self.open.bytes);
        self.open.bytes = snapshot;
        for bytes in self.open.ops.iter_mut().filter_map(Op::bytes_mut) {
            *bytes = bytes.start + len..bytes.end + len;
        }
        self.open.ops.push(Op::Checkpoint { shard, bytes: 0..len });
    }

    pub fn append(&mut self, shard: ShardId, log: &[u8]) {
        let bytes = self.put(|out| out.extend_from_slice(log));
        self.open.ops.push(Op::Append { shard, bytes });
    }

    pub fn evict<G: Game>(&mut self, shard: ShardId, lineage: Lineage, session: &Session<G>) {
        let bytes = self.put(|out| session.write(out));
        let (version, session) = (session.version(), session.id);
        self.open.ops.push(Op::Evict { shard, lineage, session, version, bytes });
    }

    /// Keeps an offline player as another disk had it, whether or not it can be read.
    pub fn keep(&mut self, shard: ShardId, lineage: Lineage, player: (SessionId, u128, &[u8])) {
        let (session, version, bytes) = player;
        let bytes = self.put(|out| out.put(bytes));
        self.open.ops.push(Op::Evict { shard, lineage, session, version, bytes });
    }

    pub fn copy_cold_store(&mut self, shard: ShardId, from: Lineage, to: Lineage) {
        self.open.ops.push(Op::CopyColdStore { shard, from, to });
    }

    pub fn forget(&mut self, shard: ShardId, lineage: Lineage) {
        self.open.ops.push(Op::Forget { shard, lineage });
    }

    /// Sets a shard aside, with the state that a log was to be applied to, and that log.
    pub fn set_aside(&mut self, shard: ShardId, checkpoint: &[u8], log: &[u8]) {
        let bytes = self.put(|out| {
            out.put_blob(checkpoint);
            out.put(log);
        });
        self.open.ops.push(Op::SetAside { shard, bytes });
        self.urgent = true;
    }

    pub fn fetch(&mut self, shard: ShardId, lineage: Lineage, session: SessionId) -> ReadId {
        self.read(shard, |read| Op::Fetch { read, shard, lineage, session })
    }

    pub fn scan(
        &mut self,
        shard: ShardId,
        lineage: Lineage,
        after: Option<SessionId>,
        limit: usize,
    ) -> ReadId {
        self.read(shard, |read| Op::Scan { read, shard, lineage, after, limit })
    }

    fn read(&mut self, shard: ShardId, op: impl FnOnce(ReadId) -> Op) -> ReadId {
        self.reads += 1;
        let read = ReadId(self.reads << 16 | u64::from(shard.0));
        self.open.ops.push(op(read));
        self.urgent = true;
        read
    }

    fn put(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
        let start = self.open.bytes.len();
        write(&mut self.open.bytes);
        start..self.open.bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ops_keep_their_bytes_and_order_around_a_large_checkpoint() {
        let (mut queue, large) = (DiskQueue::new(), vec![2; COPIED_BYTES + 1]);
        queue.append(ShardId(1), &[1; 3]);
        queue.adopt_checkpoint(ShardId(2), large.clone());
        queue.append(ShardId(2), &[3; 4]);
        let Batch { mut ops, bytes, .. } = queue.into_last_batch();
        let written =
            Vec::from_iter(ops.iter_mut().flat_map(Op::bytes_mut).map(|it| &bytes[it.clone()]));
        assert_eq!(written, [&[1; 3][..], &large, &[3; 4]]);
    }
}
