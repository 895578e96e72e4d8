//! Opening bundles, each at most once.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::Time;

use super::{ConnectionId, Direction, HEADER_BYTES, SHAPE_BYTES, Shape, label, nonce};
use crate::codec::Reader;
use crate::{Keyring, Rejected};

/// A stream is forgotten after one or two of these without a bundle.
const STREAM_LIFE: Duration = Duration::from_secs(60);
const MAX_STREAMS: usize = 65_536;

/// The receiving end.
pub struct Unbundler {
    direction: Direction,
    keys: Keyring,
    /// Only an authentic bundle makes an entry.
    streams: BTreeMap<u64, Window>,
    swept_at: Time,
}

/// Why a bundle was not opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unopened {
    /// It is no bundle of ours.
    Rejected(Rejected),
    /// It has been opened before, or is too old to tell.
    Replayed,
}

/// An opened bundle: its packets in order, each with its connection ID.
#[derive(Debug)]
pub struct Contents<'a> {
    /// How its sender cuts bundles.
    pub shape: Shape,
    rest: &'a mut [u8],
    last_len: usize,
}

#[derive(Default)]
struct Window {
    highest: u32,
    /// Bit `n` is set if `highest - n` has been seen.
    seen: u128,
    heard_at: Time,
}

impl Unbundler {
    /// Opens bundles that go in `direction`.
    pub fn new(direction: Direction, keys: Keyring) -> Unbundler {
        Unbundler { direction, keys, streams: BTreeMap::new(), swept_at: Time(0) }
    }

    /// Replaces the keys.
    pub fn set_keys(&mut self, keys: Keyring) {
        self.keys = keys;
    }

    /// Decrypts a bundle in place.
    pub fn open<'a>(&mut self, now: Time, bundle: &'a mut [u8]) -> Result<Contents<'a>, Unopened> {
        let mut header = Reader::new(bundle);
        if header.u8()? != self.direction.kind() as u8 {
            return Err(Rejected::Malformed.into());
        }
        let (id, stream, number) = (header.array()?, header.u64()?, header.u32()?);
        let key = self.keys.find(id).ok_or(Rejected::Forged)?;
        let mut body = key.open(&nonce(bundle), bundle, HEADER_BYTES)?;
        let shape = Shape { bytes: body.u16()?, wait_us: body.u16()? };
        let (shape, len) = (shape.check().map_err(|_| Rejected::Malformed)?, body.rest().len());
        self.admit(now, stream, number).ok_or(Unopened::Replayed)?;
        Ok(Contents { shape, rest: &mut bundle[HEADER_BYTES + SHAPE_BYTES..][..len], last_len: 0 })
    }

    fn admit(&mut self, now: Time, stream: u64, number: u32) -> Option<()> {
        if now - self.swept_at >= STREAM_LIFE {
            self.swept_at = now;
            self.streams.retain(|_, window| now - window.heard_at < STREAM_LIFE);
        }
        if self.streams.len() > MAX_STREAMS {
            // Forgetting risks a replay, which packets and queries guard against. Refusing would let one relay shut out the rest.
            self.streams.pop_first();
        }
        let window = self.streams.entry(stream).or_default();
        window.heard_at = now;
        if number > window.highest {
            window.seen = window.seen.checked_shl(number - window.highest).unwrap_or(0);
            window.highest = number;
        }
        let bit = 1u128.checked_shl(window.highest - number)?;
        (window.seen & bit == 0).then(|| window.seen |= bit)
    }
}

impl<'a> Iterator for Contents<'a> {
    type Item = (Option<ConnectionId>, &'a mut [u8]);

    /// A label that runs past the end, which no honest sender writes, ends the bundle.
    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let parcels = std::mem::take(&mut self.rest);
        let (connection_id, len, start) = label::read(parcels, self.last_len)?;
        let (packet, rest) = parcels[start..].split_at_mut_checked(len)?;
        (self.rest, self.last_len) = (rest, len);
        Some((ConnectionId::new(connection_id), packet))
    }
}

impl From<Rejected> for Unopened {
    fn from(rejected: Rejected) -> Unopened {
        Unopened::Rejected(rejected)
    }
}
