//! The client's packet: every input that is not yet confirmed, oldest first.

use surefoot_game::Tick;

use crate::codec::{Reader, Rejected, Writer};
use crate::seal::numbered_nonce;
use crate::{Key, Kind, ShardId, Slot, TAG_BYTES};

/// Probes are padded to this, so that a route sent in answer is no larger.
pub const PROBE_BYTES: usize = 96;

/// What every IPv6 path carries. After an outage *every* packet is this large until one gets
/// through, so a path that dropped them, such as a VPN's, would keep the client from recovering.
pub const MAX_INPUTS_PACKET_BYTES: usize = 1232;

const HEADER_BYTES: usize = 9;
const HAS_STATE: u8 = 1;
const HAS_PATH_PROOF: u8 = 2;
const GOODBYE: u8 = 4;

/// The readable start of the packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Whether this is a [`Kind::Probe`].
    pub probe: bool,
    /// The session's shard.
    pub shard: ShardId,
    /// Its place in the shard.
    pub slot: Slot,
    /// Counts this connection's packets from 1.
    pub number: u32,
}

/// What the client reports beside its inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The newest state that it holds. The inputs are for the ticks that follow.
    pub confirmed: Option<Tick>,
    /// The low byte of the version of the route that it knows.
    pub route: u8,
    /// The answer to a [`crate::state::PathChallenge`].
    pub path_proof: Option<u64>,
    /// Whether this is its last packet.
    pub goodbye: bool,
}

/// The sending half of a connection.
#[derive(Clone, Debug)]
pub struct Uplink {
    /// The connection's key.
    pub key: Key,
    /// The session's shard.
    pub shard: ShardId,
    /// Its place in the shard.
    pub slot: Slot,
    /// How many packets have been sealed. The client logs in again long before it could wrap.
    pub sent: u32,
}

/// An opened packet.
#[derive(Clone, Copy, Debug)]
pub struct Inputs<'a> {
    /// What the client reports.
    pub report: Report,
    /// How many inputs it says there are.
    pub count: u8,
    packed: Reader<'a>,
    unpacked: u8,
}

impl Uplink {
    /// Appends a packet with as many of `inputs`, all of one length, as fit.
    pub fn write_inputs<'a>(
        &mut self,
        report: &Report,
        inputs: impl IntoIterator<Item = &'a [u8]>,
        out: &mut Vec<u8>,
    ) {
        let limit = out.len() + MAX_INPUTS_PACKET_BYTES - TAG_BYTES;
        self.write(Kind::Input, report, out, |out| {
            let count_at = out.len();
            out.put_u8(0);
            let mut previous = None;
            for input in inputs.into_iter().take(u8::MAX.into()) {
                if out.len() + input.len() + input.len().div_ceil(8) > limit {
                    break;
                }
                match previous {
                    None => out.put(input),
                    Some(previous) => pack(previous, input, out),
                }
                previous = Some(input);
                out[count_at] += 1;
            }
        });
    }

    /// Appends a probe.
    pub fn write_probe(&mut self, report: &Report, out: &mut Vec<u8>) {
        let end = out.len() + PROBE_BYTES - TAG_BYTES;
        self.write(Kind::Probe, report, out, |out| out.resize(end, 0));
    }

    fn write(
        &mut self,
        kind: Kind,
        report: &Report,
        out: &mut Vec<u8>,
        rest: impl FnOnce(&mut Vec<u8>),
    ) {
        self.sent += 1;
        let start = out.len();
        out.put_u8(kind as u8);
        out.put_u16(self.shard.0);
        out.put_u16(self.slot.0);
        out.put_u32(self.sent);
        let flag = |bit, set: bool| bit * u8::from(set);
        out.put_u8(
            flag(HAS_STATE, report.confirmed.is_some())
                | flag(HAS_PATH_PROOF, report.path_proof.is_some())
                | flag(GOODBYE, report.goodbye),
        );
        out.put_u8(report.route);
        if let Some(tick) = report.confirmed {
            out.put_varint(tick.0);
        }
        if let Some(proof) = report.path_proof {
            out.put_u64(proof);
        }
        rest(out);
        self.key.seal(&numbered_nonce(kind, 0, self.sent), out, start, start + HEADER_BYTES);
    }
}

/// Writes, for each 8 bytes of `input`, a mask of those that differ and then their new values.
fn pack(previous: &[u8], input: &[u8], out: &mut Vec<u8>) {
    for (previous, input) in previous.chunks(8).zip(input.chunks(8)) {
        let mask_at = out.len();
        out.put_u8(0);
        for (bit, (old, new)) in previous.iter().zip(input).enumerate() {
            if old != new {
                out[mask_at] |= 1 << bit;
                out.put_u8(*new);
            }
        }
    }
}

impl Header {
    /// Reads the header of a [`Kind::Input`] or [`Kind::Probe`].
    #[inline]
    pub fn read(packet: &[u8]) -> Result<Header, Rejected> {
        if packet.len() < HEADER_BYTES + TAG_BYTES {
            return Err(Rejected::Malformed);
        }
        let mut reader = Reader::new(packet);
        Ok(Header {
            probe: reader.u8()? == Kind::Probe as u8,
            shard: ShardId(reader.u16()?),
            slot: Slot(reader.u16()?),
            number: reader.u32()?,
        })
    }

    /// Opens the packet that this header came from.
    #[inline]
    pub fn open<'a>(&self, packet: &'a mut [u8], key: &Key) -> Result<Inputs<'a>, Rejected> {
        let kind = if self.probe { Kind::Probe } else { Kind::Input };
        let mut body = key.open(&numbered_nonce(kind, 0, self.number), packet, HEADER_BYTES)?;
        let flags = body.u8()?;
        let report = Report {
            route: body.u8()?,
            confirmed: (flags & HAS_STATE != 0).then(|| body.varint().map(Tick)).transpose()?,
            path_proof: (flags & HAS_PATH_PROOF != 0).then(|| body.u64()).transpose()?,
            goodbye: flags & GOODBYE != 0,
        };
        Ok(Inputs { report, count: body.u8()?, packed: body, unpacked: 0 })
    }
}

impl Inputs<'_> {
    /// Turns `input`, which holds the previous input, into the next. False when none is left.
    #[inline]
    pub fn unpack_next(&mut self, input: &mut [u8]) -> Result<bool, Rejected> {
        if self.unpacked == self.count {
            return Ok(false);
        }
        self.unpacked += 1;
        if self.unpacked == 1 {
            input.copy_from_slice(self.packed.bytes(input.len())?);
            return Ok(true);
        }
        for group in input.chunks_mut(8) {
            let mask = self.packed.u8()?;
            for (bit, byte) in group.iter_mut().enumerate() {
                if mask & (1 << bit) != 0 {
                    *byte = self.packed.u8()?;
                }
            }
        }
        Ok(true)
    }
}
