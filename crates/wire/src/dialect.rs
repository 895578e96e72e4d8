//! What a client lets its owner leave out, and what the owner must remember to read compact Inputs.

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Tick};

use crate::Key;
use crate::ccm::ShortTagKey;
use crate::codec::{Reader, Rejected, Writer};
use crate::differences::{Widths, word};
use crate::input::Inputs;

const SHORT_TAGS: u8 = 1;
const PREDICTS: u8 = 2;
const HAS_WIDTHS: u8 = 4;

/// What every long Input says of its client. By default, nothing is left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    /// Whether it opens compact States.
    pub short_tags: bool,
    /// Whether it keeps the one input that it has sent for each tick, and holds each state against
    /// its prediction. Step codes then need not echo the input, and few need a digest.
    pub predicts: bool,
    /// Of its compact Inputs, if it sends any.
    pub widths: Option<Widths>,
}

/// One connection's, at its present owner.
#[derive(Clone, Copy, Default)]
pub struct Dialect {
    /// It counts only if the options have short tags.
    key: ShortTagKey,
    /// The connection's last input that was stepped, and its tick as [`marked`].
    last_input: u64,
    last_tick: u32,
    options: Options,
}

impl Options {
    /// All that a client which predicts this game can allow.
    pub const fn all<G: Game>() -> Options {
        Options { short_tags: true, predicts: true, widths: Widths::of::<G>() }
    }

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let flag = |bit, set: bool| bit * u8::from(set);
        out.put_u8(
            flag(SHORT_TAGS, self.short_tags)
                | flag(PREDICTS, self.predicts)
                | flag(HAS_WIDTHS, self.widths.is_some()),
        );
        self.widths.into_iter().for_each(|widths| out.put_u32(widths.bits()));
    }

    pub(crate) fn read(body: &mut Reader, input_len: usize) -> Result<Options, Rejected> {
        let flags = body.u8()?;
        let widths = (flags & HAS_WIDTHS != 0).then(|| Widths::new(body.u32()?, input_len));
        let (short_tags, predicts) = (flags & SHORT_TAGS != 0, flags & PREDICTS != 0);
        Ok(Options { short_tags, predicts, widths: widths.transpose()? })
    }
}

/// It is never 0, and repeats only after longer than a connection lasts.
#[inline(always)]
fn marked(tick: Tick) -> u32 {
    tick.0 as u32 | 1 << 31
}

impl Dialect {
    /// Takes what the connection's newest packet says of its client, if anything.
    #[inline(always)]
    pub fn note_options(&mut self, inputs: &Inputs, key: &Key) {
        let Some(options) = inputs.options else { return };
        if options.short_tags && !self.options.short_tags {
            self.key = ShortTagKey::of(key);
        }
        self.options = options;
    }

    /// Makes a compact Input's inputs readable, from the one after the session's `tick`. If they
    /// differ from an input that it lacks, they all count as omitted, and so draw a complaint.
    #[inline]
    pub fn read(&self, inputs: &mut Inputs, tick: Tick) {
        self.read_by(self.options.widths, inputs, tick);
    }

    /// The same if the client's widths are the game's own, with which every shift is by a constant.
    /// Returns whether they are.
    #[inline(always)]
    pub fn read_if_usual<G: Game>(&self, inputs: &mut Inputs, tick: Tick) -> bool {
        let is_usual = self.options.widths == const { Widths::of::<G>() };
        if is_usual {
            self.read_by(const { Widths::of::<G>() }, inputs, tick);
        }
        is_usual
    }

    #[inline(always)]
    fn read_by(&self, widths: Option<Widths>, inputs: &mut Inputs, tick: Tick) {
        if let Some(widths) = widths {
            inputs.resolve(
                widths,
                (self.last_tick == marked(tick)).then_some((tick, self.last_input)),
            );
        }
    }

    /// The step for `tick` has used this input of the connection's.
    #[inline(always)]
    pub fn note_step<G: Game>(&mut self, tick: Tick, input: &G::Input) {
        if const { Widths::of::<G>().is_some() } {
            (self.last_tick, self.last_input) = (marked(tick), word(bytes_of(input)));
        }
    }

    /// See [`Options::predicts`].
    #[inline(always)]
    pub fn predicts(&self) -> bool {
        self.options.predicts
    }

    /// The key for compact States, if the client opens them.
    #[inline(always)]
    pub fn short_tag_key(&self) -> Option<&ShortTagKey> {
        self.options.short_tags.then_some(&self.key)
    }
}
