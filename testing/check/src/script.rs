//! A lean player's inputs, made ahead of their time, each with what the reply to it must hold.
//!
//! A bot's input depends only on the predicted state, and not on the clock. So many steps can be made
//! in a row, while the state is in the cache, and the turns that send them need not touch it at all.

mod rehearsal;

use std::ops::Range;

use surefoot_client::Padded;
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::fixed::mix;
use surefoot_game::{Playtest, SessionId, Tick, prefetch, prefetch_span};
use surefoot_wire::codec::put_in_pieces;
use surefoot_wire::digest::StateDigest;
use surefoot_wire::state::Reply;
use surefoot_wire::steps;

use crate::Audit;
use crate::search::Step;
pub(crate) use rehearsal::Rehearsal;

/// How many steps are added to a script at once. More would fetch the state less often, and waste
/// more when the player becomes a real one.
const STEPS_AHEAD: usize = 64;
/// The codes of few replies are longer, and a comparison may read beyond their end.
const USUAL_CODE_BYTES: usize = 64;

/// One step of a script.
#[derive(Clone, Copy)]
pub(crate) struct Line<I> {
    pub step: Step<I>,
    /// Of the state that the step leads to.
    digest: StateDigest,
    is_within_limits: bool,
    code_bytes: u16,
}

pub(crate) struct Script<G: Playtest> {
    lines: Vec<Line<G::Input>>,
    /// The lines' codes, end to end, and how many of those bytes belong to confirmed lines.
    codes: Vec<u8>,
    confirmed_bytes: usize,
    writer: Box<Writer<G>>,
}

/// What is needed only to add lines, or to take them back.
#[repr(C)]
struct Writer<G: Playtest> {
    /// Of `state`.
    digest: StateDigest,
    bot: G::Bot,
    /// The first line of each of the last two calls of [`Script::play`], and the bot as it was then.
    bots_before: [(usize, G::Bot); 2],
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
            bots_before: [(0, bot.clone()), (0, bot.clone())],
            bookmark: (0, *state),
            state: Padded::new(state),
        });
        Script { lines: Vec::new(), codes: Vec::new(), confirmed_bytes: 0, writer }
    }

    #[inline]
    pub fn lines(&self) -> &[Line<G::Input>] {
        &self.lines
    }

    /// A reply has shown the state after these lines, which were the first unconfirmed ones.
    #[inline]
    pub fn confirm(&mut self, lines: Range<usize>) {
        self.lines[lines.end - 1].step.seen = true;
        self.confirmed_bytes += code_bytes(&self.lines[lines]);
    }

    /// Starts to load the first unconfirmed line, its code, and what follows them.
    #[inline]
    pub fn prefetch_from(&self, line: usize) {
        if let (Some(line), Some(code)) =
            (self.lines.get(line), self.codes.get(self.confirmed_bytes))
        {
            prefetch_span(line, 2 * size_of_val(line));
            prefetch_span(code, USUAL_CODE_BYTES);
        }
    }

    #[inline]
    pub fn prefetch_states(&self) {
        prefetch(&self.writer.bot);
        prefetch(&self.writer.bookmark);
        prefetch(self.writer.state.used());
        prefetch(&self.lines[..]);
        prefetch(&self.codes[..]);
    }

    /// Adds the bot's first few inputs, for the ticks after `last`.
    pub fn begin_play(&mut self, audit: &mut Audit<G>, session: SessionId, last: Tick) {
        let rehearsal = audit.rehearsals.get_mut(&session);
        let count = rehearsal.map_or(first_steps(session), |it| it.skip_to(last) % STEPS_AHEAD);
        self.note_bot(self.writer.bot.clone());
        self.extend(audit, count, G::play);
    }

    /// Adds its next inputs.
    pub fn play(&mut self, audit: &mut Audit<G>, session: SessionId, last: Tick) {
        if let Some(rehearsal) = audit.rehearsals.get_mut(&session)
            && rehearsal.skip_to(last) == 0
        {
            if rehearsal.continue_script(self).is_some() {
                return;
            }
            audit.rehearsals.remove(&session);
        }
        self.note_bot(self.writer.bot.clone());
        self.extend(audit, STEPS_AHEAD, G::play);
    }

    /// The lines that are added next are this bot's.
    fn note_bot(&mut self, bot: G::Bot) {
        self.writer.bots_before.swap(0, 1);
        self.writer.bots_before[1] = (self.lines.len(), bot);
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
        let Writer { digest, bot, state, .. } = &mut *self.writer;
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
            is_copied = steps::encode::<G>(changed, (before, after), Some(&input), code);
            self.lines.push(Line {
                step: Step { input, filler: false, seen: false },
                digest: *digest,
                is_within_limits,
                code_bytes: code.len() as u16,
            });
            put_in_pieces::<8>(&mut self.codes, code);
        }
    }

    /// Whether `reply` has just the codes of `lines`, and no other digest than the one after them.
    /// They are the first unconfirmed ones.
    #[inline(always)]
    pub fn calls_for(&self, lines: &[Line<G::Input>], reply: &Reply) -> bool {
        *reply.payload == self.codes[self.confirmed_bytes..][..code_bytes(lines)]
            && lines.iter().all(|line| line.is_within_limits)
            && lines.last().is_some_and(|last| reply.digest.is_none_or(|it| it == last.digest))
    }

    /// The same for any `lines`, or none, which must be within the limits with all before them.
    pub fn allows(&self, lines: Range<usize>, reply: &Reply) -> bool {
        let [before, all] = [lines.start, lines.end].map(|end| &self.lines[..end]);
        self.codes.get(code_bytes(before)..code_bytes(all)) == Some(reply.payload)
            && all.iter().all(|line| line.is_within_limits)
            && all.last().is_some_and(|last| reply.digest.is_none_or(|it| it == last.digest))
    }

    /// The lines before the bookmark, and the state after them.
    pub fn until_bookmark(&self) -> (&[Line<G::Input>], &G::State) {
        let (count, state) = &self.writer.bookmark;
        (&self.lines[..*count], state)
    }

    /// Drops those lines, and puts the bookmark after the last line.
    pub fn move_bookmark(&mut self) {
        let Writer { bookmark, state, bots_before, .. } = &mut *self.writer;
        bots_before.iter_mut().for_each(|(line, _)| *line = line.saturating_sub(bookmark.0));
        self.confirmed_bytes -= self.codes.drain(..code_bytes(&self.lines[..bookmark.0])).len();
        self.lines.drain(..bookmark.0);
        bookmark.0 = self.lines.len();
        bookmark.1 = *state.state();
    }

    /// Steps again, from the bookmark or else from the script's `first` state.
    /// Returns the state after `settled` lines, and the bot after `sent`, which reach into one of the
    /// last two calls of [`Script::play`].
    pub fn replay(
        &self,
        game: &G,
        first: &G::State,
        [settled, sent]: [usize; 2],
    ) -> (G::State, G::Bot) {
        let bookmark = self.writer.bookmark;
        let (start, mut state) = if bookmark.0 <= settled { bookmark } else { (0, *first) };
        let mut confirmed = state;
        let bots = &self.writer.bots_before;
        let (played_from, mut bot) = bots[usize::from(bots[1].0 <= sent)].clone();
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

/// Players who become lean together, as after a failover, must not all write on together.
fn first_steps(session: SessionId) -> usize {
    mix(session.0) as usize % STEPS_AHEAD
}

#[inline(always)]
fn code_bytes<I>(lines: &[Line<I>]) -> usize {
    lines.iter().map(|line| usize::from(line.code_bytes)).sum()
}
