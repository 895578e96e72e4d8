//! The cheap way to check a player to whom nothing unusual is happening.
//!
//! A real client and its checker keep three states, step twice and decode every reply. A [`Lean`]
//! stands in for the states of both, with a [`Script`]. A reply that has the script's codes leads from
//! the same state to the same state, so it is checked in every byte without being decoded.
//!
//! It never judges a state to be wrong. At a reply that it did not expect, the harness ends it, and
//! gives that reply to the real client and the checker.

use std::net::SocketAddr;

use surefoot_client::Client;
use surefoot_game::{Playtest, SessionId, Tick, Time};
use surefoot_wire::Epoch;
use surefoot_wire::state::{Account, Form, Reply};

use crate::allowance::Allowance;
use crate::lag::Lag;
use crate::script::{Line, Script};
use crate::search::same;
use crate::{Audit, Checker, ClientId, Sent};

/// A harness with time to spare adds steps to a script while so many are left. One that then stalls for as many
/// ticks catches up without making a step.
const RESERVE: usize = 16;

/// One session's prediction and check, from [`Checker::begin_lean`] until [`Checker::end_lean`].
/// Meanwhile the checker, the bot and the client's prediction are out of date, and must not be used.
pub struct Lean<G: Playtest> {
    session: SessionId,
    confirmed: Tick,
    confirmed_input: G::Input,
    fillers: u64,
    epoch: Epoch,
    allowance: Allowance,
    lag: Lag,
    /// It begins at the checker's head.
    script: Script<G>,
    /// How many of its lines have been confirmed, and how many sent.
    settled: usize,
    sent: usize,
}

impl<G: Playtest> Lean<G> {
    /// Starts to load the lines that a reply and an input touch.
    #[inline]
    pub fn prefetch(&self) {
        self.script.prefetch_from(self.settled);
    }

    /// Whose states it checks.
    #[inline]
    pub fn session(&self) -> SessionId {
        self.session
    }

    /// The newest tick that a reply has confirmed.
    #[inline]
    pub fn confirmed(&self) -> Tick {
        self.confirmed
    }

    /// The input for that tick.
    #[inline]
    pub fn confirmed_input(&self) -> &G::Input {
        &self.confirmed_input
    }

    /// The newest owner that has been heard.
    #[inline]
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The tick of the newest input.
    #[inline]
    pub fn predicted(&self) -> Tick {
        self.confirmed + (self.sent - self.settled) as u64
    }

    /// The inputs for the ticks after the confirmed one.
    #[inline]
    pub fn unconfirmed(
        &self,
    ) -> impl ExactSizeIterator<Item = &G::Input> + DoubleEndedIterator + Clone {
        self.waiting().iter().map(|line| &line.step.input)
    }

    #[inline]
    fn waiting(&self) -> &[Line<G::Input>] {
        &self.script.lines()[self.settled..self.sent]
    }

