//! The handshake: a request, a challenge, the request again with its cookie, a welcome.
//!
//! The server keeps nothing until the cookie comes back, and no answer is larger than a request.

use std::time::Duration;

use surefoot_game::{Digest, Era, Identity, Layout, Mismatch, Tick};

use crate::address::AddressTag;
use crate::codec::{Reader, Rejected, Writer};
use crate::notice::Route;
use crate::secret::prefix;
use crate::{
    EncryptedToken, Entropy, Epoch, Key, Kind, PROTOCOL_VERSION, ShardId, Slot, TAG_BYTES,
};

/// Every request is padded to this, which is more than any answer. The size is the same in every
/// version of the protocol, so that a client of another one can be told why it is refused.
pub const REQUEST_BYTES: usize = 200;

const UNKNOWN_SHARD: u16 = u16::MAX;
const IDENTITY_BYTES: usize = 8 + 4 + 3 * 2 + 8 + 8;
const NONCE_AT: usize = 1 + 2 + 8 + 2 + IDENTITY_BYTES + 2 + size_of::<EncryptedToken>();

/// Drawn by the client for each login, and kept while it repeats its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt(pub u64);

/// What every answer repeats of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// Which login it is.
    pub attempt: Attempt,
    /// The client's own clock. Without it, a client that has repeated its request could not tell a
    /// long round trip from a lost packet.
    pub sent_ms: u16,
}

/// When a cookie was made. Each login needs a later one than the last, so a replay is useless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The owner's own clock.
    pub at_ns: u64,
}

/// Shows that the client can receive at the address that it sends from. Opaque to the client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie {
    /// When it was made.
    pub stamp: Stamp,
    /// The low bits of the shard's clock at this login's first challenge, which any leader can read.
    pub first_tick: u16,
    /// Binds the rest to the address, the session and the attempt.
    pub mac: [u8; 6],
}

/// The readable part of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The client's [`PROTOCOL_VERSION`].
    pub protocol: u16,
    /// For the answer to repeat.
    pub echo: Echo,
    /// The client's game.
    pub game: Identity,
    /// The session's shard once a server has named it. Relays route by it.
    pub shard: Option<ShardId>,
    /// The credential.
    pub token: EncryptedToken,
}

/// The encrypted part of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Body {
    /// From the latest challenge.
    pub cookie: Option<Cookie>,
    /// The stamp of this client's last welcome, if it is logging in again by itself.
    pub resumes: Option<Stamp>,
    /// The low byte of the version of a route whose leader does not answer. It asks a follower to
    /// carry the request there.
    pub unanswered_route: Option<u8>,
}

/// Why a client that has played may not log in again. The values are those of the notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Dismissal {
    /// A new client has logged in since.
    Replaced = 2,
    /// The player has been kicked or deleted since.
    Kicked = 3,
}

/// Why a client may not join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[repr(u8)]
pub enum Refusal {
    /// The client should try again after the time given.
    #[error("the cluster is full")]
    Full = 1,
    /// The client needs a new token.
    #[error("the token has expired")]
    Expired = 2,
    /// The client needs a new token.
    #[error("a newer token has been used, or the player was kicked")]
    Superseded = 3,
    /// An operator must release the player first.
    #[error("the game's code has failed on this player, who is in quarantine")]
    Quarantined = 16,
    /// The token is not this cluster's.
    #[error("the token is not valid here")]
    BadToken = 4,
    /// The client or the cluster needs an update.
    #[error("the cluster speaks another version of the protocol")]
    WrongProtocol = 5,
    /// The client or the cluster needs an update.
    #[error("the cluster runs another game, or another version of it")]
    WrongGame = 6,
    /// The backend's clock is ahead, or the server's is behind. The client should try again.
    #[error("the token was issued in the future, by the server's clock")]
    NotYetValid = 7,
    /// The client should try again. It will then be let in, or told that it needs an update.
    #[error("the world is closed for a patch")]
    Patching = 8,
    /// The client or the cluster needs an update.
    #[error("the cluster's states, inputs or commands have another size")]
    WrongLayout = 32,
    /// The client needs the cluster's world file.
    #[error("the cluster has loaded another world")]
    WrongWorld = 33,
    /// The client or the cluster needs an update.
    #[error("the cluster's rules move a player differently")]
    WrongRules = 34,
}

/// A server's answer, encrypted with the token's key.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Answer {
    /// Another worker owns this shard: ask the route's first endpoint.
    Redirect { shard: ShardId, route: Route },
    /// Ask again with this cookie.
    Challenge { shard: ShardId, cookie: Cookie },
    /// The login is saved. The stamp gives the [`connection_key`]. `follows_loss` is whether the
    /// player has crossed an accepted loss or a restore, and no client has shown that it knows.
    /// `address` is where the request came from.
    /// A client that holds a state of an earlier era has lost progress if its tick is above
    /// `continues_from`, or is from before the era `last_loss`.
    Welcome {
        shard: ShardId,
        slot: Slot,
        stamp: Stamp,
        route: Route,
        follows_loss: bool,
        address: AddressTag,
        continues_from: Tick,
        last_loss: Era,
    },
    /// Not now, for this reason.
    Refused { why: Refusal, retry_after: Duration },
    /// The login that the request resumes has been ended, and its notice was missed.
    Dismissed(Dismissal),
    /// The leader has the request, and is waiting for room or for the store. Go on asking it, but not
    /// within `retry_after`.
    Deferred { shard: ShardId, retry_after: Duration },
}

