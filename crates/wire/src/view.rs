//! The packets between a client and a view server, as `docs/protocol.md` lays them down.
//!
//! Each begins with its kind and the session's ID. All but a [`Referral`] are encrypted with the
//! connection's [view key](view_key).

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Appearance, MAX_VIEW_RANGE_MM, Presence, SessionId, TICK};

use crate::codec::{Reader, Rejected, Writer};
use crate::secret::prefix;
use crate::{Entropy, Key, TAG_BYTES, assert_fits};

/// The most players in one view. So many always fit a datagram.
pub const MAX_NEIGHBOURS: usize = 40;

const WATCH: u8 = 12;
const ANSWER: u8 = 13;
const REFERRAL: u8 = 14;
/// The kind and the session.
const HEADER_BYTES: usize = 9;
/// A [`Watch`] is padded to this, which is more than any answer to an unproven address.
const WATCH_BYTES: usize = 72;
/// Among a [`Watch`]'s flags. A view server ignores those that it does not know.
const WANTS_FIGURES: u8 = 1;
/// A neighbour's offset has this many bits for each axis, which reach 1,048 m either way.
const OFFSET_BITS: usize = 21;
const OFFSET_BIAS: i64 = 1 << (OFFSET_BITS - 1);

/// The key of a connection's views. A view server that holds it cannot forge an input.
pub fn view_key(connection: &Key) -> Key {
    let mut input = *b"surefoot 1 views................";
    input[16..].copy_from_slice(&connection.0);
    Key(prefix(blake3::hash(&input).as_bytes()))
}

/// Whom any of these packets is from or for. Nothing is proven until it is opened.
pub fn session_of(packet: &[u8]) -> Result<SessionId, Rejected> {
    Reader::new(packet.get(1..).unwrap_or_default()).u64().map(SessionId)
}

/// How far players see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Range(u32);

impl Range {
    /// From [`surefoot_game::Game::view_range_mm`], which is held to between 1 m and the limit.
    pub fn new(mm: u32) -> Range {
        Range(mm.clamp(1_000, MAX_VIEW_RANGE_MM))
    }

    /// A player comes into view within this.
    pub fn enter_mm(self) -> u64 {
        self.0.into()
    }

    /// A player stays in view up to this, so that one on the edge does not flicker.
    pub fn leave_mm(self) -> u64 {
        self.enter_mm() + self.enter_mm() / 10
    }

    /// The tile that holds a point. It is two ranges wide, so a player is seen from four at most.
    #[inline]
    pub fn tile_of(self, [x, _, z]: [i64; 3]) -> Tile {
        Tile([x, z].map(|along| along.div_euclid(2 * self.leave_mm() as i64) as i32))
    }
}

/// A square of the world, of any height. One view server serves all the players in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tile(pub [i32; 2]);

/// The least time that a client wants between two views, in ticks. Zero is the view server's own rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ViewInterval(u8);

impl ViewInterval {
    /// For at most `hz` views a second, which is held to between 1 and 20.
    pub fn of_rate(hz: u32) -> ViewInterval {
        ViewInterval(100_u32.div_ceil(hz.clamp(1, 20)) as u8)
    }

    /// The interval itself.
    pub fn duration(self) -> Duration {
        TICK * self.0.into()
    }

    /// How much longer it is than the slowest view server's own.
    pub fn extra(self) -> Duration {
        self.duration().saturating_sub(Duration::from_millis(100))
    }
}

/// Client to view server: asks for views, or for them to go on. It cannot say what to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch {
    /// Who asks.
    pub session: SessionId,
    /// Where the client thinks it is. It is not encrypted, and decides only a [`Referral`].
    pub tile: Tile,
    /// Rises with every one that the client sends.
    pub number: u32,
    /// From the last [`Answer::Challenge`], or zero.
    pub cookie: u64,
    /// How seldom it wants views.
    pub interval: ViewInterval,
    /// Whether it wants [`Answer::Figures`] too.
    pub wants_figures: bool,
}

impl Watch {
    /// Appends the packet.
    pub fn encrypt(&self, key: &Key, entropy: &mut Entropy, out: &mut Vec<u8>) {
        let start = put_header(out, WATCH, self.session);
        self.tile.0.iter().for_each(|along| out.put_u32(along.cast_unsigned()));
        key.encrypt_at_random(entropy, out, start, |out| {
            out.put_u32(self.number);
            out.put_u64(self.cookie);
            out.put_u8(self.interval.0);
            out.put_u8(if self.wants_figures { WANTS_FIGURES } else { 0 });
            out.resize(start + WATCH_BYTES - TAG_BYTES, 0);
        });
    }

