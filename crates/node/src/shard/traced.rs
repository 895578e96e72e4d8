//! How far a traced input has got.

use surefoot_game::Game;

use super::Shard;
use crate::context::Context;
use crate::io::traced::{Standing, TracedStep};

impl<G: Game> Shard<G> {
    /// See [`crate::Worker::standing_of`].
    pub fn standing_of(&self, cx: &Context<G>, step: &TracedStep) -> Option<Standing> {
        let (leading, replica) = (self.leading()?, self.core.replica.as_deref()?);
        let session = replica.sessions.get(step.slot).filter(|it| it.id == step.session)?;
        let address = session.connection.as_ref()?.address;
        let has_reply = leading.players.replied_tick(step.slot) >= step.tick;
        Some(Standing {
            replied_to: has_reply.then_some(address),
            log_end: replica.log.end().0,
            acked: self.core.committed_in(cx, self.core.placement.active.as_ref()?).0,
            committed: leading.leader.commit().offset.0,
        })
    }
}
