//! What workers say to each other. Many messages, for many shards, share one datagram.
//!
//! Any message may be lost, and its sender repeats it. None is duplicated or overtaken.

use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Epoch, Rejected, ShardId, Slot};

use crate::copy::log::{Position, read_offset};
use crate::disk::Lineage;
use crate::map::Incarnation;

/// More than the fields of any message but its bytes.
pub(crate) const MAX_OVERHEAD_BYTES: usize = 32;

pub(crate) enum Message<'a> {
    /// A slice of the sender's view of the fleet.
    Gossip(&'a [u8]),
    /// `epoch` is the one in which the sender acts, or to which it answers.
    Shard { shard: ShardId, epoch: Epoch, word: Word<'a> },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Word<'a> {
    /// "I will be your source. What do you have?"
    Greet,
    /// The answer. `None` asks for a snapshot.
    Stand(Option<Position>),
    /// Part of the log.
    Append {
        offset: u64,
        bytes: &'a [u8],
    },
    /// How much of the log the sender has received, and for how much it counts as saved.
    Ack {
        held: u64,
        saved: u64,
    },
    /// "Every follower has the log up to here, so none will need that from you."
    Common(u64),
    /// Part of a snapshot.
    Chunk {
        transfer: u32,
        offset: u64,
        bytes: &'a [u8],
    },
    ChunkAck {
        transfer: u32,
        offset: u64,
    },

    /// "Have you lost this epoch's leader too?" It binds nobody, and only a yes is answered.
    Canvass,
    Agree(Evidence),
    /// "Follow nobody from an earlier epoch, and tell me what you have."
    Fence,
    Fenced(Evidence),
    /// "You have the most. Be my source."
    Pull,
    /// "My takeover is slow because a whole copy is on its way. Do not claim the shard."
    Copying,

    /// "Take this shard over." Unless the owner must be rid of it, `donor_weight` is all that it
    /// carries, so that the receiver can check that the move evens them out.
    Offer {
        weight: u32,
        donor_weight: Option<u32>,
    },
    Decline,
    /// "Do you still need my copy?"
    Resign,
    /// "No, if it is of this lineage."
    Release(Lineage),
    /// "This player is asking me where you are."
    Complaint(Slot),
}

/// What a replica can show for a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Evidence {
    /// `None` if it has no copy.
    pub position: Option<Position>,
    /// The copy has all that the worker confirmed from this incarnation on.
    pub unbroken_since: Incarnation,
}

impl<'a> Message<'a> {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Message::Gossip(bytes) => {
                out.put_u8(0);
                out.put_blob(bytes);
            }
            Message::Shard { shard, epoch, word } => {
                let code_at = out.len();
                out.put_u8(0);
                out.put_varint(shard.0);
                out.put_varint(epoch.0);
                out[code_at] = word.write(out);
            }
        }
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Message<'a>, Rejected> {
        Ok(match reader.u8()? {
            0 => Message::Gossip(reader.blob()?),
            code => Message::Shard {
                shard: ShardId(reader.varint()?),
                epoch: Epoch(reader.varint()?),
                word: Word::read(code, reader)?,
            },
        })
    }
}

impl<'a> Word<'a> {
    /// Writes the fields and returns the code.
    #[inline]
    fn write(&self, out: &mut Vec<u8>) -> u8 {
        match *self {
            Word::Greet => 1,
            Word::Stand(position) => {
                out.put_option(position, Position::write);
                2
            }
            Word::Append { offset, bytes } => {
                out.put_varint(offset);
                out.put_blob(bytes);
                3
            }
            Word::Ack { held, saved } => {
                out.put_varint(held);
                out.put_varint(held - saved);
                4
            }
            Word::Chunk { transfer, offset, bytes } => {
                out.put_varint(transfer);
                out.put_varint(offset);
                out.put_blob(bytes);
                5
            }
            Word::ChunkAck { transfer, offset } => {
                out.put_varint(transfer);
                out.put_varint(offset);
                6
            }
            Word::Canvass => 7,
            Word::Agree(evidence) => {
                evidence.write(out);
                8
            }
            Word::Fence => 9,
            Word::Fenced(evidence) => {
                evidence.write(out);
                10
            }
            Word::Pull => 11,
            Word::Copying => 24,
            Word::Offer { weight, donor_weight } => {
                out.put_varint(weight);
                out.put_option(donor_weight, Writer::put_varint);
                12
            }
            Word::Decline => 13,
            Word::Resign => 14,
            Word::Release(lineage) => {
                out.put_varint(lineage.0);
                15
            }
            Word::Complaint(slot) => {
                out.put_varint(slot.0);
                16
            }
            Word::Common(offset) => {
                out.put_varint(offset);
                17
            }
        }
    }

    #[inline]
    fn read(code: u8, r: &mut Reader<'a>) -> Result<Word<'a>, Rejected> {
        Ok(match code {
            1 => Word::Greet,
            2 => Word::Stand(r.option(Position::read)?),
            3 => Word::Append { offset: read_offset(r)?, bytes: r.blob()? },
            4 => {
                let held = read_offset(r)?;
                Word::Ack { held, saved: held.saturating_sub(r.varint()?) }
            }
            5 => Word::Chunk { transfer: r.varint()?, offset: read_offset(r)?, bytes: r.blob()? },
            6 => Word::ChunkAck { transfer: r.varint()?, offset: read_offset(r)? },
            7 => Word::Canvass,
            8 => Word::Agree(Evidence::read(r)?),
            9 => Word::Fence,
            10 => Word::Fenced(Evidence::read(r)?),
            11 => Word::Pull,
            24 => Word::Copying,
            12 => Word::Offer { weight: r.varint()?, donor_weight: r.option(Reader::varint)? },
            13 => Word::Decline,
            14 => Word::Resign,
            15 => Word::Release(Lineage(r.varint()?)),
            16 => Word::Complaint(Slot(r.varint()?)),
            17 => Word::Common(read_offset(r)?),
            _ => return Err(Rejected::Malformed),
        })
    }
}

impl Evidence {
    fn write(self, out: &mut Vec<u8>) {
        out.put_option(self.position, Position::write);
        out.put_varint(self.unbroken_since.0);
    }

    fn read(reader: &mut Reader) -> Result<Evidence, Rejected> {
        let position = reader.option(Position::read)?;
        Ok(Evidence { position, unbroken_since: Incarnation(reader.varint()?) })
    }
}