    /// What can be read of the packet without the key.
    pub fn peek(packet: &[u8]) -> Result<(SessionId, Tile), Rejected> {
        let (session, mut rest) = read_header(packet, WATCH)?;
        let tile = Tile([rest.u32()?, rest.u32()?].map(u32::cast_signed));
        (packet.len() == WATCH_BYTES).then_some((session, tile)).ok_or(Rejected::Malformed)
    }

    /// Decrypts the packet in place.
    pub fn open(packet: &mut [u8], key: &Key) -> Result<Watch, Rejected> {
        let (session, tile) = Watch::peek(packet)?;
        let mut body = key.open_at_random(packet, HEADER_BYTES + size_of::<Tile>())?;
        let (number, cookie) = (body.u32()?, body.u64()?);
        let (interval, wants_figures) = (ViewInterval(body.u8()?), body.u8()? & WANTS_FIGURES != 0);
        Ok(Watch { session, tile, number, cookie, interval, wants_figures })
    }
}

/// View server to client, not encrypted: another server has the tile that a [`Watch`] named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Referral {
    /// Who asked.
    pub session: SessionId,
    /// From [`Referral::echo_of`]. Only somebody who has seen the [`Watch`] knows it.
    pub echo: u64,
    /// Whom to ask.
    pub server: SocketAddr,
}

impl Referral {
    /// The last bytes of an encrypted [`Watch`].
    pub fn echo_of(watch: &[u8]) -> u64 {
        watch.last_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))
    }

    /// Appends the packet.
    pub fn write(&self, out: &mut Vec<u8>) {
        put_header(out, REFERRAL, self.session);
        out.put_u64(self.echo);
        out.put_address(&self.server);
    }

    /// Reads the packet.
    pub fn read(packet: &[u8]) -> Result<Referral, Rejected> {
        let (session, mut rest) = read_header(packet, REFERRAL)?;
        Ok(Referral { session, echo: rest.u64()?, server: rest.address()? })
    }
}

/// All that a client is told of one saved state of another player.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// Whose state it is.
    pub session: SessionId,
    /// The low bits of its [`Presence::tick`].
    pub tick: u32,
    /// Exactly where that player was.
    pub position_mm: [i64; 3],
    /// What the game shows of it.
    pub appearance: Appearance,
}

impl From<&Presence> for Sighting {
    #[inline]
    fn from(&Presence { session, tick, position_mm, appearance, .. }: &Presence) -> Sighting {
        Sighting { session, tick: tick.0 as u32, position_mm, appearance }
    }
}

/// A player's neighbours at one moment. It depends on no earlier view, so any may be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The low bits of the tick of the watcher's own state, from which the others were chosen.
    pub tick: u32,
    /// The position in that state.
    pub position_mm: [i64; 3],
    /// Nearest first. At most [`MAX_NEIGHBOURS`], all within [`Range::leave_mm`].
    pub neighbours: Vec<Sighting>,
}

/// Puts a connection's answers in order, whichever servers sent them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order {
    /// The number of the last [`Watch`] that the server has had.
    pub watch: u32,
    /// How many answers it has sent since.
    pub sequence: u16,
}

/// View server to client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Watch again with this cookie, to show that the address is the client's own.
    Challenge(u64),
    /// The player has walked into a tile of this other server.
    Moved(SocketAddr),
    /// What the client asked for.
    View(View),
    /// Follows a view, if any figures are in sight. They stand in the place of players.
    Figures(View),
}

impl Answer {
    /// Appends the packet.
    pub fn encrypt(
        &self,
        (session, key): (SessionId, &Key),
        order: Order,
        entropy: &mut Entropy,
        out: &mut Vec<u8>,
    ) {
        let start = put_header(out, ANSWER, session);
        key.encrypt_at_random(entropy, out, start, |out| {
            out.put_u32(order.watch);
            out.put_u16(order.sequence);
            match self {
                Answer::Challenge(cookie) => {
                    out.put_u8(0);
                    out.put_u64(*cookie);
                }
                Answer::Moved(server) => {
                    out.put_u8(1);
                    out.put_address(server);
                }
                Answer::View(view) => {
                    out.put_u8(2);
                    view.write(out);
                }
                Answer::Figures(view) => {
                    out.put_u8(3);
                    view.write(out);
                }
            }
        });
        assert_fits(out.len() - start);
    }

