//! One player, borrowed with all that its steps and its reply touch.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Blocks, Game};
use surefoot_wire::{Epoch, steps};

use super::pending::PendingReplies;
use super::unconfirmed::Unconfirmed;
use crate::context::Context;
use crate::incident::{Call, Incident};
use crate::replica::local::Stepper;
use crate::serve::local_session::LocalSession;
use crate::trace::is_traced;

pub(in crate::serve) struct Player<'a, G: Game> {
    pub stepper: Stepper<'a, G>,
    pub local: &'a mut LocalSession,
    pub pending: &'a mut PendingReplies,
    pub epoch: Epoch,
    /// See [`crate::io::outbox::Outbox::command_lists`].
    pub lists_commands: bool,
    pub cx: &'a mut Context<G>,
}

impl<G: Game> Player<'_, G> {
    /// Logs an input, or else a filler, and notes what it changed for the next reply.
    ///
    /// Returns false, and makes no step, if the session's steps or commands are costly and have had
    /// their share of this pass. After an error the session must be quarantined.
    // With several copies, the compiler would leave the guard's `catch_unwind` a call in each.
    #[inline(never)]
    pub fn step(&mut self, input: Option<&G::Input>) -> Result<bool, Box<Incident>> {
        if !self.cx.env.guard.has_time_for(self.stepper.session.id) {
            return Ok(false);
        }
        let world_updates = self.stepper.world_updates(&self.cx.env.game);
        let Some(blocks) = self.stepper.step(self.cx, input)? else { return Ok(false) };
        if self.stepper.world_updates(&self.cx.env.game) != world_updates {
            self.local.hot.note_unpredictable(self.stepper.session.tick);
        }
        let (id, tick) = (self.stepper.session.id, self.stepper.session.tick);
        if is_traced(id, tick) && input.is_some() {
            self.cx.io.traced.add((id, self.stepper.slot), tick, self.stepper.log_end().0);
        }
        self.note_step(blocks, input).map(|()| true)
    }

    /// Notes the step that the session has just made, which changed only `blocks`. It uses up
    /// `cx.before_step`. After an error, replies are whole.
    #[inline(always)]
    fn note_step(&mut self, blocks: Blocks, input: Option<&G::Input>) -> Result<(), Box<Incident>> {
        let (cx, session, hot) = (&mut *self.cx, &*self.stepper.session, &mut self.local.hot);
        let (before, after) = (&mut cx.before_step.0, &session.state);
        input.inspect(|input| hot.dialect.note_step::<G>(session.tick, input));
        let echoed = input.filter(|_| hot.dialect.predicts());
        match hot.unconfirmed() {
            Unconfirmed::Untracked => {}
            Unconfirmed::Bytes(bytes) => bytes.note(blocks, bytes_of(before), bytes_of(after)),
            Unconfirmed::Steps(codes) => {
                let code = &mut cx.step_code;
                let states = (bytes_of_mut(before), bytes_of(after));
                let encode = || steps::encode::<G>(blocks, states, echoed, code);
                if let Err(incident) = cx.env.guard.run(session.id, Call::Step, encode) {
                    *hot.unconfirmed() = Unconfirmed::Untracked;
                    return Err(incident);
                }
                codes.push(code, size_of::<G::State>());
            }
        }
        Ok(())
    }
}
