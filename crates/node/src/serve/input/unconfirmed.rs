//! What has happened to a state since the last tick that its client confirmed, kept in the form in
//! which replies will tell it.

use surefoot_game::{Blocks, CacheAligned, Tick, prefetch_blocks, prefetch_spare};
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::delta::Changes;
use surefoot_wire::state::Payload;
use surefoot_wire::steps::{self, Code};

/// A cache line holds the codes of a short link.
const LEAST_CODE_BYTES: usize = 64;

// With a tag of its own, telling which it is takes one comparison and not five.
#[repr(u8)]
pub(in crate::serve) enum Unconfirmed {
    /// Replies are whole, as they are until the client has said what it can decode.
    Untracked,
    /// For a client that has the game's extrapolation.
    Steps(StepCodes),
    /// For any other.
    Bytes(Box<ChangedBytes>),
}

/// The code of every step after `since`, end to end.
pub(in crate::serve) struct StepCodes {
    since: Tick,
    /// They are `bytes[start..]`, so that dropping the oldest moves nothing.
    start: u32,
    /// How many bytes have been added since the last reply.
    news_bytes: u32,
    bytes: Vec<u8>,
}

/// One span has the changes from `older_since` to `newer_since`, and one those after. The older
/// are dropped once the client is past them, so a delta spans two round trips at most, and no more
/// than it must on a link of one or two ticks.
#[repr(C)]
pub(in crate::serve) struct ChangedBytes {
    older_since: Tick,
    newer_since: Tick,
    /// Which of `spans` is the newer. They take turns, so that neither is ever copied.
    newer: bool,
    /// The changes since the last reply.
    news: Changes,
    spans: [CacheAligned<Changes>; 2],
}

impl Unconfirmed {
    /// Starts to track from `tick`, unless it tracks in that form already.
    pub fn track(&mut self, has_extrapolation: bool, tick: Tick) {
        *self = match (&self, has_extrapolation) {
            (Unconfirmed::Steps(_), true) | (Unconfirmed::Bytes(_), false) => return,
            (_, true) => Unconfirmed::Steps(StepCodes::none_since(tick)),
            (_, false) => Unconfirmed::Bytes(Box::new(ChangedBytes {
                older_since: tick,
                newer_since: tick,
                news: Changes::default(),
                newer: false,
                spans: [(); 2].map(|()| CacheAligned(Changes::default())),
            })),
        };
    }

    /// The client holds `confirmed`, and the session is at `tick`, which is no earlier.
    #[inline(always)]
    pub fn confirm(&mut self, confirmed: Tick, tick: Tick) {
        match self {
            Unconfirmed::Untracked => {}
            Unconfirmed::Steps(steps) => steps.confirm(confirmed, tick),
            Unconfirmed::Bytes(bytes) => bytes.confirm(confirmed, tick),
        }
    }

    /// How to bring a client that holds `confirmed` up to date.
    #[inline(always)]
    pub fn payload(&self, confirmed: Tick) -> Payload<'_> {
        match self {
            Unconfirmed::Steps(it) if confirmed >= it.since => Payload::Steps(it.codes()),
            Unconfirmed::Bytes(it) if confirmed >= it.older_since => {
                Payload::Delta { since: it.older_since, changes: [&it.spans[0].0, &it.spans[1].0] }
            }
            _ => Payload::Whole,
        }
    }

    /// How to bring a client up to date from the last reply, which was for the tick `replied`.
    #[inline(always)]
    pub fn news(&self, replied: Tick) -> Option<Payload<'_>> {
        match self {
            Unconfirmed::Steps(it) if replied >= it.since => {
                let first = it.bytes.len().checked_sub(it.news_bytes as usize)?;
                (first >= it.start as usize).then(|| Payload::Steps(&it.bytes[first..]))
            }
            Unconfirmed::Bytes(it) if replied >= it.older_since => {
                Some(Payload::Delta { since: replied, changes: [&it.news, &it.news] })
            }
            _ => None,
        }
    }

    #[inline]
    pub fn note_reply(&mut self) {
        match self {
            Unconfirmed::Untracked => {}
            Unconfirmed::Steps(it) => it.news_bytes = 0,
            Unconfirmed::Bytes(it) => it.news.clear(),
        }
    }

    /// Starts to fetch what lies behind its pointer, as far as that is known.
    #[inline(always)]
    pub fn prefetch_heads(&self) {
        match self {
            Unconfirmed::Untracked => {}
            Unconfirmed::Steps(it) => {
                prefetch_spare(&it.bytes, 1);
                it.bytes.get(..it.start as usize).inspect(|dropped| prefetch_spare(dropped, 1));
            }
            Unconfirmed::Bytes(it) => it.prefetch(Blocks::default()),
        }
    }

    /// Goes on from there. On a long link, a delta reads more of `state` than the step does.
    #[inline(always)]
    pub fn prefetch_delta(&self, state: &[u8]) {
        if let Unconfirmed::Bytes(it) = self {
            it.prefetch(it.blocks());
            prefetch_blocks(state, it.blocks());
        }
    }
}

