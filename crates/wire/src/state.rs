//! The owner's packets: a saved state with the account of how it came about, and the challenge
//! that a client's new address must answer.

use surefoot_game::{Blocks, MAX_COMMAND_BYTES, Tick};

use crate::codec::{Reader, Rejected, Writer};
use crate::delta::{self, Changes};
use crate::seal::numbered_nonce;
use crate::{Epoch, Key, Kind};

/// The most runs of fillers that a client can have unconfirmed.
pub const MAX_FILLER_MARKS: usize = 4;
/// A reply lists only this many commands, the newest. Their numbers tell of those before them.
pub const MAX_COMMAND_MARKS: usize = 4;
/// The most marks in one reply. All of them fit beside a whole state.
pub const MAX_MARKS: usize = MAX_FILLER_MARKS + MAX_COMMAND_MARKS;

/// A client is never told to send less often than once in this many ticks.
pub const MAX_SEND_EVERY: u8 = 4;

const SKIPPED_SHIFT: u8 = 6;
const WHOLE: u8 = 0x10;
const HAS_SPARE: u8 = 0x20;
const MARK_COUNT: u8 = 0x0f;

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

/// What a reply says beside the state itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The state's tick.
    pub tick: Tick,
    /// How many of the session's steps in this era were fillers. The rest applied an input.
    pub fillers: u64,
    /// How many more ticks the session could step at once.
    pub credit: u8,
    /// In answer to inputs: the credit that stepping up to the newest of them leaves, which is
    /// negative if the client is ahead. The client trims its clock by this.
    pub spare: Option<i8>,
    /// How many ticks the client should skip between packets, because the owner is overloaded.
    /// It is less than [`MAX_SEND_EVERY`].
    pub skipped_ticks: u8,
}

/// A state as the owner has it.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    /// What to say about it.
    pub account: Account,
    /// The marks that the client has not confirmed, oldest first.
    pub marks: &'a [Mark],
    /// Every byte.
    pub state: &'a [u8],
    /// A tick that the client has reached, and all that changed since. `None` sends it whole.
    pub delta: Option<(Tick, [&'a Changes; 2])>,
}

/// A state as the client gets it.
#[derive(Clone, Debug)]
pub struct Reply<'a> {
    /// The epoch of the owner that sent it.
    pub epoch: Epoch,
    /// That owner's count of packets, by which a client knows a replay.
    pub number: u32,
    /// What the owner says about it.
    pub account: Account,
    /// The marks that the client had not confirmed, oldest first: every run of fillers, and the
    /// newest commands. Each step since then that is not marked as a filler used the client's input.
    pub marks: Vec<Mark>,
    /// `None` if `payload` is the whole state. Otherwise it is a delta that turns any state
    /// from this tick up to the reply's into the reply's.
    pub since: Option<Tick>,
    /// The state or the delta.
    pub payload: &'a [u8],
}

/// Sent to a new address of a client. Replies follow once the value has come back from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathChallenge(pub u64);

/// The key and the nonce for one packet from an owner.
#[derive(Clone, Copy)]
pub struct Downlink<'a> {
    /// The connection's key.
    pub key: &'a Key,
    /// The owner's epoch.
    pub epoch: Epoch,
    /// Rises with every packet for one key and epoch.
    pub number: u32,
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

fn back(from: Tick, steps: u64) -> Result<Tick, Rejected> {
    from.0.checked_sub(steps).map(Tick).ok_or(Rejected::Malformed)
}

impl Downlink<'_> {
    #[inline]
    fn write(self, kind: Kind, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.put_u8(kind as u8);
        out.put_varint(self.epoch.0);
        out.put_varint(self.number);
        let body_start = out.len();
        body(out);
        self.key.seal(&numbered_nonce(kind, self.epoch.0, self.number), out, start, body_start);
    }

    #[inline]
    fn open<'p>(
        kind: Kind,
        packet: &'p mut [u8],
        key: &Key,
    ) -> Result<(Epoch, u32, Reader<'p>), Rejected> {
        let mut header = Reader::new(packet);
        header.u8()?;
        let (epoch, number) = (header.varint()?, header.varint()?);
        let header_len = packet.len() - header.rest().len();
        let body = key.open(&numbered_nonce(kind, epoch, number), packet, header_len)?;
        Ok((Epoch(epoch), number, body))
    }
}

impl Outgoing<'_> {
    /// Appends the packet.
    #[inline]
    pub fn write(&self, downlink: Downlink, out: &mut Vec<u8>) {
        let Account { tick, fillers, credit, spare, skipped_ticks } = self.account;
        downlink.write(Kind::State, out, |out| {
            let flags_at = out.len();
            let flags = (HAS_SPARE * u8::from(spare.is_some())) | skipped_ticks << SKIPPED_SHIFT;
            out.put_u8(self.marks.len() as u8 | flags);
            out.put_varint(tick.0);
            out.put_varint(fillers);
            out.put_u8(credit);
            if let Some(spare) = spare {
                out.put_u8(spare as u8);
            }
            self.marks.iter().for_each(|mark| mark.write(tick, out));
            let payload_at = out.len();
            if let Some((since, [older, newer])) = self.delta {
                out.put_varint(tick.since(since));
                older.write_with(newer, self.state, out);
                if out.len() - payload_at < self.state.len() {
                    return;
                }
                out.truncate(payload_at);
            }
            out[flags_at] |= WHOLE;
            out.put(self.state);
        });
    }
}

impl<'a> Reply<'a> {
    /// Opens the packet.
    #[inline]
    pub fn open(packet: &'a mut [u8], key: &Key) -> Result<Reply<'a>, Rejected> {
        let (epoch, number, mut body) = Downlink::open(Kind::State, packet, key)?;
        let flags = body.u8()?;
        let tick = Tick(body.varint()?);
        let account = Account {
            tick,
            fillers: body.varint()?,
            credit: body.u8()?,
            spare: (flags & HAS_SPARE != 0).then(|| body.u8()).transpose()?.map(u8::cast_signed),
            skipped_ticks: flags >> SKIPPED_SHIFT,
        };
        let mut marks = Vec::new();
        for _ in 0..flags & MARK_COUNT {
            marks.push(Mark::read(tick, &mut body)?);
        }
        let since = (flags & WHOLE == 0).then(|| back(tick, body.varint()?)).transpose()?;
        Ok(Reply { epoch, number, account, marks, since, payload: body.rest() })
    }

    /// The parts of a state that [`Reply::rebuild`] writes to.
    #[inline]
    pub fn blocks(&self) -> Result<Blocks, Rejected> {
        self.since.map_or(Ok(Blocks::ALL), |_| delta::blocks(self.payload))
    }

    /// Turns `state` into the reply's. Unless the reply is whole, `state` must be the one at some
    /// tick from [`Reply::since`] to the reply's own. On failure it is ruined.
    #[inline]
    pub fn rebuild(&self, state: &mut [u8]) -> Result<(), Rejected> {
        match self.since {
            Some(_) => delta::apply(self.payload, state),
            None if self.payload.len() == state.len() => {
                state.copy_from_slice(self.payload);
                Ok(())
            }
            None => Err(Rejected::Malformed),
        }
    }
}

impl PathChallenge {
    /// Appends the packet.
    pub fn write(self, downlink: Downlink, out: &mut Vec<u8>) {
        downlink.write(Kind::PathChallenge, out, |out| out.put_u64(self.0));
    }

    /// Opens the packet.
    pub fn open(packet: &mut [u8], key: &Key) -> Result<PathChallenge, Rejected> {
        Downlink::open(Kind::PathChallenge, packet, key)?.2.u64().map(PathChallenge)
    }
}
