//! A shard's part in closing for a patch.

use surefoot_game::Game;

use super::Shard;
use crate::context::Context;
use crate::io::outbox::Outbox;
use crate::serve::patch;

impl<G: Game> Shard<G> {
    /// See [`Worker::settle`](crate::Worker::settle).
    pub fn settle(&mut self, cx: &mut Context<G>, out: &mut Outbox) -> bool {
        if let Some(mut serving) = self.serving(cx, out) {
            patch::share_states(&mut serving);
        } else if self.is_mine(cx.env.now) {
            // The map may name us before we hear of it, and our log lacks the states.
            return false;
        }
        let (core, me) = (&mut self.core, cx.env.me);
        let is_settled = core.replica.as_mut().is_some_and(|it| it.settle(cx));
        // A spare replica is sent nothing more, and proves nothing.
        let is_named = core.placement.active.iter().any(|set| set.members().any(|it| it == me));
        !is_named || (is_settled && core.has_sent_all(cx))
    }
}
