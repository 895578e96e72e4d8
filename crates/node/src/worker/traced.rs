//! What the caller needs to time a traced input's stages.

use surefoot_game::Game;

use super::Worker;
use crate::io::traced::{Standing, TracedStep};
use crate::settings::Saved;

impl<G: Game> Worker<G> {
    /// The traced inputs that it has stepped since the last call. It keeps none before the first.
    pub fn take_traced_steps(&mut self) -> impl Iterator<Item = TracedStep> {
        self.cx.io.traced.steps.get_or_insert_default().drain(..)
    }

    /// Whether replies wait for a sync of the disk.
    pub fn replies_await_disk(&self) -> bool {
        self.cx.env.settings.saved == Saved::Disk
    }

    /// `None` once this worker no longer serves that player.
    pub fn standing_of(&self, step: &TracedStep) -> Option<Standing> {
        let shard = self.cx.env.cluster.shard_of(step.session);
        self.shards[usize::from(shard.0)].standing_of(&self.cx, step)
    }
}
