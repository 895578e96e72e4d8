//! The packets between a client and a view server, as `docs/protocol/view-protocol.md` lays them down.
//!
//! Each begins with its kind and the session's ID. All but a [`Referral`] are encrypted with the
//! connection's [view key](view_key).

mod baseline;
mod bits;
mod codes;
mod grant;
mod path;
mod stream;

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Appearance, MAX_VIEW_RANGE_MM, Outfit, Presence, SessionId, TICK};

pub use self::baseline::Baseline;
pub use self::codes::Codes;
pub use self::grant::{Grant, GrantKey};
pub use self::path::{Bend, MAX_BENDS, MAX_OFF_REWIND_MM, Path};
pub use self::stream::{Ack, CodedView, Coding, Entries, EntryBuffer, Roster, VIEW_OVERHEAD_BYTES};
use crate::codec::{Reader, Rejected, Writer, unzigzag, zigzag};
use crate::secret::prefix;
use crate::{Entropy, Key, assert_fits};

/// The most handles in a stream. Each names one neighbour, or has just named one.
pub const MAX_HANDLES: usize = 1_536;

const WATCH: u8 = 12;
const ANSWER: u8 = 13;
const REFERRAL: u8 = 14;
/// The kind and the session.
const HEADER_BYTES: usize = 9;
/// A [`Watch`] without a grant has so many, which is more than any answer to an unproven address.
const WATCH_BYTES: usize = 75;
/// One with a grant has so many.
pub const MAX_WATCH_BYTES: usize = WATCH_BYTES + 14;
/// An [`Answer`]'s first byte. A view's may have [`PARTIAL`] too.
const CHALLENGE: u8 = 0;
const MOVED: u8 = 1;
const VIEW: u8 = 2;
const FIGURES: u8 = 3;
const PARTIAL: u8 = 0x80;
/// Among a [`Watch`]'s flags. A view server ignores those that it does not know.
const WANTS_FIGURES: u8 = 1;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// What it has taken of the views of players, and of those of figures.
    pub acks: [Ack; 2],
    /// From its token.
    pub grant: Option<Grant>,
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
            self.acks.iter().for_each(|it| it.write(out));
            self.grant.iter().for_each(|it| it.write(out));
        });
    }

    /// What can be read of the packet without the key.
    pub fn peek(packet: &[u8]) -> Result<(SessionId, Tile), Rejected> {
        let (session, mut rest) = read_header(packet, WATCH)?;
        let tile = Tile([rest.u32()?, rest.u32()?].map(u32::cast_signed));
        (packet.len() >= WATCH_BYTES).then_some((session, tile)).ok_or(Rejected::Malformed)
    }

    /// Decrypts the packet in place.
    pub fn open(packet: &mut [u8], key: &Key) -> Result<Watch, Rejected> {
        let (session, tile) = Watch::peek(packet)?;
        let mut body = key.open_at_random(packet, HEADER_BYTES + size_of::<Tile>())?;
        let (number, cookie) = (body.u32()?, body.u64()?);
        let (interval, wants_figures) = (ViewInterval(body.u8()?), body.u8()? & WANTS_FIGURES != 0);
        let acks = [Ack::read(&mut body)?, Ack::read(&mut body)?];
        let grant = Grant::read_if_any(&mut body)?;
        Ok(Watch { session, tile, number, cookie, interval, wants_figures, acks, grant })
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
    /// The part of that which seldom changes.
    pub outfit: Outfit,
}

impl From<&Presence> for Sighting {
    #[inline]
    fn from(
        &Presence { session, tick, position_mm, appearance, outfit, .. }: &Presence,
    ) -> Sighting {
        Sighting { session, tick: tick.0 as u32, position_mm, appearance, outfit }
    }
}

/// A player's neighbours at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The low bits of the tick of the watcher's own state, from which the others were seen.
    pub tick: u32,
    /// Those who were sent this time, in no order. All are within [`Range::leave_mm`].
    pub neighbours: Vec<Sighting>,
    /// Those who are still in view, and have to wait for their turn.
    pub unsighted: Vec<SessionId>,
    /// The ways that were not straight, each with the index of the neighbour who came by it, in order.
    pub paths: Vec<(usize, Path)>,
}

