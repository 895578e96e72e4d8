//! A new leader's players make no step until its worker has facts as late as the old leader's.
//!
//! Most shards wait as candidates. Shard 0 leads at once and holds its players back, because a server
//! may need it to confirm a change before it can give its workers any facts.

use std::time::Duration;

use surefoot_game::Game;

use super::local::Replica;
use crate::context::Env;
use crate::io::outbox::Outbox;

/// After this long, the players play on with the facts that they know.
pub(super) const PATIENCE: Duration = Duration::from_millis(400);

impl<G: Game> Replica<G> {
    fn lacks_facts(&self, env: &Env<G>) -> bool {
        self.sessions.facts_read > 0
            && env.game.surroundings().is_some_and(|it| it.slots > 0)
            && env.facts_as_of(self.sessions.facts_read).is_none()
    }

    /// Tells the server if a candidate needs later facts.
    pub fn ask_for_facts(&self, env: &Env<G>, out: &mut Outbox) {
        let needed = self.lacks_facts(env).then_some(self.sessions.facts_read);
        out.needs_facts = out.needs_facts.max(needed);
    }

    #[inline(always)]
    pub fn awaits_facts(&self, env: &Env<G>) -> bool {
        env.now < self.facts_awaited_until && self.lacks_facts(env)
    }
}
