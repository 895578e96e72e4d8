//! One sighting, coded against an earlier one that both ends hold.

use surefoot_game::{Appearance, Outfit, SessionId};

use super::Sighting;
use super::bits::{BitReader, BitWriter};
use crate::Rejected;

/// A velocity is in millimetres for so many ticks.
const VELOCITY_TICKS: i64 = 16;
/// The orders of the codes of each field.
const TICK_ORDER: u32 = 1;
const BYTE_ORDER: u32 = 2;
const NEWCOMER_ORDER: u32 = 15;
/// The order of a position's errors is sent, in so many bits.
const ORDER_BITS: u32 = 4;

/// A sighting that a client has been told to keep.
#[derive(Clone, Copy, Debug, Default)]
pub struct Baseline {
    position_mm: [i64; 3],
    /// On the way from the baseline before.
    velocity: [i16; 3],
    tick: u32,
    /// How far its tick was ahead of that view's. Players step alike, so that seldom changes.
    lead: u32,
    appearance: Appearance,
    outfit: Outfit,
}

impl Baseline {
    /// `sighting`, which came in a view of that tick, and was coded against `base` unless it was whole.
    #[inline]
    pub fn new(sighting: &Sighting, view_tick: u32, base: Option<&Baseline>) -> Baseline {
        let &Sighting { tick, position_mm, appearance, outfit, .. } = sighting;
        let mut velocity = [0; 3];
        if let Some(base) = base.filter(|it| it.ticks_until(tick) > 0) {
            velocity = std::array::from_fn(|axis| {
                let way = position_mm[axis].wrapping_sub(base.position_mm[axis]);
                let along = way.wrapping_mul(VELOCITY_TICKS) / base.ticks_until(tick);
                along.try_into().unwrap_or(0)
            });
        }
        let lead = tick.wrapping_sub(view_tick);
        Baseline { position_mm, velocity, tick, lead, appearance, outfit }
    }

    #[inline]
    fn ticks_until(&self, tick: u32) -> i64 {
        tick.wrapping_sub(self.tick).cast_signed().into()
    }

    #[inline]
    fn guess_mm(&self, tick: u32) -> [i64; 3] {
        let way = self.velocity.map(|it| i64::from(it) * self.ticks_until(tick) / VELOCITY_TICKS);
        std::array::from_fn(|axis| self.position_mm[axis].wrapping_add(way[axis]))
    }

    #[inline]
    pub(super) fn write(&self, out: &mut BitWriter, view_tick: u32, it: &Sighting) {
        let slip = it.tick.wrapping_sub(view_tick).wrapping_sub(self.lead);
        out.put_signed(slip.cast_signed().into(), TICK_ORDER);
        let guess = self.guess_mm(it.tick);
        let errors = [0, 1, 2].map(|axis| it.position_mm[axis].wrapping_sub(guess[axis]));
        let [x, y, z] = errors.map(|it| u64::BITS - (it.unsigned_abs() << 1).leading_zeros());
        // The middle length is the best order, or nearly.
        let order = x.min(y).max(x.max(y).min(z)).min((1 << ORDER_BITS) - 1);
        out.put(order.into(), ORDER_BITS);
        errors.into_iter().for_each(|error| out.put_signed(error, order));
        put_differences(out, it.appearance, self.appearance);
        put_outfit(out, &it.outfit, &self.outfit);
    }

    #[inline]
    pub(super) fn read(
        &self,
        bits: &mut BitReader,
        view_tick: u32,
        session: SessionId,
    ) -> Result<Sighting, Rejected> {
        let tick = view_tick.wrapping_add(self.lead).wrapping_add(bits.signed(TICK_ORDER)? as u32);
        let (mut position_mm, order) = (self.guess_mm(tick), bits.take(ORDER_BITS) as u32);
        for along in &mut position_mm {
            *along = along.wrapping_add(bits.signed(order)?);
        }
        let mut appearance = self.appearance;
        for at in changed_bytes(bits) {
            appearance[at] = appearance[at].wrapping_add(bits.signed(BYTE_ORDER)? as u8);
        }
        let outfit = read_outfit(bits, self.outfit);
        Ok(Sighting { session, tick, position_mm, appearance, outfit })
    }
}