    /// Decrypts the packet in place.
    pub fn open(packet: &mut [u8], key: &Key) -> Result<(Order, Answer), Rejected> {
        read_header(packet, ANSWER)?;
        let mut body = key.open_at_random(packet, HEADER_BYTES)?;
        let order = Order { watch: body.u32()?, sequence: body.u16()? };
        let answer = match body.u8()? {
            0 => Answer::Challenge(body.u64()?),
            1 => Answer::Moved(body.address()?),
            2 => Answer::View(View::read(&mut body)?),
            3 => Answer::Figures(View::read(&mut body)?),
            _ => return Err(Rejected::Malformed),
        };
        Ok((order, answer))
    }
}

impl View {
    fn write(&self, out: &mut Vec<u8>) {
        out.put_varint(self.tick);
        put_position(out, self.position_mm);
        out.put_list(&self.neighbours, |out, it| {
            out.put_u64(it.session.0);
            out.put_u32(it.tick);
            out.put_u64(pack_offset(it.position_mm, self.position_mm));
            out.put(&it.appearance);
        });
    }

    fn read(body: &mut Reader) -> Result<View, Rejected> {
        let (tick, position_mm) = (body.varint()?, read_position(body)?);
        let neighbours = body.list(|it| {
            Ok(Sighting {
                session: SessionId(it.u64()?),
                tick: it.u32()?,
                position_mm: unpack_offset(it.u64()?, position_mm),
                appearance: it.array()?,
            })
        })?;
        Ok(View { tick, position_mm, neighbours })
    }
}

/// `position` must be within [`Range::leave_mm`] of `origin`.
#[inline]
fn pack_offset(position: [i64; 3], origin: [i64; 3]) -> u64 {
    let biased = |axis: usize| position[axis].wrapping_sub(origin[axis]).wrapping_add(OFFSET_BIAS);
    let field = |axis| biased(axis).cast_unsigned() % (1 << OFFSET_BITS);
    (0..3).fold(0, |packed, axis| packed | field(axis) << (axis * OFFSET_BITS))
}

#[inline]
fn unpack_offset(packed: u64, origin: [i64; 3]) -> [i64; 3] {
    std::array::from_fn(|axis| {
        let field = (packed >> (axis * OFFSET_BITS)) % (1 << OFFSET_BITS);
        origin[axis].wrapping_add(field.cast_signed() - OFFSET_BIAS)
    })
}

/// Writes a position as three zigzag varints.
#[inline]
pub fn put_position(out: &mut Vec<u8>, position: [i64; 3]) {
    for along in position {
        out.put_varint(((along << 1) ^ (along >> 63)).cast_unsigned());
    }
}

/// Reads what [`put_position`] wrote.
#[inline]
pub fn read_position(reader: &mut Reader) -> Result<[i64; 3], Rejected> {
    let zigzags: [u64; 3] = [reader.varint()?, reader.varint()?, reader.varint()?];
    Ok(zigzags.map(|zigzag| ((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()).cast_signed()))
}

/// Returns where the packet starts.
fn put_header(out: &mut Vec<u8>, kind: u8, session: SessionId) -> usize {
    out.put_u8(kind);
    out.put_u64(session.0);
    out.len() - HEADER_BYTES
}

fn read_header(packet: &[u8], kind: u8) -> Result<(SessionId, Reader<'_>), Rejected> {
    let mut reader = Reader::new(packet);
    if reader.u8()? != kind {
        return Err(Rejected::Malformed);
    }
    Ok((SessionId(reader.u64()?), reader))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_view_fits_a_datagram_and_reads_back() {
        let reach = Range::new(u32::MAX).leave_mm() as i64;
        let origin = i64::MAX - reach;
        let position_mm = [origin - reach, origin + reach, origin - 1];
        let (session, key, tick) = (SessionId(u64::MAX), Key([1; 16]), u32::MAX);
        let far = Sighting { session, tick, position_mm, appearance: [9; 8] };
        let view = View { tick, position_mm: [origin; 3], neighbours: vec![far; MAX_NEIGHBOURS] };
        let (answer, order, mut out) = (Answer::View(view), Order::default(), Vec::new());
        answer.encrypt((session, &key), order, &mut Entropy::new([0; 32]), &mut out);
        assert!(out.len() <= crate::MAX_PACKET_BYTES, "{} bytes", out.len());
        assert_eq!(Answer::open(&mut out, &key), Ok((order, answer)));
    }
}
