//! Flap damping, as routers do it: a shard that players' complaints have moved is harder to move again.
//!
//! A lone player who says that it cannot reach its leader must be believed, or a real cut would
//! strand it, and nothing tells a lie from the truth. But a move that was needed is followed by
//! play. So the shard's complaints count again only after some inputs, twice as many for each recent
//! move. The count goes from leader to leader with the offer of the shard.

use std::time::Duration;

use surefoot_game::Time;

use crate::link::message::Penalty;

/// One move is forgiven in this time, since that is how often a real fault may come (T3).
const FORGIVEN_AFTER_MS: u32 = 10_000;

#[derive(Default)]
pub(crate) struct Damping {
    all_forgiven_at: Time,
    /// Applied since the last such move.
    inputs: u32,
}

impl Damping {
    pub fn inherited(now: Time, Penalty { lasts_ms, inputs }: Penalty) -> Damping {
        Damping { all_forgiven_at: now + Duration::from_millis(lasts_ms.into()), inputs }
    }

    pub fn note_inputs(&mut self, inputs: u32) {
        self.inputs = self.inputs.saturating_add(inputs);
    }

    pub fn penalty(&self, now: Time) -> Penalty {
        Penalty { lasts_ms: (self.all_forgiven_at - now).as_millis() as u32, inputs: self.inputs }
    }

    pub fn believes_complaints(&self, now: Time) -> bool {
        let recent_moves = self.penalty(now).lasts_ms.div_ceil(FORGIVEN_AFTER_MS);
        self.inputs >= 2u32.saturating_pow(recent_moves) - 1
    }

    /// The penalty once complaints have moved the shard one more time.
    pub fn raised_penalty(&self, now: Time) -> Penalty {
        Penalty {
            lasts_ms: self.penalty(now).lasts_ms.saturating_add(FORGIVEN_AFTER_MS),
            inputs: 0,
        }
    }
}
