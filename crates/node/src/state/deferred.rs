//! The inputs that a follower has taken for one session, but not yet stepped.
//!
//! They pile up for a few seconds and then all go at once, so a buffer with room for the most would
//! be half empty on average. They are kept in small chunks instead, which are all of one size, so
//! that what one session frees fits the next.

use surefoot_game::bytemuck::Pod;
use surefoot_game::prefetch;

const CHUNK_INPUTS: usize = 32;

pub(crate) struct DeferredInputs<Input> {
    newest: Option<Box<Chunk<Input>>>,
    len: usize,
}

struct Chunk<Input> {
    earlier: Option<Box<Chunk<Input>>>,
    inputs: [Input; CHUNK_INPUTS],
}

impl<Input: Pod> DeferredInputs<Input> {
    pub const NONE: Self = DeferredInputs { newest: None, len: 0 };

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn push(&mut self, input: Input) {
        match (&mut self.newest, self.len % CHUNK_INPUTS) {
            (Some(chunk), at @ 1..) => chunk.inputs[at] = input,
            (newest, _) => {
                let chunk = Chunk { earlier: newest.take(), inputs: [input; CHUNK_INPUTS] };
                *newest = Some(Box::new(chunk));
            }
        }
        self.len += 1;
    }

    /// The place of the next input.
    #[inline]
    pub fn prefetch(&self) {
        if let Some(chunk) = &self.newest {
            prefetch(&chunk.inputs[self.len % CHUNK_INPUTS]);
        }
    }

    /// Oldest first.
    pub fn for_each(&self, mut visit: impl FnMut(&Input)) {
        if let Some(chunk) = &self.newest {
            chunk.for_each(self.len, &mut visit);
        }
    }
}

impl<Input> Chunk<Input> {
    /// `len` counts the inputs in this chunk and all before it.
    fn for_each(&self, len: usize, visit: &mut impl FnMut(&Input)) {
        let here = (len - 1) % CHUNK_INPUTS + 1;
        if let Some(earlier) = &self.earlier {
            earlier.for_each(len - here, visit);
        }
        self.inputs[..here].iter().for_each(visit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_come_back_in_order_at_every_length() {
        let mut deferred = DeferredInputs::NONE;
        for len in 0..3 * CHUNK_INPUTS {
            let mut seen = Vec::new();
            deferred.for_each(|input| seen.push(*input));
            assert_eq!(seen, Vec::from_iter(0..len));
            deferred.push(len);
        }
    }
}
