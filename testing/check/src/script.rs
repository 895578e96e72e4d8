//! A lean player's inputs, made ahead of their time, each with what the reply to it must hold.
//!
//! A bot's input depends only on the predicted state, and not on the clock. So many steps can be made
//! in a row, while the state is in the cache, and the turns that send them need not touch it at all.

use surefoot_client::Padded;
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut, pod_read_unaligned};
use surefoot_game::{Playtest, prefetch};
use surefoot_wire::digest::StateDigest;
use surefoot_wire::state::Reply;
use surefoot_wire::steps;

use crate::Audit;
use crate::search::Step;

const SHORT_CODE_BYTES: usize = size_of::<[u32; 4]>();

/// One step of a script.
#[derive(Clone, Copy)]
pub(crate) struct Line<I> {
    pub step: Step<I>,
    /// Of the state that the step leads to.
    digest: StateDigest,
    is_within_limits: bool,
    code_bytes: u16,
    /// A short code itself. For a long one, how many bytes of long codes the script had before it.
    code: [u32; 4],
}

pub(crate) struct Script<G: Playtest> {
    lines: Vec<Line<G::Input>>,
    writer: Box<Writer<G>>,
}

/// What is needed only to add lines, or to take them back.
#[repr(C)]
struct Writer<G: Playtest> {
    /// Of `state`.
    digest: StateDigest,
    bot: G::Bot,
    /// The first line of the latest [`Script::play`], and the bot as it was then.
    bot_before: (usize, G::Bot),
    /// The lines' long codes, end to end, and how many bytes have been dropped ahead of them.
    long_codes: (Vec<u8>, u32),
    /// A count of lines, and the state after them.
    bookmark: (usize, G::State),
    /// After all the lines.
    state: Padded<G>,
}

/// Room for one step of any script. It is shared, so that it stays in the cache.
pub(crate) struct Scratch<G> {
    before: Box<Padded<G>>,
    code: Vec<u8>,
}

impl<G: Playtest> Scratch<G> {
    pub fn new() -> Self {
        Scratch { before: Box::new(Padded::zeroed()), code: Vec::new() }
    }
}

impl<G: Playtest> Script<G> {
    pub fn new(state: &G::State, bot: &G::Bot) -> Self {
        let writer = Box::new(Writer {
            digest: StateDigest::of(bytes_of(state)),
            bot: bot.clone(),
            bot_before: (0, bot.clone()),
            long_codes: (Vec::new(), 0),
            bookmark: (0, *state),
            state: Padded::new(state),
        });
        Script { lines: Vec::new(), writer }
    }

    #[inline]
    pub fn lines(&self) -> &[Line<G::Input>] {
        &self.lines
    }

    /// A reply has shown the state after this line.
    #[inline]
    pub fn note_seen(&mut self, line: usize) {
        self.lines[line].step.seen = true;
    }

    #[inline]
    pub fn prefetch_states(&self) {
        prefetch(&self.writer.bot);
        prefetch(&self.writer.bookmark);
        prefetch(self.writer.state.used());
    }

    /// Adds the bot's next `count` inputs.
    pub fn play(&mut self, audit: &mut Audit<G>, count: usize) {
        self.writer.bot_before = (self.lines.len(), self.writer.bot.clone());
        self.extend(audit, count, G::play);
    }

    /// Adds the `count` inputs that `next` gives. It steps with each, holds that step to the game's
    /// limits, and codes it as a server would.
    #[inline(always)]
    pub fn extend(
        &mut self,
        audit: &mut Audit<G>,
        count: usize,
        mut next: impl FnMut(&G, &mut G::Bot, &G::State) -> G::Input,
    ) {
        let (game, Scratch { before, code }) = (&*audit.game, &mut audit.scratch);
        let Writer { digest, bot, state, long_codes: (long_codes, dropped), .. } =
            &mut *self.writer;
        self.lines.reserve_exact(count);
        let mut is_copied = false;
        for _ in 0..count {
            if !is_copied {
                *before.state_mut() = *state.state();
            }
            let input = next(game, bot, state.state());
            game.step(state.state_mut(), &input);
            let is_within_limits = game.check_limits(before.state(), state.state(), 1).is_ok();
            // A server trusts the game's footprint. This does not, so a step that strays is found.
            let changed = state.differences(before);
            let (before, after) = (bytes_of_mut(before.state_mut()), bytes_of(state.state()));
            digest.update(changed, before, after);
            is_copied = steps::encode::<G>(changed, before, after, code);
            self.lines.push(Line {
                step: Step { input, filler: false, seen: false },
                digest: *digest,
                is_within_limits,
                code_bytes: code.len() as u16,
                code: short_code(code).unwrap_or_else(|| {
                    long_codes.extend_from_slice(code);
                    [dropped.wrapping_add((long_codes.len() - code.len()) as u32); 4]
                }),
            });
        }
    }

