//! Judging the states that the admin API shows.

use surefoot_game::bytemuck::try_pod_read_unaligned;
use surefoot_game::{Playtest, Tick, Time};
use surefoot_node::admin::Player;
use surefoot_wire::state::Account;

use super::Checker;
use crate::chain::Claim;
use crate::commands::may_be_first_step;
use crate::reads::Read;
use crate::search::same;
use crate::violation::{Objection, broken};
use crate::{Audit, ClientId, Promise, Undecided};

impl<G: Playtest> Checker<G> {
    /// A command that a new era finds pending gets no new receipt, and the marks may have no room
    /// for it. Then only a read's list of applied commands can place it.
    pub(super) fn learn_from_read(&mut self, audit: &mut Audit<G>, player: &Player) {
        let era = player.tick.era();
        let Some(log) = &player.commands else { return };
        let is_whole = log.forgotten.iter().all(|last| last.tick.era() != era);
        if era.0 > 0 && !may_be_first_step(player.tick + 1) && is_whole {
            let mut applied = log.applied.clone();
            applied.retain(|(_, it)| it.tick.era() == era && may_be_first_step(it.tick));
            self.first_step_read(audit, era, &applied);
        }
    }

    /// Holds a read against the earlier ones, and keeps it if no reply has come that far yet.
    pub(super) fn remember_read(
        &mut self,
        asked: Time,
        answered: Time,
        player: &Player,
        verdict: Result<(), Objection>,
    ) -> Result<(), Objection> {
        let undecided = match verdict {
            Ok(()) => None,
            Err(Objection::Undecided(why)) => Some(why),
            Err(Objection::Broken(..)) => return verdict,
        };
        let Ok(state) = try_pod_read_unaligned(&player.state) else { return verdict };
        let read = Read { tick: player.tick, fillers: player.fillers, state, answered, undecided };
        self.reads.check(asked, &read)?;
        if read.tick > self.chain.tick {
            self.reads.push(read);
        }
        verdict
    }

    /// A reply to `client` has moved the head on from `before`. It must have led through every
    /// state that the API has shown in between.
    #[cold]
    pub(super) fn hold_against_reads(
        &mut self,
        audit: &mut Audit<G>,
        client: ClientId,
        before: Tick,
    ) {
        let (session, honest, head) = (self.session, self.profile.honest, self.chain.tick);
        let floor = self.views.of(client).floor;
        if head < floor {
            let detail = format!("the API had shown tick {floor} before this client began");
            audit.judge(session, head, broken(Promise::S1, detail));
        }
        while let Some(Read { tick, fillers, state, undecided, .. }) = self.reads.pop_reached(head)
        {
            let verdict = if head.era() > before.era() && tick != head {
                Err(Objection::Undecided(Undecided::BeforeTrustedState))
            } else {
                self.judge_old(
                    &audit.game,
                    &Account { tick, fillers, ..Account::default() },
                    &state,
                )
            };
            match undecided {
                Some(why) => {
                    audit.reopen(why, honest);
                    self.conclude(audit, tick, verdict);
                }
                None => audit.judge(session, tick, verdict),
            }
        }
    }

    /// It leaves the head alone: replies that are still on their way will say more.
    pub(super) fn judge_read(
        &mut self,
        audit: &Audit<G>,
        asked: Time,
        now: Time,
        player: &Player,
    ) -> Result<(), Objection> {
        let Ok(state) = &try_pod_read_unaligned(&player.state) else {
            return broken(Promise::S5, "the state that was read back has the wrong size");
        };
        let account = &Account { tick: player.tick, fillers: player.fillers, ..Account::default() };
        let head = self.chain.tick;
        let era = player.tick.era();
        // A restored player is a tick further, and one that begins again has done nothing yet.
        let is_old =
            player.tick == era.first_tick() && !same::<G>(state, &audit.game.spawn(self.session));
        let verdict = self.presence.find_old_progress(asked, audit.losses_accepted);
        self.presence.show(now, era);
        if is_old {
            verdict?;
        }
        if self.is_unknown() || era > head.era() {
            return self.judge_new_era(audit);
        }
        if player.tick > head {
            self.chain.allowance.check(now, account)?;
            let claim = Claim {
                account,
                state,
                marks: &[],
                marks_complete: false,
                new_owner: false,
                lacks_receipt: self.lacks_receipt(now, player.tick, &[]),
                predicted: None,
            };
            let may_repeat_commands =
                era.0 > 0 && self.chain.commands.as_ref().is_some_and(|it| it.any_issued());
            return match self.chain.explain_read(&audit.game, &claim) {
                // A loss can make an applied command pending again, or let a repeat apply anew.
                // A read has no marks to say where, so it waits to be held against the replies.
                Err(
                    Objection::Broken(Promise::S5, _)
                    | Objection::Undecided(Undecided::UnplacedCommand),
                ) if may_repeat_commands => Err(Objection::Undecided(Undecided::CommandAfterLoss)),
                verdict => verdict,
            };
        }
        if player.tick < head
            && self.heard.is_some_and(|(_, moved_at)| moved_at.micros() <= asked.micros())
        {
            return broken(Promise::S1, format!("it was read back behind tick {head}"));
        }
        self.judge_old(&audit.game, account, state)
    }
}