    /// Takes the bot's next input, in place of [`Checker::input_sent`], and returns its tick.
    #[inline]
    pub fn make_input<'a>(
        &mut self,
        audit: &mut Audit<G>,
        checker: impl FnOnce() -> &'a mut Checker<G>,
    ) -> Tick {
        if self.sent == self.script.lines().len() {
            self.write_on(audit, checker());
        }
        self.sent += 1;
        self.predicted()
    }

    /// Whether [`Lean::write_ahead`] has anything to do.
    #[inline]
    pub fn runs_low(&self) -> bool {
        self.script.lines().len() - self.sent <= RESERVE
    }

    /// Makes now the steps that [`Lean::make_input`] would soon have to.
    pub fn write_ahead(&mut self, audit: &mut Audit<G>, checker: &mut Checker<G>) {
        if self.runs_low() {
            self.write_on(audit, checker);
        }
    }

    /// Lengthens the script. First the checker is given the bookmark's state, which bounds the replay
    /// when the player becomes a real one.
    #[inline(never)]
    fn write_on(&mut self, audit: &mut Audit<G>, checker: &mut Checker<G>) {
        self.script.prefetch_states();
        let (lines, state) = self.script.until_bookmark();
        if let Some(settled) = self.settled.checked_sub(lines.len()) {
            checker.take_over(audit, lines, state);
            (self.settled, self.sent) = (settled, self.sent - lines.len());
            self.script.move_bookmark();
        }
        let last = self.confirmed + (self.script.lines().len() - self.settled) as u64;
        self.script.play(audit, self.session, last);
    }

    /// Checks the usual reply, from the same address as the last, given when each unconfirmed input was sent.
    /// If that returns false, nothing has changed.
    #[inline(always)]
    pub fn accepts(
        &mut self,
        audit: &mut Audit<G>,
        now: Time,
        reply: &Reply,
        sent_at: impl Fn(Tick) -> Time,
    ) -> bool {
        let account = &reply.account;
        let count = account.tick.0.wrapping_sub(self.confirmed.0) as usize;
        let is_expected = (reply.form, reply.since) == (Form::Steps, Some(self.confirmed))
            && (reply.epoch, account.fillers) == (self.epoch, self.fillers)
            && reply.marks.is_empty()
            && self.waiting().get(..count).is_some_and(|lines| self.script.calls_for(lines, reply));
        if is_expected {
            self.confirm(audit, now, account, sent_at);
        }
        is_expected
    }

    /// The same for the replies that a delay, a loss or a takeover brings: a digest alone, a state that
    /// has been seen, codes that begin at another tick, or a new owner's next state. Where codes are
    /// missing, a real client too goes by its prediction and the digest. Without a digest it confirms
    /// nothing, and nor does this.
    pub fn accepts_any(
        &mut self,
        audit: &mut Audit<G>,
        now: Time,
        reply: &Reply,
        sent_at: impl Fn(Tick) -> Time,
    ) -> bool {
        let (account, head) = (&reply.account, self.confirmed.0 - self.settled as u64);
        let lines_until = |tick: Tick| {
            tick.0.checked_sub(head).filter(|it| *it <= self.sent as u64).map(|it| it as usize)
        };
        let lines = reply.since.and_then(lines_until).zip(lines_until(account.tick));
        let goes_on = reply.epoch > self.epoch
            && account.tick > self.confirmed
            && !reply.is_useless_from(self.confirmed);
        let is_expected = matches!(reply.form, Form::Steps | Form::Digest)
            && (reply.epoch == self.epoch || goes_on)
            && account.fillers == self.fillers
            && reply.marks.is_empty()
            && lines.is_some_and(|(first, end)| self.script.allows(first..end, reply));
        if is_expected && reply.is_useless_from(self.confirmed) {
            audit.judge(self.session, account.tick, self.allowance.check(now, account));
            audit.count(&Ok(()), true);
        } else if is_expected {
            self.epoch = reply.epoch;
            self.confirm(audit, now, account, sent_at);
        }
        is_expected
    }

    #[inline(always)]
    fn confirm(
        &mut self,
        audit: &mut Audit<G>,
        now: Time,
        account: &Account,
        sent_at: impl Fn(Tick) -> Time,
    ) {
        audit.judge(self.session, account.tick, self.allowance.check(now, account));
        audit.count(&Ok(()), true);
        if account.tick <= self.confirmed {
            return;
        }
        let settled = self.settled + account.tick.since(self.confirmed) as usize;
        self.script.confirm(std::mem::replace(&mut self.settled, settled)..settled);
        self.confirmed_input = self.script.lines()[settled - 1].step.input;
        let mut asked = Time(0);
        while self.confirmed < account.tick {
            (self.confirmed, asked) = (self.confirmed + 1, sent_at(self.confirmed + 1));
            self.allowance.not_past(self.confirmed, asked);
        }
        audit.judge(self.session, account.tick, self.lag.check((asked, now), self.epoch, account));
    }
}

impl<G: Playtest> Audit<G> {
    /// A record needs every state's bytes, and so do surroundings and events.
    pub(crate) fn allows_lean(&self) -> bool {
        !self.is_recording() && self.game.surroundings().is_none() && self.game.events().is_none()
    }
}

