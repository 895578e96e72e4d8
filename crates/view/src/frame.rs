//! The view feed: what one server tells one view server of its players' saved states.

use std::net::SocketAddr;

use surefoot_game::{Body, Outfit, Presence, SessionId, Tick, WorldTime};
use surefoot_wire::codec::{Reader, Writer, unzigzag, without_trailing_zeros, zigzag};
use surefoot_wire::view::{Range, put_position, read_position};
use surefoot_wire::{Key, Rejected, ShardId};

use crate::division::Division;
use crate::{Revision, ViewServer};

/// Raised whenever a frame's layout changes.
const FORMAT: u8 = 7;
/// It shares a byte with the length of the outfit, so that a game without contact pays nothing.
const HAS_BODY: u8 = 0x80;

/// An online player, as a view server knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its latest saved state.
    pub presence: Presence,
    /// Its view key. Only a server whose tile it is in, or just outside, is given that and can serve it.
    pub key: Option<Key>,
    /// That of its part, by which its offers find its owner.
    pub shard: ShardId,
}

/// All of one shard's players who are in a view server's tiles, or in range of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// The shard. A part replaces the last one of the same shard.
    pub shard: ShardId,
    /// The cluster's time when its leader read it.
    pub read_at: WorldTime,
    /// The players.
    pub members: Vec<Member>,
    /// How many of the shard's players, near or not, are at each world time.
    pub times: Vec<(Tick, u32)>,
    /// `None` if the sender has given this view server no recent read of the shard.
    pub crossings: Option<Crossings>,
}

/// The players of whom some view server is told at only one of two reads, or who pass it between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Crossings {
    /// The time of the earlier read.
    pub since: WorldTime,
    /// Each one's state at both reads.
    pub ends: Vec<[Presence; 2]>,
}

/// One answer of the feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    /// The HTTP address of every server of the cluster.
    pub servers: Vec<SocketAddr>,
    /// The view servers among which the sender has divided the world.
    pub views: Vec<ViewServer>,
    /// One for each shard that the sender leads.
    pub parts: Vec<Part>,
    /// From [`Sources::revision`](crate::Sources::revision). Figures come by a request of their own, so
    /// that no number of them delays a frame.
    pub figures: Revision,
}

/// A shard, the cluster's time when it was read, and its online players with their view keys.
pub type ShardRead = (ShardId, WorldTime, Vec<(Presence, Key)>);

/// Deals the players of `shards` out. Returns the parts for each of `views`, in the same order.
pub fn divide(range: Range, views: &[ViewServer], shards: &[ShardRead]) -> Vec<Vec<Part>> {
    let mut division = Division::new(range, views);
    let empty = |(shard, read_at, players): &ShardRead| {
        let mut ticks = Vec::from_iter(players.iter().map(|(it, _)| it.tick));
        ticks.sort_unstable();
        let times = ticks.chunk_by(Tick::eq).map(|same| (same[0], same.len() as u32)).collect();
        Part { shard: *shard, read_at: *read_at, members: Vec::new(), times, crossings: None }
    };
    let mut parts = vec![Vec::from_iter(shards.iter().map(empty)); views.len()];
    for (index, (shard, _, players)) in shards.iter().enumerate() {
        for &(presence, key) in players {
            let hosts = division.hosts(presence.position_mm);
            for view in division.onlookers(presence.position_mm) {
                let key = hosts.contains(&Some(view)).then_some(key);
                parts[view][index].members.push(Member { presence, key, shard: *shard });
            }
        }
    }
    parts
}

