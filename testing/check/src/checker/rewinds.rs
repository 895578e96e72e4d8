//! Holding what a rewind shows against the replayed states.

use surefoot_game::{Playtest, Presence, Tick};

use super::Checker;
use crate::violation::{Objection, broken};
use crate::{Audit, Promise};

impl<G: Playtest> Checker<G> {
    /// Judges a state that a rewind has shown. Returns whether it could: the replies must have led past
    /// that world time, and no accepted loss may have taken the state back.
    pub fn rewind_shown(&mut self, audit: &mut Audit<G>, shown: &Presence) -> bool {
        let (game, session, head) = (&*audit.game, self.session, self.chain.tick);
        let presence = |state: &G::State| Presence::of(game, session, Tick(0), state);
        let head_time = presence(&self.chain.state).tick;
        if head.era().0 > 0 || head_time < shown.tick {
            return false;
        }
        // The time rises with every step, and sometimes by more than a tick.
        let (mut tick, mut last) = (head.0.saturating_sub(head_time.since(shown.tick)), head.0);
        while tick < last {
            let middle = tick.midpoint(last);
            match self.chain.history.replay_to(game, Tick(middle)) {
                None => return false,
                Some(state) if presence(&state).tick < shown.tick => tick = middle + 1,
                Some(_) => last = middle,
            }
        }
        // If the replay jumps over that time, the steps before may have had an update that it lacks.
        let found = self.chain.history.replay_to(game, Tick(tick));
        tick = tick.saturating_sub(found.is_some_and(|it| presence(&it).tick > shown.tick).into());
        let verdict = match self.chain.history.find(game, Tick(tick), &|it| presence(it) == *shown)
        {
            Ok(_) => Ok(()),
            Err(Objection::Undecided(_)) => return false,
            Err(_) => {
                broken(Promise::W3, format!("a rewind showed {shown:?}, which no replay gives"))
            }
        };
        audit.judge(session, Tick(tick), verdict);
        true
    }
}
