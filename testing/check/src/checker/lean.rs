//! The cheap way to check a player to whom nothing unusual is happening.
//!
//! A real client and its checker keep three states, step twice and decode every reply. A [`Lean`]
//! stands in for the states of both. It steps once, holds that step to the game's limits, and codes
//! it as a server would. A reply with the same codes leads from the same state to the same state, so
//! it is checked in every byte without being decoded.
//!
//! It never judges a state to be wrong. At a reply that it did not expect, the harness ends it, and
//! gives that reply to the real client and the checker.

use std::mem::offset_of;

use smallvec::SmallVec;
use surefoot_client::{Client, Padded};
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Lead, Playtest, SessionId, Tick, Time, prefetch, prefetch_start};
use surefoot_wire::digest::StateDigest;
use surefoot_wire::state::{Form, Reply};
use surefoot_wire::{Epoch, steps};

use crate::allowance::Allowance;
use crate::lag::Lag;
use crate::search::{Step, same};
use crate::{Audit, Checker, ClientId, Sent};

/// The checker is given a state this often, so that ending a [`Lean`] replays no more steps.
const STEPS_PER_HANDOVER: usize = 64;

/// What the reply to one input must hold.
#[derive(Clone, Copy)]
struct Expected {
    sent: Time,
    digest: StateDigest,
    code_bytes: u16,
    is_within_limits: bool,
}

/// One session's prediction and check, from [`Checker::begin_lean`] until [`Checker::end_lean`].
/// Meanwhile the checker and the client's states are out of date, and must not be used.
#[repr(C)] // What every turn touches stays together, ahead of the states.
pub struct Lean<G: Playtest> {
    session: SessionId,
    confirmed: Tick,
    fillers: u64,
    epoch: Epoch,
    /// Of `state`.
    digest: StateDigest,
    allowance: Allowance,
    lag: Lag,
    /// Every step since the checker's head, the unconfirmed ones too.
    steps: Vec<Step<G::Input>>,
    /// For the ticks after `confirmed`.
    expected: SmallVec<[Expected; 3]>,
    /// Their codes, end to end.
    codes: SmallVec<[u8; 64]>,
    /// After all of `steps`.
    state: Padded<G>,
    /// After the first [`STEPS_PER_HANDOVER`] of them, once there are as many.
    handover: G::State,
}

/// Room for one step of any [`Lean`]. It is shared, so that it stays in the cache.
pub(crate) struct Scratch<G> {
    before: Box<Padded<G>>,
    code: Vec<u8>,
}

impl<G: Playtest> Scratch<G> {
    pub fn new() -> Self {
        Scratch { before: Box::new(Padded::zeroed()), code: Vec::new() }
    }
}

impl<G: Playtest> Lean<G> {
    /// Starts to load what an input and a reply touch.
    #[inline]
    pub fn prefetch(&self, lead: Lead) {
        match lead {
            Lead::Far => prefetch_start(self, offset_of!(Self, state)),
            Lead::Near => {
                self.steps.last().into_iter().for_each(|last| prefetch_start(last, 128));
                prefetch(self.state.used());
            }
        }
    }

    /// The state after every input so far.
    #[inline]
    pub fn predicted(&self) -> &G::State {
        self.state.state()
    }

    /// Whether it can take another input. It has room for only one state to hand over.
    #[inline]
    pub fn has_room(&self) -> bool {
        self.steps.len() + 1 < 2 * STEPS_PER_HANDOVER
    }

    /// Takes the input for the next tick, in place of [`Checker::input_sent`].
    #[inline]
    pub fn input_sent(&mut self, audit: &mut Audit<G>, sent: Time, input: G::Input) {
        let (game, Scratch { before, code }) = (&*audit.game, &mut audit.scratch);
        *before.state_mut() = *self.state.state();
        game.step(self.state.state_mut(), &input);
        let is_within_limits = game.check_limits(before.state(), self.state.state(), 1).is_ok();
        // A server trusts the game's footprint. This does not, so a step that strays is found.
        let changed = self.state.differences(before);
        let (before, after) = (bytes_of_mut(before.state_mut()), bytes_of(self.state.state()));
        self.digest.update(changed, before, after);
        steps::encode::<G>(changed, before, after, code);

        let (digest, code_bytes) = (self.digest, code.len() as u16);
        self.expected.push(Expected { sent, digest, code_bytes, is_within_limits });
        self.codes.extend_from_slice(code);
        self.steps.push(Step { input, filler: false, seen: false });
        if self.steps.len() == STEPS_PER_HANDOVER {
            self.handover = *self.state.state();
        }
    }

    /// How many inputs and bytes of code `reply` confirms, if it is just what they call for.
    #[inline]
    fn confirmed_by(&self, reply: &Reply) -> Option<(usize, usize)> {
        let count = usize::try_from(reply.account.tick.0.checked_sub(self.confirmed.0)?).ok()?;
        let answered = self.expected.get(..count)?;
        let bytes = answered.iter().map(|it| usize::from(it.code_bytes)).sum();
        let is_expected = reply.digest == Some(answered.last()?.digest)
            && (reply.form, reply.since) == (Form::Steps, Some(self.confirmed))
            && (reply.epoch, reply.account.fillers) == (self.epoch, self.fillers)
            && reply.marks.is_empty()
            && answered.iter().all(|it| it.is_within_limits)
            && *reply.payload == self.codes[..bytes];
        is_expected.then_some((count, bytes))
    }

