//! A leader's steps of one session, and how each enters the log.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Blocks, Game};
use surefoot_wire::{ShardId, Slot};

use crate::context::Context;
use crate::incident::{Call, Incident};
use crate::state::entry::Entry;
use crate::state::input_batch::{InputBatch, LastInputs, Step};
use crate::state::log::{Log, LogOffset};
use crate::state::packing::pack_state;
use crate::state::session::{Session, snapshot_every};

/// One session, borrowed with the end of its shard's log. It is looked up once for all that a packet does.
pub(crate) struct Stepper<'a, G: Game> {
    pub slot: Slot,
    pub session: &'a mut Session<G>,
    pub(super) shard: ShardId,
    pub(super) clock: u64,
    pub(super) log: &'a mut Log,
    pub(super) batch: &'a mut InputBatch<G::Input>,
    pub(super) last_inputs: &'a mut LastInputs<G::Input>,
}

impl<G: Game> Stepper<'_, G> {
    /// How many ticks the session may step now.
    #[inline(always)]
    pub fn credit(&self) -> u64 {
        self.session.credit(self.clock)
    }

    #[inline(always)]
    pub fn log_end(&self) -> LogOffset {
        self.log.end()
    }

    /// Makes a step, with a filler if there is no input, and logs it only if the game's code returns.
    ///
    /// Returns the blocks that have changed. `cx.before_step` has what they held.
    #[inline(always)]
    pub fn step(
        &mut self,
        cx: &mut Context<G>,
        input: Option<&G::Input>,
    ) -> Result<Blocks, Box<Incident>> {
        let session = &mut *self.session;
        if let Some(input) = input {
            cx.env.guard.note_input(session.id, session.tick + 1, bytes_of(input));
        }
        let (guard, before) = (&*cx.env.guard, &mut cx.before_step.0);
        let call = if input.is_some() { Call::Step } else { Call::Filler };
        let mut blocks = Blocks::default();
        let stepped = guard.step(
            session.id,
            call,
            #[inline(always)]
            || {
                let footprint = session.footprint();
                copy_blocks::<G>(footprint, &session.state, before);
                blocks = footprint;
                let used = session.step_state(&cx.env.game, input);
                session.likely_footprint = G::footprint(&session.state);
                used
            },
        );
        let used = match stepped {
            Ok(used) => used,
            Err(incident) => {
                copy_blocks::<G>(blocks, before, &mut session.state);
                return Err(incident);
            }
        };
        let (has_commands, is_filler) = (session.has_pending_commands(), input.is_none());
        session.count_step(self.clock, is_filler);
        let changed = session.digest.update(blocks, bytes_of(before), bytes_of(&session.state));
        let step = Step { input: used, digest: session.digest };
        // Each session has its own moment, so that a crowd which joined together is spread out.
        let phase = u64::from(self.slot.0) * 37 + u64::from(self.shard.0) * 11;
        let nth = (session.tick + phase).0;
        if has_commands
            || nth.is_multiple_of(snapshot_every::<G>() as u64)
            || guard.wants_state(nth)
        {
            self.log_result(used, is_filler);
        } else if is_filler {
            log_inputs::<G>(self.batch, self.last_inputs, self.log);
            Entry::<G>::Filler(self.slot, step).write(&mut self.log.tail);
        } else {
            if self.batch.is_full() {
                log_inputs::<G>(self.batch, self.last_inputs, self.log);
            }
            self.batch.push(self.slot, step);
            self.log.is_entry_open = true;
        }
        Ok(changed)
    }

    /// Logs the step that the session has just made by the state that it gave.
    #[cold]
    fn log_result(&mut self, input: G::Input, is_filler: bool) {
        log_inputs::<G>(self.batch, self.last_inputs, self.log);
        let mut state = Vec::with_capacity(size_of::<G::State>());
        pack_state(&self.session.state, &mut state);
        let base = self.last_inputs.base_after(self.slot, input);
        self.last_inputs.set(self.slot, base);
        let entry: Entry<G> =
            Entry::Stepped { slot: self.slot, is_filler, base: Some(base), state: &state };
        entry.write(&mut self.log.tail);
    }
}

/// Empties the batch into the log.
pub(super) fn log_inputs<G: Game>(
    batch: &mut InputBatch<G::Input>,
    last_inputs: &mut LastInputs<G::Input>,
    log: &mut Log,
) {
    if !batch.is_empty() {
        Entry::<G>::Inputs(batch.pack(last_inputs)).write(&mut log.tail);
        log.is_entry_open = false;
    }
}

#[inline(always)]
fn copy_blocks<G: Game>(blocks: Blocks, from: &G::State, to: &mut G::State) {
    let (from, to) = (bytes_of(from), bytes_of_mut(to));
    for run in blocks.runs(from.len()) {
        to[run.clone()].copy_from_slice(&from[run]);
    }
}