/// A refusal from a server that could not open the token, and so cannot encrypt its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatelessReject {
    /// From the request, so that only someone on the path can forge this.
    pub attempt: Attempt,
    /// The reason.
    pub why: Refusal,
}

/// The key of one login. No two logins of a session have the same stamp.
pub fn connection_key(token_key: &Key, attempt: Attempt, stamp: Stamp) -> Key {
    let mut material = token_key.0.to_vec();
    material.put_u64(attempt.0);
    stamp.write(&mut material);
    Key(prefix(&blake3::derive_key("surefoot 1 connection", &material)))
}

impl Stamp {
    /// Appends the stamp's 12 bytes.
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_u32(self.epoch.0);
        out.put_u64(self.at_ns);
    }

    /// Reads what [`Stamp::write`] wrote.
    pub fn read(reader: &mut Reader) -> Result<Stamp, Rejected> {
        Ok(Stamp { epoch: Epoch(reader.u32()?), at_ns: reader.u64()? })
    }
}

impl Echo {
    fn write(self, out: &mut Vec<u8>) {
        out.put_u64(self.attempt.0);
        out.put_u16(self.sent_ms);
    }

    fn read(reader: &mut Reader) -> Result<Echo, Rejected> {
        Ok(Echo { attempt: Attempt(reader.u64()?), sent_ms: reader.u16()? })
    }
}

impl Cookie {
    fn write(out: &mut Vec<u8>, cookie: Cookie) {
        cookie.stamp.write(out);
        out.put_u16(cookie.first_tick);
        out.put(&cookie.mac);
    }

    fn read(reader: &mut Reader) -> Result<Cookie, Rejected> {
        Ok(Cookie { stamp: Stamp::read(reader)?, first_tick: reader.u16()?, mac: reader.array()? })
    }
}

impl Request {
    /// A request in this version of the protocol.
    pub fn new(echo: Echo, game: Identity, shard: Option<ShardId>, token: EncryptedToken) -> Self {
        Request { protocol: PROTOCOL_VERSION, echo, game, shard, token }
    }

    /// Appends the packet.
    pub fn write(&self, body: Body, key: &Key, rng: &mut Entropy, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_u8(Kind::Join as u8);
        out.put_u16(self.protocol);
        self.echo.write(out);
        write_identity(&self.game, out);
        out.put_u16(self.shard.map_or(UNKNOWN_SHARD, |shard| shard.0));
        out.put(&self.token.0);
        key.encrypt_at_random(rng, out, start, |out| {
            out.put_option(body.cookie, Cookie::write);
            out.put_option(body.resumes, |out, stamp| stamp.write(out));
            out.put_option(body.unanswered_route, |out, route| out.put_u8(route));
            out.resize(start + REQUEST_BYTES - TAG_BYTES, 0);
        });
    }

    /// Reads the part that needs no key.
    pub fn read(packet: &[u8]) -> Result<Request, Rejected> {
        if packet.len() < REQUEST_BYTES {
            return Err(Rejected::Malformed);
        }
        let mut reader = Reader::new(&packet[1..]);
        Ok(Request {
            protocol: reader.u16()?,
            echo: Echo::read(&mut reader)?,
            game: read_identity(&mut reader)?,
            shard: Some(reader.u16()?).filter(|shard| *shard != UNKNOWN_SHARD).map(ShardId),
            token: EncryptedToken(reader.array()?),
        })
    }

    /// Checks that the sender holds the token's key.
    pub fn open(packet: &mut [u8], token_key: &Key) -> Result<Body, Rejected> {
        let body = &mut token_key.open_at_random(packet, NONCE_AT)?;
        Ok(Body {
            cookie: body.option(Cookie::read)?,
            resumes: body.option(Stamp::read)?,
            unanswered_route: body.option(Reader::u8)?,
        })
    }
}

fn write_identity(identity: &Identity, out: &mut Vec<u8>) {
    let Identity { name, version, layout, world, rules } = identity;
    out.put(&name.0);
    out.put_u32(*version);
    [layout.state, layout.input, layout.command].into_iter().for_each(|size| out.put_u16(size));
    out.put(&world.0);
    out.put(&rules.0);
}

fn read_identity(reader: &mut Reader) -> Result<Identity, Rejected> {
    Ok(Identity {
        name: Digest(reader.array()?),
        version: reader.u32()?,
        layout: Layout { state: reader.u16()?, input: reader.u16()?, command: reader.u16()? },
        world: Digest(reader.array()?),
        rules: Digest(reader.array()?),
    })
}

