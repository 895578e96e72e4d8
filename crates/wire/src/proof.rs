//! The servers' word on how far a shard's log was committed, which a client keeps for them.
//!
//! If every disk of a shard goes back in time, its clients are all that knows better. A proof names
//! no session: what it says stays true whoever repeats it, so a replay can do no harm.

use surefoot_game::{Era, Tick};

use crate::Epoch;
use crate::codec::{Reader, Rejected, Writer};
use crate::input::PROBE_BYTES;

/// What a proof adds to a Probe.
pub const PROOF_BYTES: usize = 24;

/// It comes in a State, and goes back after a Probe. The default proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proof {
    /// The era of the State's tick.
    pub era: Era,
    /// The State's epoch.
    pub epoch: Epoch,
    /// So many bytes of the log were committed before the State was sent.
    pub committed: u64,
    /// Of these fields, the shard and the cluster, under a key that only servers have.
    pub mac: u64,
}

impl Proof {
    /// Appends what a State does not say anyway.
    pub(crate) fn write_in_state(&self, out: &mut Vec<u8>) {
        out.put_varint(self.committed);
        if self.committed > 0 {
            out.put_u64(self.mac);
        }
    }

    pub(crate) fn read_in_state(
        (epoch, tick): (Epoch, Tick),
        body: &mut Reader,
    ) -> Result<Option<Proof>, Rejected> {
        Ok(match body.varint()? {
            0 => None,
            committed => Some(Proof { era: tick.era(), epoch, committed, mac: body.u64()? }),
        })
    }

    /// Appends it to the Probe that ends `out`. It is outside the seal, because old disks may be
    /// from before the login, and so lack the key.
    pub fn write_after_probe(&self, out: &mut Vec<u8>) {
        out.put_u32(self.era.0);
        out.put_u32(self.epoch.0);
        out.put_u64(self.committed);
        out.put_u64(self.mac);
    }

    /// Splits a datagram that begins with a Probe into that, and the proof after it if there is one.
    pub fn split_probe(datagram: &mut [u8]) -> (&mut [u8], Option<Proof>) {
        if datagram.len() != PROBE_BYTES + PROOF_BYTES {
            return (datagram, None);
        }
        let (probe, rest) = datagram.split_at_mut(PROBE_BYTES);
        (probe, Proof::read_after_probe(&mut Reader::new(rest)).ok())
    }

    fn read_after_probe(reader: &mut Reader) -> Result<Proof, Rejected> {
        let (era, epoch) = (Era(reader.u32()?), Epoch(reader.u32()?));
        Ok(Proof { era, epoch, committed: reader.u64()?, mac: reader.u64()? })
    }
}
