//! What a reply says of the steps that did not just apply the client's input.

use surefoot_game::{MAX_COMMAND_BYTES, Tick};

use crate::codec::{Reader, Rejected, Writer};

/// Something in a session's history other than a step with the client's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Mark {
    /// The steps for `first..=last` used inputs that the server made up.
    Fillers { first: Tick, last: Tick },
    /// A command, padded with zeros, was applied just before the step for `tick`. The state
    /// reflects all of the session's commands up to this `number`.
    Command { tick: Tick, number: u64, bytes: [u8; MAX_COMMAND_BYTES] },
}

impl Mark {
    /// The first tick whose state shows it.
    pub fn first(&self) -> Tick {
        match *self {
            Mark::Fillers { first: tick, .. } | Mark::Command { tick, .. } => tick,
        }
    }

    /// The last tick that it concerns.
    pub fn last(&self) -> Tick {
        match *self {
            Mark::Fillers { last: tick, .. } | Mark::Command { tick, .. } => tick,
        }
    }

    /// Whether it says that the step for `tick` was a filler.
    pub fn fills(&self, tick: Tick) -> bool {
        matches!(*self, Mark::Fillers { first, last } if (first..=last).contains(&tick))
    }

    /// Appends the mark, counting back from `newest`, which must not be before its last tick.
    pub fn write(&self, newest: Tick, out: &mut Vec<u8>) {
        out.put_varint(newest.since(self.last()));
        match self {
            Mark::Fillers { first, last } => out.put_varint(last.since(*first) + 1),
            Mark::Command { number, bytes, .. } => {
                out.put_u8(0);
                out.put_varint(*number);
                out.put(bytes);
            }
        }
    }

    /// Reads what [`Mark::write`] wrote.
    pub fn read(newest: Tick, reader: &mut Reader) -> Result<Mark, Rejected> {
        let last = back(newest, reader.varint()?)?;
        Ok(match reader.varint::<u64>()? {
            0 => Mark::Command { tick: last, number: reader.varint()?, bytes: reader.array()? },
            count => Mark::Fillers { first: back(last, count - 1)?, last },
        })
    }
}

pub(super) fn back(from: Tick, steps: u64) -> Result<Tick, Rejected> {
    from.0.checked_sub(steps).map(Tick).ok_or(Rejected::Malformed)
}
