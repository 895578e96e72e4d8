//! An [`Offer`] as bytes: from a view server, in the log, and to a client.
//!
//! Each body is coded by its differences from the player's own, so the usual one takes about 20 bytes.

use surefoot_game::{
    Body, DatedOffer, Fence, FenceSide, MAX_BODIES, Offer, OfferedBody, SessionId, Tick, WorldTime,
};

use crate::Epoch;
use crate::codec::{Reader, Rejected, Writer, unzigzag, without_trailing_zeros, zigzag};

/// It shares a byte with the count of bodies.
const HAS_FENCE: u8 = 0x40;
/// In its place on the disks of `04a29ea8`, whose fences had two bytes for each distance.
const HAS_SHORT_FENCE: u8 = 0x80;
/// It shares a number with the difference of times.
const DATA_LENGTHS: u64 = 8;

/// Appends it.
pub fn write(out: &mut Vec<u8>, offer: &Offer) {
    write_from(out, offer, &OfferedBody::default());
}

/// Reads what [`write()`] wrote.
pub fn read(reader: &mut Reader) -> Result<Offer, Rejected> {
    read_from(reader, &OfferedBody::default())
}

/// Appends it with its dates. It leaves out the ID of the `session` whose it is.
pub fn write_dated(out: &mut Vec<u8>, session: SessionId, dated: &DatedOffer) {
    out.put_varint(dated.date.0);
    for WorldTime(earlier) in [dated.follows, dated.forces] {
        out.put_varint(if earlier == 0 { 0 } else { dated.date.0.wrapping_sub(earlier) });
    }
    write_from(out, &dated.offer, &OfferedBody { session, time: dated.date, ..Default::default() });
}

/// Reads what [`write_dated`] wrote.
pub fn read_dated(reader: &mut Reader, session: SessionId) -> Result<DatedOffer, Rejected> {
    let date = WorldTime(reader.varint()?);
    let mut earlier = || match reader.varint()? {
        0 => Ok(WorldTime(0)),
        back => date.0.checked_sub(back).map(WorldTime).ok_or(Rejected::Malformed),
    };
    let (follows, forces) = (earlier()?, earlier()?);
    let offer = read_from(reader, &OfferedBody { session, time: date, ..Default::default() })?;
    Ok(DatedOffer { date, follows, forces, offer })
}

/// Appends what a step went by, for a checker, with the epoch of the leader that made it.
pub fn write_marked_step(
    out: &mut Vec<u8>,
    (session, epoch, tick): (SessionId, Epoch, Tick),
    offers: &[&DatedOffer],
) {
    out.put_varint(session.0);
    out.put_varint(epoch.0);
    out.put_varint(tick.0);
    out.put_list(offers, |out, it| write_dated(out, session, it));
}

/// Reads what [`write_marked_step`] wrote.
pub fn read_marked_step(
    reader: &mut Reader,
) -> Result<(SessionId, Epoch, Tick, Vec<DatedOffer>), Rejected> {
    let (session, epoch) = (SessionId(reader.varint()?), Epoch(reader.varint()?));
    Ok((session, epoch, Tick(reader.varint()?), reader.list(|it| read_dated(it, session))?))
}

fn write_from(out: &mut Vec<u8>, Offer { own, bodies, fence }: &Offer, base: &OfferedBody) {
    assert!(bodies.len() <= MAX_BODIES, "an offer fits a packet");
    out.put_u8(bodies.len() as u8 + HAS_FENCE * u8::from(fence.is_some()));
    write_body(out, own, base);
    let mut base = OfferedBody { session: SessionId(0), ..*own };
    for body in bodies {
        write_body(out, body, &base);
        base.session = body.session;
    }
    if let Some(Fence { sides, furthest_mm }) = fence {
        let closed = (0..).zip(sides).filter(|(_, side)| **side != FenceSide::OPEN);
        out.put_varint(*furthest_mm);
        out.put_u8(closed.clone().map(|(bit, _)| 1 << bit).sum());
        for (_, side) in closed {
            out.put_varint(side.clear_mm);
            out.put_u8(side.recedes_mm);
        }
    }
}

fn read_from(reader: &mut Reader, base: &OfferedBody) -> Result<Offer, Rejected> {
    let head = reader.u8()?;
    let count = Some(usize::from(head % HAS_FENCE)).filter(|it| *it <= MAX_BODIES);
    let (count, own) = (count.ok_or(Rejected::Malformed)?, read_body(reader, base)?);
    let (mut bodies, mut base) = (Vec::with_capacity(count), own);
    for _ in 0..count {
        base.session = bodies.last().map_or(SessionId(0), |it: &OfferedBody| it.session);
        bodies.push(read_body(reader, &base)?);
    }
    let fence = match head - head % HAS_FENCE {
        0 => None,
        HAS_FENCE => Some(read_fence(reader, |it| it.varint())?),
        HAS_SHORT_FENCE => Some(read_fence(reader, |it| it.u16().map(u32::from))?),
        _ => return Err(Rejected::Malformed),
    };
    Ok(Offer { own, bodies, fence })
}

fn read_fence(
    reader: &mut Reader,
    distance: impl Fn(&mut Reader) -> Result<u32, Rejected>,
) -> Result<Fence, Rejected> {
    let mut fence = Fence { furthest_mm: distance(reader)?, sides: [FenceSide::OPEN; 8] };
    for side in surefoot_game::ones(reader.u8()?.into()) {
        fence.sides[side] = FenceSide { clear_mm: distance(reader)?, recedes_mm: reader.u8()? };
    }
    Ok(fence)
}

fn write_body(out: &mut Vec<u8>, it: &OfferedBody, base: &OfferedBody) {
    let data = without_trailing_zeros(&it.body.data);
    out.put_varint(it.session.0.wrapping_sub(base.session.0));
    // A world time has 38 bits.
    let ticks = zigzag(it.time.0.wrapping_sub(base.time.0).cast_signed());
    out.put_varint(ticks.wrapping_mul(DATA_LENGTHS) + data.len() as u64);
    for (at, from) in it.position_mm.into_iter().zip(base.position_mm) {
        out.put_varint(zigzag(at.wrapping_sub(from)));
    }
    it.body.velocity_mm.into_iter().for_each(|speed| out.put_varint(zigzag(speed.into())));
    out.put(data);
}

fn read_body(reader: &mut Reader, base: &OfferedBody) -> Result<OfferedBody, Rejected> {
    let session = SessionId(base.session.0.wrapping_add(reader.varint()?));
    let (ticks_and_length, mut body): (u64, _) = (reader.varint()?, Body::default());
    let time = base.time.0.wrapping_add_signed(unzigzag(ticks_and_length / DATA_LENGTHS));
    let mut position_mm = base.position_mm;
    for at in &mut position_mm {
        *at = at.wrapping_add(unzigzag(reader.varint()?));
    }
    for speed in &mut body.velocity_mm {
        *speed = unzigzag(reader.varint::<u16>()?.into()) as i16;
    }
    let data = body.data.get_mut(..(ticks_and_length % DATA_LENGTHS) as usize);
    let data = data.ok_or(Rejected::Malformed)?;
    data.copy_from_slice(reader.bytes(data.len())?);
    Ok(OfferedBody { session, time: WorldTime(time), position_mm, body })
}