impl Frame {
    /// Its bytes.
    pub fn write(&self) -> Vec<u8> {
        let mut out = vec![FORMAT];
        out.put_list(&self.servers, Writer::put_address);
        out.put_list(&self.views, |out, view| {
            out.put_address(&view.players);
            out.put_option(view.players_ipv6.as_ref(), Writer::put_address);
            out.put_address(&view.admin);
        });
        out.put_list(&self.parts, |out, part| {
            out.put_u16(part.shard.0);
            out.put_varint(part.read_at.0);
            out.put_list(&part.members, |out, Member { presence, key, .. }| {
                put_presence(out, presence);
                out.put_option(*key, |out, key| out.put(&key.0));
            });
            out.put_list(&part.times, |out, (tick, count)| {
                out.put_varint(tick.0);
                out.put_varint(*count);
            });
            out.put_option(part.crossings.as_ref(), |out, Crossings { since, ends }| {
                out.put_varint(since.0);
                out.put_list(ends, |out, both| both.iter().for_each(|it| put_presence(out, it)));
            });
        });
        out.put_varint(self.figures.0);
        out
    }

    /// Reads what [`Frame::write`] wrote.
    pub fn read(bytes: &[u8]) -> Result<Frame, Rejected> {
        let mut reader = Reader::new(bytes);
        if reader.u8()? != FORMAT {
            return Err(Rejected::Malformed);
        }
        let member = |it: &mut Reader, shard| {
            let presence = read_presence(it)?;
            Ok(Member { presence, key: it.option(|it| it.array().map(Key))?, shard })
        };
        let crossings = |it: &mut Reader| {
            let since = WorldTime(it.varint()?);
            Ok(Crossings {
                since,
                ends: it.list(|it| Ok([read_presence(it)?, read_presence(it)?]))?,
            })
        };
        Ok(Frame {
            servers: reader.list(Reader::address)?,
            views: reader.list(|it| {
                Ok(ViewServer {
                    players: it.address()?,
                    players_ipv6: it.option(Reader::address)?,
                    admin: it.address()?,
                })
            })?,
            parts: reader.list(|it| {
                let shard = ShardId(it.u16()?);
                Ok(Part {
                    shard,
                    read_at: WorldTime(it.varint()?),
                    members: it.list(|it| member(it, shard))?,
                    times: it.list(|it| Ok((Tick(it.varint()?), it.varint()?)))?,
                    crossings: it.option(crossings)?,
                })
            })?,
            figures: Revision(reader.varint()?),
        })
    }
}

fn put_presence(out: &mut Vec<u8>, presence: &Presence) {
    out.put_u64(presence.session.0);
    out.put_varint(presence.tick.0);
    put_position(out, presence.position_mm);
    out.put(&presence.appearance);
    // Most games have none, and the search for its end is slow.
    let has_outfit = presence.outfit != Outfit::default();
    let outfit = if has_outfit { without_trailing_zeros(&presence.outfit) } else { &[] };
    out.put_u8(outfit.len() as u8 + HAS_BODY * u8::from(presence.body.is_some()));
    out.put(outfit);
    if let Some(Body { velocity_mm, data }) = &presence.body {
        velocity_mm.iter().for_each(|speed| out.put_varint(zigzag((*speed).into())));
        out.put_blob(without_trailing_zeros(data));
    }
    out.put_varint(presence.visibility);
}

fn read_presence(reader: &mut Reader) -> Result<Presence, Rejected> {
    let (session, tick) = (SessionId(reader.u64()?), Tick(reader.varint()?));
    let (position_mm, appearance, head) = (read_position(reader)?, reader.array()?, reader.u8()?);
    let outfit = padded(reader.bytes((head % HAS_BODY).into())?)?;
    let body = (head >= HAS_BODY).then(|| read_body(reader)).transpose()?;
    Ok(Presence {
        session,
        tick,
        position_mm,
        appearance,
        outfit,
        visibility: reader.varint()?,
        body,
    })
}

fn read_body(reader: &mut Reader) -> Result<Body, Rejected> {
    let mut speed = || reader.varint::<u16>().map(|it| unzigzag(it.into()) as i16);
    Ok(Body { velocity_mm: [speed()?, speed()?, speed()?], data: padded(reader.blob()?)? })
}

fn padded<const N: usize>(sent: &[u8]) -> Result<[u8; N], Rejected> {
    let mut whole = [0; N];
    whole.get_mut(..sent.len()).ok_or(Rejected::Malformed)?.copy_from_slice(sent);
    Ok(whole)
}