impl<G: Playtest> Checker<G> {
    /// Takes over from an honest `client` that is at the head, unless anything is awaited: a
    /// command, a state that a read has shown, or another client's input.
    pub fn begin_lean(
        &mut self,
        audit: &mut Audit<G>,
        (id, client): (ClientId, &Client<G>),
        bot: &G::Bot,
    ) -> Option<Lean<G>> {
        let (chain, (confirmed, state)) = (&self.chain, client.confirmed()?);
        let predicted = client.predicted()?.0;
        let mut unconfirmed = chain.pending.unrivalled(confirmed, predicted.since(confirmed))?;
        let is_plain = self.profile.honest
            && audit.allows_lean()
            && !self.awaits_commands()
            && self.reads.0.is_empty()
            && chain.commands_in(confirmed..Tick(u64::MAX)).is_empty()
            && (chain.tick, chain.undisturbed.1) == (confirmed, id)
            && unconfirmed.len() == chain.pending.len()
            && unconfirmed.all(|(sent, _)| sent.client == id)
            && same::<G>(&chain.state, state);
        let (epoch, _) = self.heard.filter(|_| is_plain)?;
        let mut script = Script::new(state, bot);
        let (sent, pending) = (chain.pending.len(), &mut self.chain.pending);
        script.extend(audit, sent, |_, _, _| pending.settle(predicted).expect("so many wait").1);
        script.begin_play(audit, self.session, predicted);
        Some(Lean {
            session: self.session,
            confirmed,
            confirmed_input: client.confirmed_input()?,
            fillers: self.chain.fillers,
            epoch,
            allowance: std::mem::replace(&mut self.chain.allowance, Allowance::UNKNOWN),
            lag: std::mem::take(&mut self.lag),
            script,
            settled: 0,
            sent,
        })
    }

    /// A [`Lean`] has accepted the state at `tick` from a new owner, at the address `server`.
    pub fn note_lean_takeover(&mut self, server: SocketAddr, tick: Tick) {
        (self.heard_from, self.lean_takeover) = (Some(server), tick);
        self.chain.history.pin();
    }

    /// Brings the checker to where it would be if there had been no `lean`, whose last reply came at
    /// `heard_at`. Returns the bot as it was after the last input that was sent.
    pub fn end_lean(
        &mut self,
        audit: &mut Audit<G>,
        (lean, heard_at): (Lean<G>, Time),
        sent_at: impl Fn(Tick) -> Time,
    ) -> G::Bot {
        let ends = [lean.settled, lean.sent];
        let (state, bot) = lean.script.replay(&audit.game, &self.chain.state, ends);
        self.take_over(audit, &lean.script.lines()[..lean.settled], &state);
        let client = self.chain.undisturbed.1;
        for (input, tick) in lean.unconfirmed().zip((1..).map(|nth| lean.confirmed + nth)) {
            let sent = Sent { tick, scheduled: sent_at(tick), sent: sent_at(tick), client };
            self.chain.pending.insert(sent, *input);
        }
        self.views.of(client).adopted = Some(lean.confirmed);
        self.heard = Some((lean.epoch, heard_at));
        (self.lag, self.chain.allowance) = (lean.lag, lean.allowance);
        bot
    }

    /// Moves the head to `state`, by `lines` that a [`Lean`] has checked.
    fn take_over(&mut self, audit: &mut Audit<G>, lines: &[Line<G::Input>], state: &G::State) {
        let (chain, session) = (&mut self.chain, self.session);
        let (head, tick) = (chain.tick, chain.tick + lines.len() as u64);
        if let Some(commands) = chain.commands.as_mut().filter(|_| tick > head) {
            audit.judge(session, tick, commands.learn_marks(head..tick, &[], true));
        }
        chain.history.extend(lines.iter().map(|line| line.step));
        (chain.tick, chain.state) = (tick, *state);
        if head < self.lean_takeover {
            chain.history.pin();
        }
        if chain.history.is_full() {
            chain.history.turn_page(tick, chain.fillers, state, audit.forgets_nothing);
        }
    }
}
