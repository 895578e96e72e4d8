//! Which of a shard's evictions a replica's cold store holds.
//!
//! An eviction is named by its position in the log. Only a leader evicts, and a leader begins with
//! a log that is wholly committed. So an eviction with a lower position than another is either in
//! the same log, or in one that can never win a takeover. That is why one comparison of positions
//! tells whether a cold store of the same lineage has what another lacks, whatever their epochs.

use surefoot_wire::Rejected;
use surefoot_wire::codec::Reader;

use super::log::Position;

/// The cold store holds every eviction in the replica's log, but for those after `complete_until`
/// and up to `missing_until`. By default there have been none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Coverage {
    pub last_eviction: Position,
    pub complete_until: Position,
    missing_until: Position,
}

impl Coverage {
    /// The last eviction that the cold store may lack, if it is not complete.
    #[inline]
    pub fn missing_until(self) -> Option<Position> {
        Some(self.missing_until).filter(|until| *until > self.complete_until)
    }

    #[inline]
    pub fn is_complete(self) -> bool {
        self.missing_until().is_none()
    }

    pub fn note_eviction(&mut self, at: Position) {
        self.last_eviction = at;
        self.fill(self.complete_until);
    }

    /// The cold store has been given every eviction up to `until`.
    pub fn fill(&mut self, until: Position) {
        self.complete_until = self.complete_until.max(until);
        if self.is_complete() {
            self.complete_until = self.last_eviction;
        }
    }

    /// The coverage of a replica that is made from our snapshot, without our cold store.
    pub fn without_cold_store(self) -> Coverage {
        Coverage { complete_until: Position::default(), missing_until: self.last_eviction, ..self }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        for position in [self.last_eviction, self.complete_until, self.missing_until] {
            Position::write(out, position);
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Coverage, Rejected> {
        Ok(Coverage {
            last_eviction: Position::read(reader)?,
            complete_until: Position::read(reader)?,
            missing_until: Position::read(reader)?,
        })
    }
}
