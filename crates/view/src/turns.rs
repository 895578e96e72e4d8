//! The order in which one thread's clients get their views.
//!
//! Clients who stand together have the same neighbours, so serving them one after another finds those
//! in the cache. But one who changes places gets a view early or late, so the order changes slowly.

use std::collections::VecDeque;

use surefoot_game::SessionId;

/// No client moves by so many places from one round to the next, which is about a millisecond.
const STRETCH: usize = 64;
/// The curve's cells are 2 m wide.
const CELL_BITS: u32 = 11;

/// Each client once, with its place on a Z curve.
#[derive(Default)]
pub(crate) struct Turns {
    queue: VecDeque<(u32, SessionId)>,
    is_offset: bool,
}

impl Turns {
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// Who comes after so many others.
    pub fn peek(&self, nth: usize) -> Option<&SessionId> {
        self.queue.get(nth).map(|(_, session)| session)
    }

    pub fn pop(&mut self) -> Option<SessionId> {
        self.queue.pop_front().map(|(_, session)| session)
    }

    pub fn push_first(&mut self, session: SessionId) {
        self.queue.push_front((0, session));
    }

    pub fn push_last(&mut self, session: SessionId, [x, _, z]: [i64; 3]) {
        let spread = |along: i64| {
            let steps = [(8, 0x00ff_00ff), (4, 0x0f0f_0f0f), (2, 0x3333_3333), (1, 0x5555_5555)];
            let cell = u32::from((along >> CELL_BITS) as u16);
            steps.into_iter().fold(cell, |bits, (by, mask)| (bits | bits << by) & mask)
        };
        self.queue.push_back((spread(x) | spread(z) << 1, session));
    }

    /// Call it between two rounds.
    pub fn tidy(&mut self) {
        self.is_offset ^= true;
        let all = self.queue.make_contiguous();
        let first = (STRETCH / 2 * usize::from(self.is_offset)).min(all.len());
        all[first..].chunks_mut(STRETCH).for_each(<[_]>::sort_unstable);
    }
}
