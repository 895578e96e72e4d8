//! A worker's part in a patch: it closes the world, and leaves a disk that the next build can read.
//! The rest is an ordinary stop, and a start from the seals.

use surefoot_game::{Game, Time};

use super::Worker;
use crate::io::outbox::Outbox;

impl<G: Game> Worker<G> {
    /// Closes the world for a patch, or opens it. While it is closed, every connection ends, logins and
    /// requests are refused, and shards fail over as ever.
    pub fn set_patching(&mut self, is_patching: bool) {
        self.cx.vitals.is_patching = is_patching;
    }

    /// Works towards a disk that any version of the game can read. Call it, while the world is closed,
    /// until it returns true. Every follower that it leads has then been sent all that it needs.
    pub fn settle(&mut self, now: Time, out: &mut Outbox) -> bool {
        let Worker { cx, shards, .. } = self;
        cx.env.now = now;
        cx.vitals.is_patching && shards.iter_mut().fold(true, |all, it| it.settle(cx, out) & all)
    }
}
