//! States that the API showed before any client had received them. Each is saved like any other,
//! so later reads are held against it, and so are the replies once they have passed it.

use surefoot_game::{Game, Tick, Time};

use crate::search::same;
use crate::violation::{Verdict, broken};
use crate::{Promise, Undecided};

pub(crate) struct Read<G: Game> {
    pub tick: Tick,
    pub fillers: u64,
    pub state: G::State,
    pub answered: Time,
    /// A read has no marks, so it may be impossible to replay until the replies bring them.
    pub undecided: Option<Undecided>,
}

pub(crate) struct Reads<G: Game>(pub Vec<Read<G>>);

impl<G: Game> Reads<G> {
    pub fn highest_tick(&self) -> Tick {
        self.0.iter().map(|read| read.tick).max().unwrap_or_default()
    }

    /// Holds a read that was sent at `asked` against the earlier ones.
    pub fn check(&self, asked: Time, new: &Read<G>) -> Verdict {
        for Read { tick, fillers, state, answered, .. } in &self.0 {
            if *tick > new.tick && answered.micros() < asked.micros() {
                return broken(Promise::S1, format!("an earlier read showed tick {tick}"));
            } else if *tick == new.tick
                && !(same::<G>(state, &new.state) && *fillers == new.fillers)
            {
                return broken(Promise::S4, "two reads of this tick differ");
            }
        }
        Ok(())
    }

    /// Takes a read that the replies have reached.
    pub fn pop_reached(&mut self, head: Tick) -> Option<Read<G>> {
        let at = self.0.iter().position(|read| read.tick <= head)?;
        Some(self.0.remove(at))
    }
}
