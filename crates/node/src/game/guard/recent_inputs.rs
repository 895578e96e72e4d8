//! The last inputs that a worker has stepped, of all its sessions. After a crash they are the only
//! record of the steps that it had yet to send to its followers.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use surefoot_game::{MAX_INPUT_BYTES, SessionId, Tick};

/// Of one session. It is more than a session can bank, and so step in one pass.
const LISTED: usize = 256;
/// As many again may be of other sessions, whose packets came in between.
const KEPT: usize = 2 * LISTED;
/// Each input follows its session and its tick.
const HEAD_WORDS: usize = 2;

/// A ring that only the worker writes, and that its watchdog reads once the worker has failed.
#[repr(C)]
pub(super) struct RecentInputs {
    count: AtomicUsize,
    input_bytes: usize,
    words: [AtomicU64; KEPT * (HEAD_WORDS + MAX_INPUT_BYTES.div_ceil(8))],
}

impl RecentInputs {
    pub fn new(input_bytes: usize) -> Self {
        RecentInputs { count: 0.into(), input_bytes, words: [const { AtomicU64::new(0) }; _] }
    }

    #[inline(always)]
    fn entry(&self, nth: usize, input_bytes: usize) -> &[AtomicU64] {
        let words = HEAD_WORDS + input_bytes.div_ceil(8);
        &self.words[nth % KEPT * words..][..words]
    }

    #[inline(always)]
    pub fn push(&self, session: SessionId, tick: Tick, input: &[u8]) {
        let count = self.count.load(Relaxed);
        let entry = self.entry(count, input.len());
        entry[0].store(session.0, Relaxed);
        entry[1].store(tick.0, Relaxed);
        for word in 0..input.len().div_ceil(8) {
            let chunk = &input[8 * word..input.len().min(8 * word + 8)];
            let mut bytes = [0; 8];
            bytes[..chunk.len()].copy_from_slice(chunk);
            entry[HEAD_WORDS + word].store(u64::from_le_bytes(bytes), Relaxed);
        }
        self.count.store(count.wrapping_add(1), Relaxed);
    }

    /// A session's latest inputs, oldest first. A filler leaves a gap in their ticks.
    pub fn of(&self, session: SessionId) -> Vec<(Tick, Vec<u8>)> {
        let (count, mut found) = (self.count.load(Relaxed), Vec::<(Tick, Vec<u8>)>::new());
        let entries =
            (count.saturating_sub(KEPT)..count).rev().map(|it| self.entry(it, self.input_bytes));
        for entry in entries.filter(|it| it[0].load(Relaxed) == session.0).take(LISTED) {
            let tick = Tick(entry[1].load(Relaxed));
            // Anything before this is of another history.
            if found.last().is_some_and(|(later, _)| tick >= *later || tick.era() != later.era()) {
                break;
            }
            let bytes = entry[HEAD_WORDS..].iter().flat_map(|it| it.load(Relaxed).to_le_bytes());
            found.push((tick, bytes.take(self.input_bytes).collect()));
        }
        found.reverse();
        found
    }
}
