//! A new leader's players make no step until its worker has facts as late as the old leader's.
//!
//! Most shards wait as candidates. Shard 0 leads at once and holds its players back, because a server
//! may need it to confirm a change before it can give its workers any facts.

use std::time::Duration;

use surefoot_game::{Game, Time};

use super::local::Replica;
use crate::context::Env;
use crate::io::outbox::Outbox;

/// After this long, the players play on with the facts that they know.
const PATIENCE: Duration = Duration::from_millis(400);
/// The same for a worker with no facts at all. Its server has just started, and so may shard 0's have.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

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

    /// The candidate has been ready to lead since `ready_at`.
    pub fn begin_awaiting_facts(&mut self, env: &Env<G>, ready_at: Time) {
        let patience = if env.facts.is_some() { PATIENCE } else { FIRST_PATIENCE };
        self.facts_awaited_until = ready_at + patience;
    }

    #[inline(always)]
    pub fn awaits_facts(&self, env: &Env<G>) -> bool {
        env.now < self.facts_awaited_until && self.lacks_facts(env)
    }
}