impl From<Mismatch> for Refusal {
    fn from(mismatch: Mismatch) -> Refusal {
        match mismatch {
            Mismatch::Name | Mismatch::Version { .. } => Refusal::WrongGame,
            Mismatch::Layout { .. } => Refusal::WrongLayout,
            Mismatch::World { .. } => Refusal::WrongWorld,
            Mismatch::Rules { .. } => Refusal::WrongRules,
        }
    }
}

impl Dismissal {
    /// Reads its one byte.
    pub fn read(reader: &mut Reader) -> Result<Dismissal, Rejected> {
        let code = reader.u8()?;
        let all = [Dismissal::Replaced, Dismissal::Kicked];
        all.into_iter().find(|why| *why as u8 == code).ok_or(Rejected::Malformed)
    }
}

impl Refusal {
    /// Whether the cluster has other rules, another world or another protocol than the client.
    pub fn needs_update(self) -> bool {
        use Refusal::*;
        matches!(self, WrongProtocol | WrongGame | WrongLayout | WrongWorld | WrongRules)
    }

    fn read(reader: &mut Reader) -> Result<Refusal, Rejected> {
        use Refusal::*;
        let code = reader.u8()?;
        [
            Full,
            Expired,
            Superseded,
            Quarantined,
            BadToken,
            WrongProtocol,
            WrongGame,
            NotYetValid,
            Patching,
            WrongLayout,
            WrongWorld,
            WrongRules,
        ]
        .into_iter()
        .find(|why| *why as u8 == code)
        .ok_or(Rejected::Malformed)
    }
}

impl Answer {
    /// Appends the packet.
    pub fn write(&self, echo: Echo, key: &Key, entropy: &mut Entropy, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_u8(Kind::JoinAnswer as u8);
        key.encrypt_at_random(entropy, out, start, |out| {
            echo.write(out);
            match self {
                Answer::Redirect { shard, route } => {
                    out.put_u8(1);
                    out.put_u16(shard.0);
                    route.write(out);
                }
                Answer::Challenge { shard, cookie } => {
                    out.put_u8(2);
                    out.put_u16(shard.0);
                    Cookie::write(out, *cookie);
                }
                Answer::Welcome {
                    shard,
                    slot,
                    stamp,
                    route,
                    follows_loss,
                    address,
                    continues_from,
                    last_loss,
                } => {
                    out.put_u8(3);
                    out.put_u16(shard.0);
                    out.put_u16(slot.0);
                    stamp.write(out);
                    route.write(out);
                    out.put_u8((*follows_loss).into());
                    out.put_u64(address.0);
                    out.put_u64(continues_from.0);
                    out.put_u32(last_loss.0);
                }
                Answer::Refused { why, retry_after } => {
                    out.put(&[4, *why as u8]);
                    out.put_u32(retry_after.as_millis() as u32);
                }
                Answer::Dismissed(why) => out.put(&[5, *why as u8]),
                Answer::Deferred { shard, retry_after } => {
                    out.put_u8(6);
                    out.put_u16(shard.0);
                    out.put_u16(retry_after.as_millis() as u16);
                }
            }
        });
    }

    /// Opens the packet.
    pub fn open(packet: &mut [u8], token_key: &Key) -> Result<(Echo, Answer), Rejected> {
        let body = &mut token_key.open_at_random(packet, 1)?;
        let echo = Echo::read(body)?;
        let answer = match body.u8()? {
            1 => Answer::Redirect { shard: ShardId(body.u16()?), route: Route::read(body)? },
            2 => Answer::Challenge { shard: ShardId(body.u16()?), cookie: Cookie::read(body)? },
            3 => Answer::Welcome {
                shard: ShardId(body.u16()?),
                slot: Slot(body.u16()?),
                stamp: Stamp::read(body)?,
                route: Route::read(body)?,
                follows_loss: body.u8()? == 1,
                address: AddressTag(body.u64()?),
                continues_from: Tick(body.u64()?),
                last_loss: Era(body.u32()?),
            },
            4 => Answer::Refused {
                why: Refusal::read(body)?,
                retry_after: Duration::from_millis(body.u32()?.into()),
            },
            5 => Answer::Dismissed(Dismissal::read(body)?),
            6 => Answer::Deferred {
                shard: ShardId(body.u16()?),
                retry_after: Duration::from_millis(body.u16()?.into()),
            },
            _ => return Err(Rejected::Malformed),
        };
        Ok((echo, answer))
    }
}

impl StatelessReject {
    /// Appends the packet. Its layout is the same in every version of the protocol.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_u8(Kind::StatelessReject as u8);
        out.put_u64(self.attempt.0);
        out.put_u8(self.why as u8);
    }

    /// Reads the packet.
    pub fn read(packet: &[u8]) -> Result<StatelessReject, Rejected> {
        let reader = &mut Reader::new(packet);
        reader.u8()?;
        Ok(StatelessReject { attempt: Attempt(reader.u64()?), why: Refusal::read(reader)? })
    }
}
