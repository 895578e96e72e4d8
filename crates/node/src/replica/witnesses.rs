//! What the players' clients say of a replica that has no leader.
//!
//! The floor trails the log by a second, but each client holds the last tick that it was confirmed,
//! and names it in the probes that it sends to every replica. A client can lie, so one is not enough.

use std::collections::BTreeSet;

use surefoot_game::SessionId;

use crate::state::log::Position;

#[derive(Default)]
pub(crate) struct Witnesses {
    /// Where the replica's log ended when they spoke.
    position: Position,
    /// Those who hold a later state than the replica, and those who do not.
    ahead: BTreeSet<SessionId>,
    level: BTreeSet<SessionId>,
}

impl Witnesses {
    pub fn hear(&mut self, position: Position, session: SessionId, is_ahead: bool) {
        if position != self.position {
            *self = Witnesses { position, ..Witnesses::default() };
        }
        let Witnesses { ahead, level, .. } = self;
        let (to, from) = if is_ahead { (ahead, level) } else { (level, ahead) };
        to.insert(session);
        from.remove(&session);
    }

    /// Whether most of them were confirmed more than a log that ends at `position` holds.
    pub fn contradict(&self, position: Position) -> bool {
        position == self.position && self.ahead.len() > self.level.len().max(1)
    }
}
