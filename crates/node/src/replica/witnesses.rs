//! What the players' clients say of how far a shard had got.
//!
//! The floor trails the log by a second, but each client holds the proof from its last state, and
//! returns it in the probes that it sends to every replica. One is enough, since none can forge it.
//!
//! A client that was given no proofs can only name the last tick that it was confirmed, and can lie.

use std::collections::BTreeSet;

use surefoot_game::{Era, SessionId};

use crate::state::log::Position;

#[derive(Default)]
pub(crate) struct Witnesses {
    /// The latest era of which there is a proof, and the furthest that its log is proven committed.
    proven: (Era, Position),
    /// The era in which a proof has shown, too late, that the shard went on from old disks.
    pub lost_in: Option<Era>,
    /// Where the replica's log ended when the clients named their ticks.
    position: Position,
    /// Those without proofs who name a later state than the replica has, and all the others.
    ahead: BTreeSet<SessionId>,
    level: BTreeSet<SessionId>,
}

impl Witnesses {
    pub fn note_proven(&mut self, era: Era, committed: Position) {
        self.proven = self.proven.max((era, committed));
    }

    /// What an earlier era committed may have been given up.
    pub fn proven_in(&self, era: Era) -> Position {
        if self.proven.0 == era { self.proven.1 } else { Position::default() }
    }

    pub fn hear(&mut self, position: Position, session: SessionId, is_ahead: bool) {
        if position != self.position {
            self.position = position;
            self.ahead.clear();
            self.level.clear();
        }
        let Witnesses { ahead, level, .. } = self;
        let (to, from) = if is_ahead { (ahead, level) } else { (level, ahead) };
        to.insert(session);
        from.remove(&session);
    }

    /// Whether most of the clients, and at least two, have no proofs and say that they were confirmed
    /// more than a log that ends at `position` holds.
    pub fn contradict(&self, position: Position) -> bool {
        position == self.position && self.ahead.len() > self.level.len().max(1)
    }
}