    /// Checks a reply from the same address as the last. If that returns false, nothing has changed.
    #[inline]
    pub fn accepts(
        &mut self,
        audit: &mut Audit<G>,
        checker: &mut Checker<G>,
        now: Time,
        reply: &Reply,
    ) -> bool {
        let Some((count, bytes)) = self.confirmed_by(reply) else { return false };
        let account = &reply.account;
        audit.judge(self.session, account.tick, self.allowance.check(now, account));
        let mut asked = Time(0);
        for answered in &self.expected[..count] {
            (self.confirmed, asked) = (self.confirmed + 1, answered.sent);
            self.allowance.not_past(self.confirmed, asked);
        }
        audit.judge(
            self.session,
            self.confirmed,
            self.lag.check((asked, now), self.epoch, account),
        );
        audit.count(&Ok(()), true);
        drop_front(&mut self.expected, count);
        drop_front(&mut self.codes, bytes);
        let settled = self.steps.len() - self.expected.len();
        self.steps[settled - 1].seen = true;
        if settled >= STEPS_PER_HANDOVER {
            self.hand_over(audit, checker);
        }
        true
    }

    #[cold]
    #[inline(never)]
    fn hand_over(&mut self, audit: &mut Audit<G>, checker: &mut Checker<G>) {
        checker.take_over(audit, &self.steps[..STEPS_PER_HANDOVER], &self.handover);
        self.steps.drain(..STEPS_PER_HANDOVER);
        // A late reply moves these to the heap, where they would cost every input a cache miss.
        self.expected.shrink_to_fit();
        self.codes.shrink_to_fit();
    }
}

#[inline]
fn drop_front<A: smallvec::Array<Item: Copy>>(items: &mut SmallVec<A>, count: usize) {
    let left = items.len() - count;
    if left > 0 {
        items.copy_within(count.., 0);
    }
    items.truncate(left);
}

impl<G: Playtest> Checker<G> {
    /// Takes over from an honest `client` that is at the head, unless anything is awaited: a
    /// command, a state that a read has shown, or another client's input. A record needs every
    /// state's bytes, so an audit that keeps one has no lean players.
    pub fn begin_lean(
        &mut self,
        audit: &mut Audit<G>,
        (id, client): (ClientId, &Client<G>),
    ) -> Option<Box<Lean<G>>> {
        let (chain, (confirmed, state)) = (&self.chain, client.confirmed()?);
        let predicted = client.predicted()?.0;
        let mut unconfirmed = chain.pending.unrivalled(confirmed, predicted.since(confirmed))?;
        let is_plain = self.profile.honest
            && !audit.is_recording()
            && audit.game.surroundings().is_none()
            && audit.game.events().is_none()
            && !self.awaits_commands()
            && self.reads.0.is_empty()
            && chain.commands_in(confirmed..Tick(u64::MAX)).is_empty()
            && (chain.tick, chain.undisturbed.1) == (confirmed, id)
            && unconfirmed.len() == chain.pending.len()
            && unconfirmed.len() < STEPS_PER_HANDOVER
            && unconfirmed.all(|(sent, _)| sent.client == id)
            && same::<G>(&chain.state, state);
        let (epoch, _) = self.heard.filter(|_| is_plain)?;
        let mut lean = Box::new(Lean {
            session: self.session,
            confirmed,
            fillers: chain.fillers,
            epoch,
            digest: StateDigest::of(bytes_of(state)),
            allowance: std::mem::replace(&mut self.chain.allowance, Allowance::UNKNOWN),
            lag: std::mem::take(&mut self.lag),
            steps: Vec::with_capacity(2 * STEPS_PER_HANDOVER),
            expected: SmallVec::new(),
            codes: SmallVec::new(),
            state: Padded::new(state),
            handover: *state,
        });
        while let Some((sent, input)) = self.chain.pending.settle(predicted) {
            lean.input_sent(audit, sent.sent, input);
        }
        Some(lean)
    }

    /// Brings the checker and `client` to where they would be if there had been no `lean`, whose last
    /// reply came at `heard_at`.
    pub fn end_lean(
        &mut self,
        audit: &mut Audit<G>,
        (mut lean, heard_at): (Box<Lean<G>>, Time),
        client: &mut Client<G>,
    ) {
        let (settled, unconfirmed) = lean.steps.split_at(lean.steps.len() - lean.expected.len());
        let mut state = *lean.state.state();
        if !unconfirmed.is_empty() {
            state = self.chain.state;
            settled.iter().for_each(|step| audit.game.step(&mut state, &step.input));
        }
        self.take_over(audit, settled, &state);
        client.restore_states(&state);
        let client = self.chain.undisturbed.1;
        for ((step, &Expected { sent, .. }), nth) in unconfirmed.iter().zip(&lean.expected).zip(1..)
        {
            let sent = Sent { tick: lean.confirmed + nth, scheduled: sent, sent, client };
            self.chain.pending.insert(sent, step.input);
        }
        self.views.of(client).adopted = Some(lean.confirmed);
        self.heard = Some((lean.epoch, heard_at));
        std::mem::swap(&mut self.lag, &mut lean.lag);
        std::mem::swap(&mut self.chain.allowance, &mut lean.allowance);
    }

    /// Moves the head to `state`, by `steps` that a [`Lean`] has checked.
    fn take_over(&mut self, audit: &mut Audit<G>, steps: &[Step<G::Input>], state: &G::State) {
        let (chain, session) = (&mut self.chain, self.session);
        let (head, tick) = (chain.tick, chain.tick + steps.len() as u64);
        if let Some(commands) = chain.commands.as_mut().filter(|_| tick > head) {
            audit.judge(session, tick, commands.learn_marks(head..tick, &[], true));
        }
        steps.iter().for_each(|step| chain.history.push(*step));
        (chain.tick, chain.state) = (tick, *state);
        if chain.history.is_full() {
            chain.history.turn_page(tick, chain.fillers, state, audit.forgets_nothing);
        }
    }
}
