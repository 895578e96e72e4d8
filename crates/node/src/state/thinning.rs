//! The logs of earlier builds, whose batches of inputs had a whole digest for each slot.
//!
//! On a disk, they left out the digests of a batch whose sessions all stepped again in the same write.

use surefoot_game::Game;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::digest::StateDigest;

use super::entry::Entry;
use super::input_batch::{Digests, PackedInputs};
use super::session_table::SessionTable;

impl<G: Game> SessionTable<G> {
    /// Follows a batch into the backlog, which takes only halves.
    #[inline]
    pub(super) fn take_whole_digests(&mut self, batch: &PackedInputs<G::Input>) {
        if batch.digests == Digests::Whole {
            std::hint::cold_path();
            for (slot, digest) in batch.distinct_slots().into_iter().zip(batch.whole_digests()) {
                self.get_mut(slot).into_iter().for_each(|session| session.digest = digest);
            }
        }
    }
}

/// A disk's log at the length that it had, so that offsets mean the same on every replica. Zeros stand
/// for the lost digests. With it comes the length after which there are none of those.
pub(crate) fn restore<G: Game>(thinned: &[u8]) -> (Vec<u8>, usize) {
    let (mut entries, mut log, mut from) = (Reader::new(thinned), Vec::new(), 0);
    while let Some(Ok(entry)) = Entry::<G>::read(&mut entries) {
        if let Entry::Inputs(batch) = entry
            && (batch.digests, batch.whole_digests().len()) == (Digests::Whole, 0)
        {
            let (end, digests) =
                (thinned.len() - entries.rest().len(), batch.distinct_slots().len());
            log.put(&thinned[std::mem::replace(&mut from, end)..end - 1]);
            log.put_varint(digests as u64);
            log.resize(log.len() + digests * size_of::<StateDigest>(), 0);
        }
    }
    let exact_from = log.len();
    log.put(&thinned[from..]);
    (log, exact_from)
}
