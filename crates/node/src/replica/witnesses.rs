//! What the players' clients say of how far a shard had got.
//!
//! The floor trails the log by a second, but each client holds the proof from its last state, and
//! returns it in the probes that it sends to every replica. One is enough, since none can forge it.
//!
//! A client that was given no proofs can only name the last tick that it was confirmed, and can lie.

use std::collections::BTreeSet;

use surefoot_game::{Era, SessionId};
use surefoot_wire::Epoch;

use crate::state::log::Position;

#[derive(Default)]
pub(crate) struct Witnesses {
    /// The latest era of which there is a proof, and the furthest that its log is proven committed.
    proven: (Era, Position),
    /// What this worker's last takeover from disks took to have never been committed, in which era:
    /// from the end of the best disk to the start of its own epoch.
    skipped: Option<(Era, Position, Epoch)>,
    /// The era in which a proof has shown that to be wrong, too late.
    pub lost_in: Option<Era>,
    /// Where the replica's log ended when those without proofs spoke.
    position: Position,
    /// Those without proofs who name a later state than the replica has, and those who do not.
    ahead: BTreeSet<SessionId>,
    level: BTreeSet<SessionId>,
    /// Whether a client that is given proofs is waiting too. It would show old disks for what they
    /// are, so the others are not needed, and may be cheats who pose as older clients.
    has_better: bool,
}

impl Witnesses {
    pub fn note_proven(&mut self, era: Era, committed: Position) {
        self.proven = self.proven.max((era, committed));
        if self.skipped.is_some_and(|(its, end, epoch)| {
            its == era && end < committed && committed.epoch < epoch
        }) {
            self.lost_in = Some(era);
        }
    }

    /// The leader of `epoch` goes on from `end`, on the word of disks.
    pub fn note_takeover(&mut self, era: Era, end: Position, epoch: Epoch) {
        self.skipped = Some((era, end, epoch));
    }

    /// What an earlier era committed may have been given up.
    pub fn proven_in(&self, era: Era) -> Position {
        if self.proven.0 == era { self.proven.1 } else { Position::default() }
    }

    /// `is_ahead` is `None` for a client that is given proofs, whose bare word is worth nothing.
    pub fn hear(&mut self, position: Position, session: SessionId, is_ahead: Option<bool>) {
        if position != self.position {
            (self.position, self.has_better) = (position, false);
            self.ahead.clear();
            self.level.clear();
        }
        let Witnesses { ahead, level, has_better, .. } = self;
        let Some(is_ahead) = is_ahead else { return *has_better = true };
        let (to, from) = if is_ahead { (ahead, level) } else { (level, ahead) };
        to.insert(session);
        from.remove(&session);
    }

    /// Whether most of those without proofs, and at least two, say that they were confirmed more
    /// than a log that ends at `position` holds.
    pub fn contradict(&self, position: Position) -> bool {
        position == self.position && !self.has_better && self.ahead.len() > self.level.len().max(1)
    }
}
