//! Leaving out of the disk's log the digests that no recovery can need.
//!
//! Any entry may be the last that a follower gets, so each has digests, and they are two fifths of the
//! log. But a disk takes several ticks of a shard's log at once or not at all, and only a session's last
//! digest counts. So a batch of inputs whose sessions all step again in the same write loses its digests.

use std::ops::Range;

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::digest::StateDigest;

use super::entry::Entry;
use super::input_batch::distinct;
use crate::disk::{Batch, Op};

/// Thins the appends of a batch, which must be the last of its bytes, and in order.
pub(crate) fn thin<G: Game>(batch: &mut Batch) {
    let (mut thinner, mut thinned_end) = (Thinner::default(), None);
    for op in &mut batch.ops {
        let Op::Append { bytes: append, .. } = op else { continue };
        let end = thinned_end.get_or_insert(append.start);
        let (start, mut from) = (*end, append.start);
        thinner.find_cuts::<G>(&batch.bytes[append.clone()]);
        for cut in thinner.cuts.drain(..).rev() {
            // The first byte of the cut stays, to be the count of digests.
            let kept = from..append.start + cut.start + 1;
            batch.bytes.copy_within(kept.clone(), *end);
            (from, *end) = (append.start + cut.end, *end + kept.len());
            batch.bytes[*end - 1] = 0;
        }
        batch.bytes.copy_within(from..append.end, *end);
        *end += append.end - from;
        *append = start..*end;
    }
    batch.bytes.truncate(thinned_end.unwrap_or(usize::MAX));
}

/// It holds only scratch space.
#[derive(Default)]
struct Thinner {
    slots: Vec<Slot>,
    /// By slot: whether a later batch of this write has it.
    steps_again: Vec<bool>,
    /// The needless digests of this write with their counts, last first.
    cuts: Vec<Range<usize>>,
}

impl Thinner {
    /// `log` is whole entries, which the disk must take atomically.
    fn find_cuts<G: Game>(&mut self, log: &[u8]) {
        let (mut entries, mut batches) = (Reader::new(log), Vec::with_capacity(64));
        while let Some(Ok(entry)) = Entry::<G>::read(&mut entries) {
            if let Entry::Inputs(batch) = entry {
                batches.push((batch, log.len() - entries.rest().len()));
            }
        }
        self.steps_again.clear();
        for (batch, end) in batches.into_iter().rev() {
            batch.read_slots(&mut self.slots);
            let mut is_needless = true;
            for at in self.slots.iter().map(|slot| usize::from(slot.0)) {
                if at >= self.steps_again.len() {
                    self.steps_again.resize(2 * at + 1, false);
                }
                is_needless &= std::mem::replace(&mut self.steps_again[at], true);
            }
            if is_needless {
                self.cuts.push(end - (batch.bytes.len() - batch.runs().len())..end);
            }
        }
    }
}

/// A disk's log at the length that it had, so that offsets mean the same on every replica. Zeros stand
/// for the lost digests. With it comes the length after which there are none of those.
pub(crate) fn restore<G: Game>(thinned: &[u8]) -> (Vec<u8>, usize) {
    let (mut entries, mut log, mut slots, mut from) =
        (Reader::new(thinned), Vec::new(), Vec::new(), 0);
    while let Some(Ok(entry)) = Entry::<G>::read(&mut entries) {
        if let Entry::Inputs(batch) = entry
            && batch.digest_count() == 0
        {
            batch.read_slots(&mut slots);
            let (end, digests) = (thinned.len() - entries.rest().len(), distinct(&slots));
            log.put(&thinned[std::mem::replace(&mut from, end)..end - 1]);
            log.put_varint(digests as u64);
            log.resize(log.len() + digests * size_of::<StateDigest>(), 0);
        }
    }
    let exact_from = log.len();
    log.put(&thinned[from..]);
    (log, exact_from)
}
