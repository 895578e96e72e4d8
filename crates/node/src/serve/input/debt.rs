//! The steps that a leader owes one session, with the inputs that it holds for them.

use surefoot_game::Tick;

/// It is not replicated. A client that is still there sends its inputs again, and fillers fall due again.
#[derive(Default)]
pub(in crate::serve) struct Debt {
    /// The session is to be stepped up to this tick.
    pub until: Tick,
    /// Whether it then rests.
    pub ends_in_rest: bool,
    /// Whether it waits for a turn in the worker's [`Allowance`](crate::io::allowance::Allowance).
    pub is_queued: bool,
    /// The inputs for the ticks that follow `after`. They are never more than the credit.
    after: Tick,
    inputs: Vec<u8>,
}

impl Debt {
    /// The tick of the last input that it holds.
    pub fn newest(&self, input_bytes: usize) -> Tick {
        self.after + (self.inputs.len() / input_bytes) as u64
    }

    /// Holds the input for `tick`, unless it has one. The session has `reached` an earlier tick.
    pub fn hold(&mut self, reached: Tick, tick: Tick, input: &[u8]) {
        let newest = self.newest(input.len());
        if tick > newest + 1 || tick <= self.after {
            (self.after, self.inputs) = (Tick(tick.0 - 1), input.into());
        } else if tick > newest {
            self.inputs.drain(..reached.since(self.after) as usize * input.len());
            self.after = self.after.max(reached);
            self.inputs.extend_from_slice(input);
        }
    }

    pub fn input_for(&self, tick: Tick, input_bytes: usize) -> Option<&[u8]> {
        let nth = tick.since(self.after).checked_sub(1)?;
        self.inputs.chunks_exact(input_bytes).nth(nth as usize)
    }
}
