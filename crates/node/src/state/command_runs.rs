//! Applying a player's waiting commands, each in a guarded call of its own.
//!
//! One step must apply them all, because their receipts name it. But thousands can take so long that
//! the followers would depose this leader, and then each heir in turn. So they are applied to a copy
//! of the state, over as many passes as they need, and the step waits.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::bytemuck::{bytes_of, pod_read_unaligned};
use surefoot_game::{CommandBytes, Game, SessionId, Time};

use crate::game::emitted::Emitted;
use crate::game::guard::Guard;
use crate::incident::{Call, Incident};
use crate::state::session::Session;

/// What one player's commands may spend before its step is put off.
const TURN: Duration = Duration::from_millis(5);
/// Once all players' commands have spent this much of a pass, each further turn is short.
const PASS_BUDGET: Duration = Duration::from_millis(20);
const SHORT_TURN: Duration = Duration::from_micros(100);
/// A run that has had no turn for this long is of a player who has left, or of a shard that has moved.
const KEPT_FOR: Duration = Duration::from_secs(10);

pub(crate) struct CommandRuns<G: Game> {
    unfinished: BTreeMap<SessionId, Box<Unfinished<G>>>,
    pass_spent: Duration,
}

/// What some commands have made of a state.
pub(crate) struct Commanded<G: Game> {
    pub state: G::State,
    pub emitted: Emitted,
}

/// The game is pure, so this holds for as long as the state and the first commands are the same.
struct Unfinished<G: Game> {
    from: G::State,
    applied: Vec<CommandBytes>,
    so_far: Commanded<G>,
    last_turn_at: Time,
}

impl<G: Game> CommandRuns<G> {
    pub fn new() -> Self {
        CommandRuns { unfinished: BTreeMap::new(), pass_spent: Duration::ZERO }
    }

    /// Gives the session's pending commands a turn. `None` if they need another.
    #[cold]
    pub fn advance(
        &mut self,
        (game, guard): (&G, &Guard),
        now: Time,
        session: &Session<G>,
        call: Call,
    ) -> Result<Option<Commanded<G>>, Box<Incident>> {
        let pending = || session.commands().into_iter().flat_map(|it| &it.pending).map(|it| it.1);
        let holds = |it: &Unfinished<G>| {
            bytes_of(&it.from) == bytes_of(&session.state)
                && pending().take(it.applied.len()).eq(it.applied.iter().copied())
        };
        let (done, mut so_far) = match self.unfinished.remove(&session.id) {
            Some(run) if holds(&run) => (run.applied.len(), run.so_far),
            _ => (0, Commanded { state: session.state, emitted: Emitted::default() }),
        };
        let turn = if self.pass_spent < PASS_BUDGET { TURN } else { SHORT_TURN };
        let (began, others_spent) = (guard.spent(), self.pass_spent);
        for (nth, bytes) in pending().enumerate().skip(done) {
            if self.pass_spent >= others_spent + turn {
                let applied = pending().take(nth).collect();
                let run = Unfinished { from: session.state, applied, so_far, last_turn_at: now };
                self.unfinished.insert(session.id, run.into());
                return Ok(None);
            }
            let command = pod_read_unaligned(&bytes[..size_of::<G::Command>()]);
            let apply = |state: &mut _| game.command(state, &command);
            let before = so_far.state;
            let listener = game.events().map(|it| it.listen(&so_far.state));
            guard.run_uncharged(session.id, call, || apply(&mut so_far.state))?;
            drop(listener);
            so_far.emitted.collect(
                (game, guard),
                (session.id, call),
                (&before, &so_far.state),
                apply,
            );
            self.pass_spent = others_spent + guard.spent().saturating_sub(began);
        }
        Ok(Some(so_far))
    }

    #[inline]
    pub fn end_pass(&mut self, now: Time) {
        self.pass_spent = Duration::ZERO;
        if !self.unfinished.is_empty() {
            self.unfinished.retain(|_, it| now < it.last_turn_at + KEPT_FOR);
        }
    }
}
