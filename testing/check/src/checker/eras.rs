//! Judging the first state of an era: it continues the last era, or an accepted loss excuses it.

use surefoot_game::{Era, Playtest, Tick, Time};
use surefoot_wire::state::Account;

use super::Checker;
use crate::continuity::Continuity;
use crate::violation::{Objection, Verdict, broken};
use crate::{Audit, Promise};

/// How many steps are tried to find the way into an era that must be no loss.
const BUDGET_STEPS: usize = 20_000_000;
/// The same, if an accepted loss would excuse the era. After a real loss, every search is in vain.
const EXCUSED_BUDGET_STEPS: usize = 5_000;

impl<G: Playtest> Checker<G> {
    /// Judges a state of a later era than the head's, or the first state of an unknown player.
    #[cold]
    pub(super) fn judge_new_era(
        &mut self,
        audit: &Audit<G>,
        now: Time,
        (account, state): (&Account, &G::State),
    ) -> Verdict {
        let (era, head, losses) =
            (account.tick.era(), self.chain.tick, audit.losses_of(self.session));
        // A loss that was felt in this era excuses all that is read of it before its first reply.
        let may_continue = audit.expects_restarts && !self.is_unknown() && self.last_break < era;
        let is_excused = self.presence.can_feel_another(losses);
        let continuity = may_continue.then(|| {
            let earlier = self.reads.0.iter().filter(|it| it.tick.era() < era);
            let read = earlier.max_by_key(|it| it.tick).map(|it| (it.tick, it.state));
            let start = read.unwrap_or((head, self.chain.state));
            // A state may be judged late, when a loss has been accepted that began a later era.
            let last_loss = audit.last_loss_of(self.session);
            let follows_loss = last_loss.is_none_or(|it| head.era() < it && it <= era);
            let budget =
                if is_excused && follows_loss { EXCUSED_BUDGET_STEPS } else { BUDGET_STEPS };
            self.chain.continuity(&audit.game, start, (account, state), budget)
        });
        if continuity == Some(Continuity::Continues) {
            self.presence.show_without_loss(now, era);
            return Ok(());
        }
        if let Some(Continuity::Undecided(why)) = continuity
            && !is_excused
            && !self.chain.has_gone_back(&audit.game, (account, state))
        {
            self.presence.show_without_loss(now, era);
            return Err(Objection::Undecided(why));
        }
        self.presence.show(now, era);
        self.last_break = self.last_break.max(era);
        if self.is_unknown() || self.presence.is_explained_by(losses) {
            return Ok(());
        }
        let how = if may_continue { "does not go on from" } else { "followed" };
        broken(
            Promise::S1,
            format!("a new era {how} tick {head}, but no further loss was accepted"),
        )
    }

    /// The latest loss of which a client must tell its game, as it goes from `before` into `era`.
    #[cold]
    pub(super) fn loss_to_tell(&self, audit: &Audit<G>, before: Tick, era: Era) -> Era {
        if before > Tick(0) {
            // An accepted loss is told even if the player happened to lose nothing.
            let accepted = audit.last_loss_of(self.session).filter(|it| *it <= era);
            self.last_break.max(accepted.unwrap_or_default())
        } else if self.views.has_any_told_of(self.last_break) {
            // This client has seen only the spawn, and the player knows from another.
            Era(0)
        } else {
            self.last_break
        }
    }

    /// Whether a leader must list the commands on the way to `tick`, before its era can be judged.
    #[inline]
    pub(super) fn lacks_list_for_era(&self, audit: &Audit<G>, tick: Tick) -> bool {
        audit.expects_restarts
            && tick.era() > self.chain.tick.era()
            && self.chain.commands.as_ref().is_some_and(|it| it.awaits_list(self.chain.tick..tick))
    }
}