    /// Whether `reply` has just the codes of `lines`, and the digest after them.
    #[inline(always)]
    pub fn calls_for(&self, lines: &[Line<G::Input>], reply: &Reply) -> bool {
        let mut rest = reply.payload;
        for line in lines {
            let Some(code) = rest.split_off(..usize::from(line.code_bytes)) else { return false };
            let is_same = match short_code(code) {
                Some(code) => code == line.code,
                None => code == self.long_code(line),
            };
            if !(is_same && line.is_within_limits) {
                return false;
            }
        }
        rest.is_empty() && lines.last().is_some_and(|last| reply.digest == Some(last.digest))
    }

    #[cold]
    fn long_code(&self, line: &Line<G::Input>) -> &[u8] {
        let (codes, dropped) = &self.writer.long_codes;
        &codes[line.code[0].wrapping_sub(*dropped) as usize..][..line.code_bytes.into()]
    }

    /// The lines before the bookmark, and the state after them.
    pub fn until_bookmark(&self) -> (&[Line<G::Input>], &G::State) {
        let (count, state) = &self.writer.bookmark;
        (&self.lines[..*count], state)
    }

    /// Drops those lines, and puts the bookmark after the last line.
    pub fn move_bookmark(&mut self) {
        let Writer { bookmark, long_codes: (codes, dropped), state, .. } = &mut *self.writer;
        let lengths = self.lines.drain(..bookmark.0).map(|line| usize::from(line.code_bytes));
        let long_bytes: usize = lengths.filter(|bytes| *bytes > SHORT_CODE_BYTES).sum();
        *dropped = dropped.wrapping_add(codes.drain(..long_bytes).len() as u32);
        bookmark.0 = self.lines.len();
        bookmark.1 = *state.state();
    }

    /// Steps again, from the bookmark or else from the script's `first` state.
    /// Returns the state after `settled` lines, and the bot after `sent`, which reach into the latest
    /// [`Script::play`].
    pub fn replay(
        &self,
        game: &G,
        first: &G::State,
        [settled, sent]: [usize; 2],
    ) -> (G::State, G::Bot) {
        let bookmark = self.writer.bookmark;
        let (start, mut state) = if bookmark.0 <= settled { bookmark } else { (0, *first) };
        let mut confirmed = state;
        let (played_from, mut bot) = self.writer.bot_before.clone();
        for (nth, line) in self.lines[..sent].iter().enumerate().skip(start) {
            if nth >= played_from {
                game.play(&mut bot, &state);
            }
            game.step(&mut state, &line.step.input);
            if nth + 1 == settled {
                confirmed = state;
            }
        }
        (confirmed, bot)
    }
}

/// A code as four pieces that may overlap, if it fits. Two codes of one length are equal if these are.
#[inline(always)]
fn short_code(code: &[u8]) -> Option<[u32; 4]> {
    #[inline(always)]
    fn piece(code: &[u8], at: usize) -> u32 {
        pod_read_unaligned(&code[at.min(code.len() - 4)..][..4])
    }
    match code.len() {
        4..=SHORT_CODE_BYTES => {
            Some([piece(code, 0), piece(code, 4), piece(code, 8), piece(code, 12)])
        }
        0..4 => Some([code.iter().fold(0, |word, byte| word << u8::BITS | u32::from(*byte)); 4]),
        _ => None,
    }
}