impl View {
    /// Each of the neighbours, with the way that it came unless that was straight.
    pub fn sightings(&self) -> impl Iterator<Item = (&Sighting, Option<&Path>)> {
        let mut paths = self.paths.iter().peekable();
        let all = self.neighbours.iter().enumerate();
        all.map(move |(nth, it)| (it, paths.next_if(|it| it.0 == nth).map(|it| &it.1)))
    }

    /// Everybody who is in view.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.neighbours.iter().map(|it| it.session).chain(self.unsighted.iter().copied())
    }
}

/// Puts a connection's answers in order, whichever servers sent them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order {
    /// The number of the last [`Watch`] that the server has had.
    pub watch: u32,
    /// How many answers it has sent since.
    pub sequence: u16,
}

impl Order {
    fn read(reader: &mut Reader) -> Result<Order, Rejected> {
        Ok(Order { watch: reader.u32()?, sequence: reader.u16()? })
    }
}

/// View server to client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<'a> {
    /// Watch again with this cookie, to show that the address is the client's own.
    Challenge(u64),
    /// The player has walked into a tile of this other server.
    Moved(SocketAddr),
    /// What the client asked for.
    View(CodedView<'a>),
    /// Follows a view, if any figures are in sight. They stand in the place of players.
    Figures(CodedView<'a>),
}

impl<'a> Answer<'a> {
    /// Appends the packet.
    pub fn encrypt(
        &self,
        (session, key): (SessionId, &Key),
        order: Order,
        entropy: &mut Entropy,
        out: &mut Vec<u8>,
    ) {
        let start = put_header(out, ANSWER, session);
        let begin = |out: &mut Vec<u8>, kind| {
            out.put_u8(kind);
            out.put_u32(order.watch);
            out.put_u16(order.sequence);
        };
        match self {
            Answer::Challenge(cookie) => key.encrypt_at_random(entropy, out, start, |out| {
                begin(out, CHALLENGE);
                out.put_u64(*cookie);
            }),
            Answer::Moved(server) => key.encrypt_at_random(entropy, out, start, |out| {
                begin(out, MOVED);
                out.put_address(server);
            }),
            Answer::View(view) | Answer::Figures(view) => {
                // An order repeats only if a copied watch starts another stream, whose name and
                // first number are random. So the four are a nonce.
                let mut nonce = [0; 12];
                nonce[..4].copy_from_slice(&order.watch.to_le_bytes());
                nonce[4..6].copy_from_slice(&order.sequence.to_le_bytes());
                nonce[6..10].copy_from_slice(&view.stream.to_le_bytes());
                nonce[10..].copy_from_slice(&view.number.to_le_bytes());
                key.encrypt_with(nonce, out, start, |out| {
                    let kind = if matches!(self, Answer::View(_)) { VIEW } else { FIGURES };
                    out.put_u8(kind | if view.is_partial { PARTIAL } else { 0 });
                    out.put_u32(view.tick);
                    out.put(view.entries);
                });
            }
        }
        assert_fits(out.len() - start);
    }

    /// Decrypts the packet in place.
    pub fn open(packet: &'a mut [u8], key: &Key) -> Result<(Order, Self), Rejected> {
        let (_, mut nonce) = read_header(packet, ANSWER)?;
        let (order, stream, number) = (Order::read(&mut nonce)?, nonce.u32()?, nonce.u16()?);
        let mut body = key.open_at_random(packet, HEADER_BYTES)?;
        let kind = body.u8()?;
        let mut view = || {
            let (tick, is_partial) = (body.u32()?, kind & PARTIAL != 0);
            Ok(CodedView { stream, number, tick, is_partial, entries: body.rest() })
        };
        Ok(match kind & !PARTIAL {
            VIEW => (order, Answer::View(view()?)),
            FIGURES => (order, Answer::Figures(view()?)),
            CHALLENGE => (Order::read(&mut body)?, Answer::Challenge(body.u64()?)),
            MOVED => (Order::read(&mut body)?, Answer::Moved(body.address()?)),
            _ => return Err(Rejected::Malformed),
        })
    }
}

/// Writes a position as three zigzag varints.
#[inline]
pub fn put_position(out: &mut Vec<u8>, position: [i64; 3]) {
    for along in position {
        out.put_varint(zigzag(along));
    }
}

/// Reads what [`put_position`] wrote.
#[inline]
pub fn read_position(reader: &mut Reader) -> Result<[i64; 3], Rejected> {
    let zigzags: [u64; 3] = [reader.varint()?, reader.varint()?, reader.varint()?];
    Ok(zigzags.map(unzigzag))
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
