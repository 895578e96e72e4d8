//! Leaving out of the disk's log the digests that no recovery can need.
//!
//! Any entry may be the last that a follower gets, so each has digests, and they are two fifths of the
//! log. But a disk takes several ticks of a shard's log at once or not at all, and only a session's last
//! digest counts. So a batch of inputs whose sessions all step again in the same write loses its digests.

use std::marker::PhantomData;
use std::ops::Range;

use surefoot_game::Game;
use surefoot_wire::Slot;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::digest::StateDigest;

use super::entry::Entry;
use super::input_batch::distinct;

/// It holds only scratch space.
pub(crate) struct Thinner<G> {
    slots: Vec<Slot>,
    /// By slot: whether a later batch of this write has it.
    steps_again: Vec<bool>,
    /// What is left out of this write, last first.
    cuts: Vec<Range<usize>>,
    game: PhantomData<G>,
}

impl<G: Game> Thinner<G> {
    pub fn new() -> Self {
        Thinner { slots: Vec::new(), steps_again: Vec::new(), cuts: Vec::new(), game: PhantomData }
    }

    /// Appends whole entries, which the disk must take atomically. A thinned batch has 0 for its
    /// count of digests.
    pub fn write(&mut self, log: &[u8], out: &mut Vec<u8>) {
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
        let mut from = 0;
        for cut in self.cuts.drain(..).rev() {
            out.put(&log[from..cut.start]);
            out.put_u8(0);
            from = cut.end;
        }
        out.put(&log[from..]);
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
