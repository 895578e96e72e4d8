//! From a reply that is not whole to every byte of its state.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Playtest, Tick};
use surefoot_wire::digest::StateDigest;
use surefoot_wire::state::{Form, Reply};

use crate::chain::Chain;
use crate::violation::{Objection, broken};
use crate::{Promise, Undecided};

/// How many states rival inputs may lead to before the search for a digest's is given up.
const MAX_CANDIDATES: usize = 256;

/// Only a reply that asks for a slower pace, and tells of no surprise, may start from an earlier one.
fn may_leave_out_steps(reply: &Reply) -> bool {
    reply.form == Form::Steps && reply.account.skipped_ticks > 0 && reply.marks.is_empty()
}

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
            // An overloaded owner leaves out the steps of an earlier reply, which may be lost.
            Some(since) if since > self.tick && honest && may_leave_out_steps(reply) => {
                (at, *state) = (since, self.find_base(game, since)?);
            }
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
            let states = self.reachable(game, state, head, tick)?;
            let has_digest =
                |it: &G::State| StateDigest::of(bytes_of(it)).0.to_le_bytes() == reply.payload;
            *state = states.into_iter().find(has_digest).unwrap_or(*state);
        }
        match reply.rebuild::<G>(tick, bytes_of_mut(state)) {
            Ok(_) => Ok(()),
            // A cheat may have confirmed fillers and commands unseen.
            Err(_) if !honest => Err(Objection::Undecided(Undecided::UnknownBase)),
            Err(_) if tick <= head => broken(Promise::S4, "this tick has two different states"),
            Err(_) => broken(Promise::S5, "the inputs that were sent do not lead to this digest"),
        }
    }

    /// The state at `since`, which no reply has shown, as the inputs lead to it from the head.
    #[cold]
    fn find_base(&self, game: &G, since: Tick) -> Result<G::State, Objection> {
        let bases = self.reachable(game, &self.state, self.tick, since)?;
        bases.first().copied().ok_or(Objection::Undecided(Undecided::UnknownBase))
    }

    /// Whether a reply follows a lost one in which rival payloads competed, and its steps fit one
    /// of the rivals. Steps can fit several, so such a reply is good but settles no state.
    pub fn fits_a_rival(&self, game: &G, reply: &Reply) -> bool {
        let is_gap = |since: &Tick| *since > self.tick && may_leave_out_steps(reply);
        let Some(since) = reply.since.filter(is_gap) else { return false };
        let bases = self.reachable(game, &self.state, self.tick, since).unwrap_or_default();
        let fits = |base: &G::State| {
            let mut end = *base;
            let ends = self.reachable(game, base, since, reply.account.tick).unwrap_or_default();
            reply.rebuild::<G>(since, bytes_of_mut(&mut end)).is_ok()
                && ends.iter().any(|it| bytes_of(it) == bytes_of(&end))
        };
        bases.len() > 1 && bases.iter().any(fits)
    }

    /// Every state at `to` that the payloads sent make of `state` at `from`.
    fn reachable(
        &self,
        game: &G,
        state: &G::State,
        from: Tick,
        to: Tick,
    ) -> Result<Vec<G::State>, Objection> {
        let mut states = vec![*state];
        for at in (1..=to.since(from)).map(|nth| from + nth) {
            states = self.successors(game, &states, at);
            if states.len() > MAX_CANDIDATES {
                return Err(Objection::Undecided(Undecided::TooManyPaths));
            }
            if states.is_empty() {
                break;
            }
        }
        Ok(states)
    }

    /// Every state that a payload sent for `tick` makes of one of `states`.
    fn successors(&self, game: &G, states: &[G::State], tick: Tick) -> Vec<G::State> {
        let mut successors = Vec::new();
        for (_, input) in self.pending.at(tick) {
            let first = successors.len();
            successors.extend_from_slice(states);
            successors[first..].iter_mut().for_each(|state| game.step(state, input));
        }
        successors
    }
}
