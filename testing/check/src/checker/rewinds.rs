//! Holding what a rewind shows against the replayed states.

use surefoot_game::{Playtest, Presence, Tick, WorldTime};

use super::Checker;
use crate::violation::{Objection, broken};
use crate::{Audit, Promise};

impl<G: Playtest> Checker<G> {
    /// Judges a state that a rewind has shown. Returns whether it could: the replies must have led past
    /// that world time, and no accepted loss may have taken the state back.
    pub fn rewind_shown(&mut self, audit: &mut Audit<G>, shown: &Presence) -> bool {
        let (game, session) = (&*audit.game, self.session);
        let fits = |it: &G::State| Presence::of(game, session, Tick(0), it) == *shown;
        let Some((tick, is_found)) = self.find_at(game, WorldTime(shown.tick.0), &fits) else {
            return false;
        };
        if !is_found {
            let detail = format!("a rewind showed {shown:?}, which no replay gives");
            audit.judge(session, tick, broken(Promise::W3, detail));
        }
        true
    }

    /// The tick that had this world time, and whether its state can be one that `fits`.
    pub(super) fn find_at(
        &mut self,
        game: &G,
        time: WorldTime,
        fits: &dyn Fn(&G::State) -> bool,
    ) -> Option<(Tick, bool)> {
        let (head, history) = (self.chain.tick, &mut self.chain.history);
        let time_of = |state: &G::State| Presence::of(game, self.session, Tick(0), state).tick.0;
        let ticks_ago =
            time_of(&self.chain.state).checked_sub(time.0).filter(|_| head.era().0 == 0)?;
        // The time rises with every step, and sometimes by more than a tick.
        let (mut tick, mut last) = (head.0.saturating_sub(ticks_ago), head.0);
        while tick < last {
            let middle = tick.midpoint(last);
            match time_of(&history.replay_to(game, Tick(middle))?) < time.0 {
                true => tick = middle + 1,
                false => last = middle,
            }
        }
        // If the replay jumps over that time, the steps before may have had an update that it lacks.
        let found = history.replay_to(game, Tick(tick));
        let tick = Tick(tick.saturating_sub(found.is_some_and(|it| time_of(&it) > time.0).into()));
        match history.find(game, tick, &|it| time_of(it) == time.0 && fits(it)) {
            Err(Objection::Undecided(_)) => None,
            found => Some((tick, found.is_ok())),
        }
    }
}
