//! Judging what a new head knows of the world.

use surefoot_game::bytemuck::pod_read_unaligned;
use surefoot_game::{Playtest, Tick, Time};
use surefoot_node::outbox::ToldStep;
use surefoot_wire::state::Account;

use super::Checker;
use crate::Audit;
use crate::violation::Verdict;
use crate::world::check_advance;
use crate::world_updates::Briefing;

/// A tick and its state, unless no state of the session has been seen.
type Head<S> = Option<(Tick, S)>;

impl<G: Playtest> Checker<G> {
    /// A leader has just made this step. If a later update covers one of its own, the replay takes that
    /// from here, unless it is false to what the `audit` knows of the world. A filler only guides searches.
    pub fn step_told(&mut self, audit: &Audit<G>, now: Time, step: &ToldStep) {
        if step.is_filler {
            self.chain.history.told_fillers.insert(step.tick);
        }
        if audit.game.contact().is_some() {
            self.chain.history.told.insert((step.epoch, step.tick), &step.offers);
        }
        let Some(states) = &step.states else { return };
        let [before, after] = states.each_ref().map(|it| pod_read_unaligned(it));
        let briefing = Briefing { tick: step.tick, before, after };
        if audit.world.allows(&*audit.game, now, &briefing) {
            self.chain.history.briefings.push(briefing);
        }
    }

    /// The head before a reply. `None` if the game has no surroundings, which spares it the copy.
    #[inline(always)]
    pub(super) fn head_for_world(&self, game: &G) -> Option<Head<G::State>> {
        game.surroundings().map(|_| self.saved().map(|(tick, state)| (tick, *state)))
    }

    /// A reply with this `account` has been replayed. If it answers a login, that began at the first of `times`.
    #[inline(always)]
    pub(super) fn judge_world(
        &mut self,
        audit: &mut Audit<G>,
        times: (Option<Time>, Time),
        old_head: Option<Head<G::State>>,
        account: &Account,
    ) {
        let has_moved = |old: &Head<_>| self.chain.tick > old.map_or(Tick(0), |(tick, _)| tick);
        if let Some(old_head) = old_head.filter(has_moved) {
            let verdict = self.check_world(audit, times, old_head, account);
            audit.judge(self.session, account.tick, verdict);
        }
    }

    fn check_world(
        &mut self,
        Audit { game, world, .. }: &Audit<G>,
        (started_at, now): (Option<Time>, Time),
        old_head: Head<G::State>,
        account: &Account,
    ) -> Verdict {
        let (game, tick, state) = (&**game, self.chain.tick, &self.chain.state);
        world.check(game, (started_at.max(self.chain.newest_applied), now), account, state)?;
        let Some((from, before)) = old_head.filter(|(at, _)| at.era() == tick.era()) else {
            self.facts_seen = 0;
            return Ok(());
        };
        check_advance(game, (&before, state), tick.since(from))?;
        let is_one_step = tick == from + 1 && self.chain.commands_in(from..tick).is_empty();
        world.check_order(game, &mut self.facts_seen, (is_one_step.then_some(&before), state))?;
        match self.chain.newest_applied {
            Some(asked) if is_one_step => world.check_facts(game, (asked, now), (&before, state)),
            _ => Ok(()),
        }
    }
}
