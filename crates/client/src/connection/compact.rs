//! When a client uses the compact forms.
//!
//! A compact Input builds on the last input that the owner has stepped. After a filler it is of no
//! use, and finding that out would cost a round trip of inputs. So it is sent only while no filler is near.

use surefoot_game::{Tick, Time};
use surefoot_wire::input::MAX_COMPACT_INPUTS;
use surefoot_wire::state::Reply;

use super::{Connection, SHORT_HEADERS};

/// With the inputs that wait, it stays below the 65 ticks at which an owner fills.
const MOST_CREDIT: u8 = 32;

/// Only a reply that has no marks, and answers a new step, has a short header.
#[inline(always)]
pub(super) fn is_in_step(reply: &Reply) -> bool {
    reply.number == 0 && reply.account.credit <= MOST_CREDIT
}

impl Connection {
    /// Appends a compact Input or else a short one, with at `most` so many of the `inputs` that follow the
    /// `confirmed` one and those `omitted`. Returns how many.
    #[inline]
    pub(super) fn write_short<'a>(
        &mut self,
        now: Time,
        (confirmed, inputs): ((Tick, &'a [u8]), impl ExactSizeIterator<Item = &'a [u8]> + Clone),
        (omitted, most): (u8, usize),
        out: &mut Vec<u8>,
    ) -> u8 {
        let may_be_compact = self.uplink.options.widths.is_some()
            && self.is_in_step
            && inputs.len() <= MAX_COMPACT_INPUTS.into()
            && !self.is_silent(now);
        let mut inputs = std::iter::once(confirmed.1).chain(inputs).skip(omitted.into());
        let (previous, inputs) = (inputs.next().filter(|_| may_be_compact), inputs.take(most));
        let compact =
            |it| self.uplink.write_compact((confirmed.0, omitted), (it, inputs.clone()), out, None);
        let count = previous.and_then(compact);
        count.unwrap_or_else(|| self.uplink.write_short(confirmed.0, omitted, inputs, out))
    }

    pub fn distrust_own_inputs(&mut self) {
        if std::mem::take(&mut self.uplink.options.predicts) {
            self.uplink.options.widths = None;
            self.short_headers.start = self.uplink.sent + SHORT_HEADERS;
        }
    }

    /// A compact State has not opened. Only a long Input can tell the owner to send no more.
    #[cold]
    pub fn note_short_tag_failure(&mut self) {
        if self.short_tags.note_failure() {
            self.uplink.options.short_tags = false;
            self.short_headers.start = self.uplink.sent + SHORT_HEADERS;
        }
    }
}
