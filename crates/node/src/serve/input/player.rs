//! One player, borrowed with all that its steps and its reply touch.

use std::time::Duration;

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Blocks, Game, OFFER_LIFE_TICKS, Time, WorldTime};
use surefoot_wire::notice::Notice;
use surefoot_wire::steps::{self, Code};
use surefoot_wire::{Epoch, offer};

use super::pending::PendingReplies;
use super::unconfirmed::Unconfirmed;
use crate::context::Context;
use crate::incident::{Call, Incident};
use crate::replica::local::Stepper;
use crate::serve::local_session::LocalSession;
use crate::state::offers::MOST_HELD;
use crate::trace::is_traced;

/// So many come while a leader waits for a commit, or has yet to notice that none will come.
const MOST_UNSENT_OFFERS: usize = 3;
/// View servers that have neither asked for a frame nor made an offer for this long are gone.
pub(crate) const OFFERS_CEASE_AFTER: Duration = Duration::from_secs(1);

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
    /// For a cold call. See [`Stepper::reborrow`].
    #[inline(always)]
    pub fn reborrow(&mut self) -> Player<'_, G> {
        let Player { stepper, local, pending, cx, .. } = self;
        Player { stepper: stepper.reborrow(), local, pending, cx, ..*self }
    }

    /// Logs an input, or else a filler, and notes what it changed for the next reply.
    ///
    /// Returns false, and makes no step, if the session's steps or commands are costly and have had
    /// their share of this pass. After an error the session must be quarantined.
    #[inline(never)]
    pub fn step(&mut self, input: Option<&G::Input>) -> Result<bool, Box<Incident>> {
        self.step_in_line::<false>(input)
    }

    /// Each `COPY` must have one caller, or the compiler leaves the guard's `catch_unwind` a call.
    #[inline(always)]
    pub fn step_in_line<const COPY: bool>(
        &mut self,
        input: Option<&G::Input>,
    ) -> Result<bool, Box<Incident>> {
        if !self.cx.env.guard.has_time_for(self.stepper.session.id) {
            return Ok(false);
        }
        if self.cx.env.game.contact().is_some() {
            self.renew_offer();
        }
        let world_updates = self.stepper.world_updates(&self.cx.env.game);
        let marks = self.stepper.marks(&self.cx.env.game);
        let Some(blocks) = self.stepper.step::<COPY>(self.cx, input)? else { return Ok(false) };
        if self.stepper.world_updates(&self.cx.env.game) != world_updates {
            self.local.hot.note_unpredictable(self.stepper.session.tick);
        }
        if self.stepper.marks(&self.cx.env.game) != marks {
            self.local.hot.note_unpredictable(self.stepper.session.tick);
            self.write_for_checker();
            self.explain_mark();
        } else if self.cx.env.game.contact().is_some() && !self.local.is_in_marked_steps {
            // A leader's first step tells the checker from which tick on a deposed one's are void.
            self.write_for_checker();
        }
        let (id, tick) = (self.stepper.session.id, self.stepper.session.tick);
        if is_traced(id, tick) && input.is_some() {
            self.cx.io.traced.add((id, self.stepper.slot), tick, self.stepper.log_end().0);
        }
        self.note_step::<COPY>(blocks, input).map(|()| true)
    }

    /// Logs the last offer again if the next step would outrun it while view servers are at work. Otherwise a
    /// jump of the player's time, a long failover, or reads that are too slow for offers would free it of any fence.
    fn renew_offer(&mut self) {
        let (session, env) = (&*self.stepper.session, &self.cx.env);
        // One who is no longer solid may never be made another offer.
        let is_solid = || {
            let body = env.guard.run(session.id, Call::Position, || env.game.body(&session.state));
            body.is_ok_and(|it| it.is_some())
        };
        if let Some(last) = session.offers.all().last().filter(|it| it.offer.fence.is_some())
            && let Some((time, next_step)) = self.stepper.times(env)
            && (time..next_step).contains(&(last.date + OFFER_LIFE_TICKS))
            && session.playing
            && (env.now - self.local.offered_at < OFFERS_CEASE_AFTER
                || env.has_view_servers && is_solid())
            && session.offers.all().len() < MOST_HELD
        {
            let (dated, mut bytes) = (session.offers.date(last.offer.clone(), next_step), vec![]);
            offer::write_dated(&mut bytes, session.id, &dated);
            self.stepper.add_offer(&bytes);
        }
    }

    /// Writes down the offers that the step just made went by, if a checker wants them.
    #[cold]
    fn write_for_checker(&mut self) {
        self.local.is_in_marked_steps = true;
        if let Some(out) = &mut self.cx.io.marked_steps {
            let session = &self.stepper.session;
            let used = session.offers.used_for(&*self.cx.env.game, &session.state);
            let used = Vec::from_iter(used.into_iter().flatten());
            offer::write_marked_step(out, (session.id, self.epoch, session.tick), &used);
        }
    }

    /// The step just made was marked. Its client needs the latest offer to replay that, and may have lost it.
    #[cold]
    fn explain_mark(&mut self) {
        let session = &self.stepper.session;
        let time = self.cx.env.game.surroundings().map(|it| it.time(bytes_of(&session.state)));
        if let Some(date) = time.and_then(|it| session.offers.latest_at(it)).map(|it| it.date)
            && std::mem::replace(&mut self.local.explained_offer, date) != date
        {
            self.send_offer(date);
        }
    }

    /// Sends an offer. A new leader's first goes with the few before it, which the last leader may have
    /// saved and stepped by, and never sent.
    pub fn send_offer(&mut self, date: WorldTime) {
        if self.local.offer_sent_at == Time(0) {
            let earlier = self.stepper.session.offers.all().iter().rev().map(|it| it.date);
            let earlier = Vec::from_iter(earlier.filter(|it| *it < date).take(MOST_UNSENT_OFFERS));
            earlier.into_iter().rev().for_each(|it| self.send_one_offer(it));
        }
        self.send_one_offer(date);
    }

    /// It leaves once it is committed, so no input can name an offer that a successor lacks.
    fn send_one_offer(&mut self, date: WorldTime) {
        let Player { stepper, local, pending, cx, .. } = self;
        let session = &*stepper.session;
        if let Some((to, dated)) = session.connection.zip(session.offers.get(date)) {
            local.offer_sent_at = cx.env.now;
            pending.packet(
                (cx.env.now, &mut cx.replies),
                stepper.log_end(),
                &to.address,
                |out, _| Notice::write_offer((session.id, dated), &to.key, &mut cx.io.entropy, out),
            );
        }
    }

    /// Notes the step that the session has just made, which changed only `blocks`. It uses up
    /// `cx.before_step`. After an error, replies are whole.
    #[inline(always)]
    fn note_step<const COPY: bool>(
        &mut self,
        blocks: Blocks,
        input: Option<&G::Input>,
    ) -> Result<(), Box<Incident>> {
        let (cx, session, hot) = (&mut *self.cx, &*self.stepper.session, &mut self.local.hot);
        let (before, after) = (&mut cx.before_step.0, &session.state);
        input.inspect(|input| hot.dialect.note_step::<G>(session.tick, input));
        let echoed = input.filter(|_| hot.dialect.predicts());
        match hot.unconfirmed() {
            Unconfirmed::Untracked => {}
            Unconfirmed::Bytes(bytes) => bytes.note(blocks, bytes_of(before), bytes_of(after)),
            Unconfirmed::Steps(codes) => {
                let encode = || code::<G>(blocks, (before, after), echoed, &mut cx.step_code);
                match cx.env.guard.run(session.id, Call::Step, encode) {
                    Ok(Code::Word(word)) => codes.push_word(word, size_of::<G::State>()),
                    Ok(Code::Written { .. }) => codes.push(&cx.step_code, size_of::<G::State>()),
                    Err(incident) => {
                        *hot.unconfirmed() = Unconfirmed::Untracked;
                        return Err(incident);
                    }
                }
            }
        }
        Ok(())
    }
}

/// As a call of its own, it is one copy for all callers, and leaves the guard small enough to be inlined.
#[inline(never)]
fn code<G: Game>(
    blocks: Blocks,
    (before, after): (&mut G::State, &G::State),
    input: Option<&G::Input>,
    out: &mut Vec<u8>,
) -> Code {
    steps::code::<G>(blocks, (bytes_of_mut(before), bytes_of(after)), input, out)
}