/// A sighting that needs no baseline. `origin_mm` is where the last such one of its view was.
pub(super) fn write_whole(out: &mut BitWriter, view_tick: u32, origin_mm: [i64; 3], it: &Sighting) {
    let highest_bit = it.session.0.max(1).ilog2();
    out.put(highest_bit.into(), 6);
    out.put_wide(it.session.0, highest_bit + 1);
    out.put_signed(it.tick.wrapping_sub(view_tick).cast_signed().into(), TICK_ORDER);
    for (along, origin) in it.position_mm.into_iter().zip(origin_mm) {
        out.put_signed(along.wrapping_sub(origin), NEWCOMER_ORDER);
    }
    put_replacements(out, it.appearance, [0; 8]);
    put_outfit(out, &it.outfit, &Outfit::default());
}

pub(super) fn read_whole(
    bits: &mut BitReader,
    view_tick: u32,
    mut position_mm: [i64; 3],
) -> Result<Sighting, Rejected> {
    let highest_bit = bits.take(6) as u32;
    let session = SessionId(bits.wide(highest_bit + 1));
    let tick = view_tick.wrapping_add(bits.signed(TICK_ORDER)? as u32);
    for along in &mut position_mm {
        *along = along.wrapping_add(bits.signed(NEWCOMER_ORDER)?);
    }
    let mut appearance = Appearance::default();
    read_replacements(bits, &mut appearance);
    let outfit = read_outfit(bits, Outfit::default());
    Ok(Sighting { session, tick, position_mm, appearance, outfit })
}

/// An appearance holds headings and speeds, which change by little.
#[inline]
fn put_differences(out: &mut BitWriter, new: [u8; 8], old: [u8; 8]) {
    for at in put_changed_bytes(out, new, old) {
        out.put_signed(new[at].wrapping_sub(old[at]).cast_signed().into(), BYTE_ORDER);
    }
}

fn put_replacements(out: &mut BitWriter, new: [u8; 8], old: [u8; 8]) {
    put_changed_bytes(out, new, old).for_each(|at| out.put(new[at].into(), 8));
}

fn read_replacements(bits: &mut BitReader, bytes: &mut [u8; 8]) {
    changed_bytes(bits).for_each(|at| bytes[at] = bits.take(8) as u8);
}

#[inline]
fn put_outfit(out: &mut BitWriter, new: &Outfit, old: &Outfit) {
    out.put((new != old).into(), 1);
    if new != old {
        let groups = new.as_chunks().0.iter().zip(old.as_chunks().0);
        groups.for_each(|(new, old)| put_replacements(out, *new, *old));
    }
}

#[inline]
fn read_outfit(bits: &mut BitReader, mut outfit: Outfit) -> Outfit {
    if bits.flag() {
        outfit.as_chunks_mut().0.iter_mut().for_each(|group| read_replacements(bits, group));
    }
    outfit
}

#[inline]
fn put_changed_bytes(
    out: &mut BitWriter,
    new: [u8; 8],
    old: [u8; 8],
) -> impl Iterator<Item = usize> + use<> {
    let mask = (0..8).fold(0, |mask, at| mask | u64::from(new[at] != old[at]) << at);
    out.put(mask << 1 | u64::from(mask != 0), if mask == 0 { 1 } else { 9 });
    places_in(mask)
}

#[inline]
fn changed_bytes(bits: &mut BitReader) -> impl Iterator<Item = usize> + use<> {
    places_in(if bits.flag() { bits.take(8) } else { 0 })
}

#[inline]
fn places_in(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (mask != 0).then(|| mask.trailing_zeros() as usize % 8);
        mask &= mask.wrapping_sub(1);
        lowest
    })
}
