//! From a reply that is not whole to every byte of its state.

use surefoot_game::Playtest;
use surefoot_game::bytemuck::bytes_of_mut;
use surefoot_wire::state::{Form, Reply};

use crate::chain::Chain;
use crate::violation::{Objection, broken};
use crate::{Promise, Undecided};

impl<G: Playtest> Chain<G> {
    /// Undoes the delta. `state` comes in as the head's.
    #[inline]
    pub fn rebuild(
        &mut self,
        game: &G,
        reply: &Reply,
        honest: bool,
        state: &mut G::State,
    ) -> Result<(), Objection> {
        let (tick, mut at) = (reply.account.tick, self.tick);
        match reply.since {
            // Only a client that confirms what it never received is sent such a delta.
            Some(since) if since > self.tick => {
                return Err(Objection::Undecided(Undecided::UnknownBase));
            }
            Some(_) if reply.form == Form::Digest => {
                return self.find_digested(game, reply, honest, state);
            }
            Some(since) if tick < self.tick => {
                let history = &mut self.history;
                let since = history.first_seen(since, tick).unwrap_or(since);
                let mut base = |at| history.state_at(game, at).map(|state| (at, state));
                let base = base(since).or_else(|| base(tick));
                (at, *state) = base.ok_or(Objection::Undecided(Undecided::TooOld))?;
            }
            _ => {}
        }
        reply
            .rebuild::<G>(at, bytes_of_mut(state))
            .map(drop)
            .or_else(|_| broken(Promise::S5, "the reply holds no state"))
    }

    /// Finds the state behind a digest that its client could not match, or that came too late for
    /// it. (A client hands on one that it has matched as the whole state.)
    #[cold]
    fn find_digested(
        &mut self,
        game: &G,
        reply: &Reply,
        honest: bool,
        state: &mut G::State,
    ) -> Result<(), Objection> {
        let (tick, head) = (reply.account.tick, self.tick);
        if tick < head {
            let known = self.history.state_at(game, tick);
            *state = known.ok_or(Objection::Undecided(Undecided::TooOld))?;
        } else if tick > head {
            let inputs = self.pending.unrivalled(head, tick.since(head));
            let inputs = inputs.ok_or(Objection::Undecided(Undecided::TooManyPaths))?;
            inputs.for_each(|(_, input)| game.step(state, input));
        }
        match reply.rebuild::<G>(tick, bytes_of_mut(state)) {
            Ok(_) => Ok(()),
            // A cheat may have confirmed fillers and commands unseen, or have sent rival inputs.
            Err(_) if !honest => Err(Objection::Undecided(Undecided::UnknownBase)),
            Err(_) if tick <= head => broken(Promise::S4, "this tick has two different states"),
            Err(_) => broken(Promise::S5, "the inputs that were sent do not lead to this digest"),
        }
    }
}