impl StepCodes {
    fn none_since(since: Tick) -> StepCodes {
        StepCodes { since, start: 0, news_bytes: 0, bytes: Vec::new() }
    }

    #[inline(always)]
    fn codes(&self) -> &[u8] {
        &self.bytes[self.start as usize..]
    }

    /// Adds the next step's code. Beyond `limit` bytes, where a whole state is cheaper, the oldest
    /// are dropped.
    pub fn push(&mut self, code: &[u8], limit: usize) {
        if self.admit(code.len(), limit) {
            self.bytes.put(code);
        }
    }

    /// The same for a [`Code::Word`].
    #[inline(always)]
    pub fn push_word(&mut self, word: u64, limit: usize) {
        if self.admit(Code::word_bytes(word), limit) {
            Code::put_word(word, &mut self.bytes);
        }
    }

    /// Returns false if a code of so many bytes is over the limit by itself. It then counts as dropped too.
    #[inline(always)]
    fn admit(&mut self, bytes: usize, limit: usize) -> bool {
        self.news_bytes = self.news_bytes.saturating_add(bytes as u32);
        let room = self.bytes.capacity() - self.bytes.len();
        (self.bytes.len() + bytes <= limit && bytes.max(8) <= room) || self.make_room(bytes, limit)
    }

    #[cold]
    fn make_room(&mut self, bytes: usize, limit: usize) -> bool {
        while self.codes().len() + bytes > limit {
            if self.codes().is_empty() {
                self.since = self.since + 1;
                return false;
            }
            self.drop_oldest(1);
        }
        self.bytes.drain(..std::mem::take(&mut self.start) as usize);
        let needed = self.bytes.len() + bytes.max(8);
        if needed > self.bytes.capacity() {
            let room = (2 * needed).next_power_of_two().min(limit + 8).max(LEAST_CODE_BYTES);
            self.bytes.reserve_exact(room - self.bytes.len());
        }
        true
    }

    #[inline(always)]
    fn confirm(&mut self, confirmed: Tick, tick: Tick) {
        if confirmed < tick {
            return self.drop_oldest(confirmed.since(self.since));
        }
        (self.since, self.start) = (tick, 0);
        self.bytes.clear();
        if self.bytes.capacity() > 2 * LEAST_CODE_BYTES {
            std::hint::cold_path();
            self.bytes = Vec::new();
        }
    }

    #[inline]
    fn drop_oldest(&mut self, count: u64) {
        let mut codes = Reader::new(self.codes());
        for _ in 0..count {
            steps::split_first(&mut codes).expect("every step since has a code");
        }
        self.start = (self.bytes.len() - codes.rest().len()) as u32;
        self.since = self.since + count;
    }
}

impl ChangedBytes {
    /// Adds a step, which changed only `blocks`.
    #[inline(always)]
    pub fn note(&mut self, blocks: Blocks, before: &[u8], after: &[u8]) {
        let sets = [&mut self.spans[usize::from(self.newer)].0, &mut self.news];
        Changes::note_in_all(sets, blocks, before, after);
    }

    #[inline]
    fn prefetch(&self, blocks: Blocks) {
        [&self.news, &self.spans[0].0, &self.spans[1].0].iter().for_each(|it| it.prefetch(blocks));
    }

    #[inline]
    fn blocks(&self) -> Blocks {
        self.spans[0].0.blocks() | self.spans[1].0.blocks()
    }

    #[inline(always)]
    fn confirm(&mut self, confirmed: Tick, tick: Tick) {
        if confirmed == tick {
            self.spans[usize::from(!self.newer)].0.clear();
            self.older_since = tick;
        } else if confirmed >= self.newer_since {
            self.newer = !self.newer;
            self.older_since = self.newer_since;
        } else {
            return;
        }
        self.spans[usize::from(self.newer)].0.clear();
        self.newer_since = tick;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use surefoot_game::fixed::Rng;

    use super::*;

    #[test]
    fn the_codes_are_the_newest_unconfirmed_ones_that_fit_the_limit() {
        let mut rng = Rng::new(1);
        for limit in [8, 40, 1_200] {
            let (mut codes, mut expected) = (StepCodes::none_since(Tick(0)), VecDeque::new());
            for tick in 1..5_000 {
                let len = rng.between(1, 15) as u8;
                let code = Vec::from_iter([len].into_iter().chain((1..len).map(|_| rng.any())));
                let mut word = [0xff; 8];
                match word.get_mut(..code.len()).map(|it| it.copy_from_slice(&code)) {
                    Some(()) => codes.push_word(u64::from_le_bytes(word), limit),
                    None => codes.push(&code, limit),
                }
                expected.push_back(code);
                let mut most = usize::MAX;
                if rng.one_in(1 + tick as u32 / 20) {
                    most = rng.between(0, 9).min(tick as i64) as usize;
                    codes.confirm(Tick(tick - most as u64), Tick(tick));
                }
                while expected.len() > most || expected.iter().flatten().count() > limit {
                    expected.pop_front();
                }
                assert!(codes.codes().iter().eq(expected.iter().flatten()));
                assert_eq!(codes.since, Tick(tick - expected.len() as u64));
            }
        }
    }
}
