//! Rare news for a connected client, which any replica of its shard can encrypt, and the reset
//! for a client whose connection is gone.

use std::net::SocketAddr;

use surefoot_game::{DatedOffer, SessionId, Tick};

use crate::address::AddressTag;
use crate::cipher::RANDOM_NONCE_BYTES;
use crate::codec::{Reader, Rejected, Writer};
use crate::input::{Header, Uplink};
use crate::{Entropy, Epoch, Key, Kind, ShardId, Slot, TimeRate, offer};

/// So many of a client's packets lost in a row draw a [`Notice::Burst`].
pub const BURST_PACKETS: u32 = 3;

const OFFER: u8 = 9;

/// Where a shard's replicas take players' packets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// A higher version replaces a lower.
    pub version: u32,
    /// The owner, then its followers.
    pub endpoints: Vec<SocketAddr>,
}

/// A packet encrypted with the connection's key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The shard's replicas, as far as the sender knows.
    Route(Route),
    /// Another login has taken the session over.
    Replaced,
    /// The studio has ended the connection.
    Kicked,
    /// The link has lost several of the client's packets in a row.
    Burst,
    /// The states now go to this address. The owner's epoch and packet number put such news in order.
    Moved(AddressTag, (Epoch, u32)),
    /// The game's code has failed on this player, who cannot play until an operator says so.
    Quarantined,
    /// The world has closed for a patch, which has ended the connection.
    Patching,
    /// The facts that a step will probably know. It is sent while the owner is silent or new.
    Forecast(Forecast),
    /// The owner has slowed its players' time, and cannot say so in a State: it saves none just now, or does
    /// not hear this client. Its epoch and packet number put such news in order.
    Stalled(TimeRate, (Epoch, u32)),
    /// The bodies around the player, as the owner has logged them. The player's own has the ID 0.
    Offer(Box<DatedOffer>),
}

/// A warning that facts may have changed. It confirms nothing, and may be false.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forecast {
    /// The first step that the sender's log lacks.
    pub tick: Tick,
    /// Each has a `u64` revision, and then the game's bytes.
    pub facts: Vec<u8>,
}

/// Says that a packet belongs to no connection that the worker knows. The worker has no key to
/// encrypt it with, so anyone on the path can forge one. It is smaller than any packet that it answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reset {
    /// The packet's shard.
    pub shard: ShardId,
    /// The packet's place in that shard.
    pub slot: Slot,
    number: u32,
}

impl Route {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.put_u32(self.version);
        out.put_list(&self.endpoints, Writer::put_address);
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Route, Rejected> {
        Ok(Route { version: reader.u32()?, endpoints: reader.list(Reader::address)? })
    }
}

impl Notice {
    /// Appends the packet.
    pub fn write(&self, key: &Key, entropy: &mut Entropy, out: &mut Vec<u8>) {
        self.encrypt(key, entropy.bytes(), out);
    }

    /// Appends the packet, as the answer to the client's with this number. That stands in the nonce.
    pub fn write_answer(&self, number: u32, key: &Key, entropy: &mut Entropy, out: &mut Vec<u8>) {
        let mut unique = entropy.bytes();
        unique[..size_of::<u32>()].copy_from_slice(&number.to_le_bytes());
        self.encrypt(key, unique, out);
    }

    /// Appends the packet of a [`Notice::Offer`], which is this session's.
    pub fn write_offer(
        (session, dated): (SessionId, &DatedOffer),
        key: &Key,
        entropy: &mut Entropy,
        out: &mut Vec<u8>,
    ) {
        let start = out.len();
        out.put_u8(Kind::Notice as u8);
        key.encrypt_with(entropy.bytes(), out, start, |out| put_offer(out, session, dated));
    }

    /// The number of the packet that a notice answers. For one that came unasked, it is random.
    pub fn answered_number(packet: &[u8]) -> Result<u32, Rejected> {
        let reader = &mut Reader::new(packet);
        reader.u8()?;
        reader.u32()
    }

    fn encrypt(&self, key: &Key, unique: [u8; RANDOM_NONCE_BYTES], out: &mut Vec<u8>) {
        let start = out.len();
        out.put_u8(Kind::Notice as u8);
        key.encrypt_with(unique, out, start, |out| match self {
            Notice::Route(route) => {
                out.put_u8(1);
                route.write(out);
            }
            Notice::Replaced => out.put_u8(2),
            Notice::Kicked => out.put_u8(3),
            Notice::Burst => out.put_u8(4),
            Notice::Moved(address, (epoch, number)) => {
                out.put_u8(5);
                out.put_u64(address.0);
                [epoch.0, *number].into_iter().for_each(|it| out.put_u32(it));
            }
            Notice::Forecast(Forecast { tick, facts }) => {
                out.put_u8(6);
                out.put_varint(tick.0);
                out.put_blob(facts);
            }
            Notice::Stalled(rate, (epoch, number)) => {
                out.put(&[7, rate.percent()]);
                [epoch.0, *number].into_iter().for_each(|it| out.put_varint(it));
            }
            Notice::Patching => out.put_u8(8),
            Notice::Offer(dated) => put_offer(out, SessionId(0), dated),
            Notice::Quarantined => out.put_u8(16),
        });
    }

    /// Opens the packet.
    pub fn open(packet: &mut [u8], key: &Key) -> Result<Notice, Rejected> {
        let body = &mut key.open_at_random(packet, 1)?;
        match body.u8()? {
            1 => Route::read(body).map(Notice::Route),
            2 => Ok(Notice::Replaced),
            3 => Ok(Notice::Kicked),
            4 => Ok(Notice::Burst),
            5 => Ok(Notice::Moved(AddressTag(body.u64()?), (Epoch(body.u32()?), body.u32()?))),
            6 => Ok(Notice::Forecast(Forecast {
                tick: Tick(body.varint()?),
                facts: body.blob()?.into(),
            })),
            7 => {
                Ok(Notice::Stalled(TimeRate::read(body)?, (Epoch(body.varint()?), body.varint()?)))
            }
            8 => Ok(Notice::Patching),
            OFFER => Ok(Notice::Offer(offer::read_dated(body, SessionId(0))?.into())),
            16 => Ok(Notice::Quarantined),
            _ => Err(Rejected::Malformed),
        }
    }
}

fn put_offer(out: &mut Vec<u8>, session: SessionId, dated: &DatedOffer) {
    out.put_u8(OFFER);
    offer::write_dated(out, session, dated);
}

impl Reset {
    /// The answer to the packet with this header.
    pub fn answering(Header { shard, slot, number, .. }: Header) -> Reset {
        Reset { shard, slot, number }
    }

    /// Whether it names a packet that `uplink` has sent.
    pub fn answers(&self, uplink: &Uplink) -> bool {
        (self.shard, self.slot) == (uplink.shard, uplink.slot)
            && (1..=uplink.sent).contains(&self.number)
    }

    /// Appends the packet.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_u8(Kind::Reset as u8);
        out.put_u16(self.shard.0);
        out.put_u16(self.slot.0);
        out.put_u32(self.number);
    }

    /// Reads the packet.
    pub fn read(packet: &[u8]) -> Result<Reset, Rejected> {
        let reader = &mut Reader::new(packet);
        reader.u8()?;
        Ok(Reset {
            shard: ShardId(reader.u16()?),
            slot: Slot(reader.u16()?),
            number: reader.u32()?,
        })
    }
}
