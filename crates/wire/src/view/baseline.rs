//! One sighting, coded against an earlier one that both ends hold.

use surefoot_game::{Appearance, Outfit, SessionId};

use super::Sighting;
use super::bits::{BitReader, BitWriter};
use super::codes::{Codes, Lengths, length};
use crate::Rejected;

/// A velocity is in millimetres for so many ticks.
pub(super) const VELOCITY_TICKS: i64 = 16;
/// The orders of the codes of a whole sighting.
const WHOLE_TICK_ORDER: u32 = 1;
const WHOLE_POSITION_ORDER: u32 = 14;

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
        let (velocity, lead) = (velocity(sighting, base), tick.wrapping_sub(view_tick));
        Baseline { position_mm, velocity, tick, lead, appearance, outfit }
    }

    /// That of its sighting.
    pub fn tick(&self) -> u32 {
        self.tick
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

    /// Whether the outfit has changed, or one of these bytes of the appearance.
    #[inline(always)]
    pub(super) fn needs_replacements(&self, it: &Sighting, still_bytes: u64) -> bool {
        let [new, old] = [it.appearance, self.appearance].map(u64::from_le_bytes);
        (new ^ old) & still_bytes != 0 || it.outfit != self.outfit
    }

    #[inline(always)]
    pub(super) fn write(
        &self,
        out: &mut BitWriter,
        (view_tick, codes): (u32, &Codes),
        it: &Sighting,
        lengths: &mut Lengths,
    ) {
        let slip = it.tick.wrapping_sub(view_tick).wrapping_sub(self.lead).cast_signed().into();
        out.put_signed(slip, codes.tick);
        let guess_mm = self.guess_mm(it.tick);
        let errors = std::array::from_fn(|axis| it.position_mm[axis].wrapping_sub(guess_mm[axis]));
        codes.put_errors(out, errors);
        (0..3).for_each(|axis| lengths.position[axis % 2] += length(errors[axis]));
        let differences =
            std::array::from_fn(|at| it.appearance[at].wrapping_sub(self.appearance[at]));
        codes.put_differences(out, differences, &mut lengths.bytes);
        lengths.tick += length(slip);
        lengths.sightings += 1;
    }

    /// What [`Baseline::write`] has had no code for.
    #[cold]
    pub(super) fn write_replacements(&self, out: &mut BitWriter, it: &Sighting, still_bytes: u64) {
        let [new, old] = [it.appearance, self.appearance].map(u64::from_le_bytes);
        let so_far = old & still_bytes | new & !still_bytes;
        put_replacements(out, it, so_far.to_le_bytes(), &self.outfit);
    }

    /// Makes a sighting of what [`read_differences`] gave.
    #[inline(always)]
    pub(super) fn add_to(&self, it: &mut Sighting) {
        it.tick = it.tick.wrapping_add(self.lead);
        let guess_mm = self.guess_mm(it.tick);
        it.position_mm =
            std::array::from_fn(|axis| it.position_mm[axis].wrapping_add(guess_mm[axis]));
        it.appearance =
            std::array::from_fn(|at| it.appearance[at].wrapping_add(self.appearance[at]));
        it.outfit = self.outfit;
    }
}

/// What [`Baseline::write`] wrote, as a sighting to which its baseline has yet to be added.
#[inline(always)]
pub(super) fn read_differences(
    bits: &mut BitReader,
    (view_tick, codes): (u32, &Codes),
    session: SessionId,
) -> Result<Sighting, Rejected> {
    let tick = view_tick.wrapping_add(bits.signed(codes.tick)? as u32);
    let (mut position_mm, outfit) = Default::default();
    codes.add_errors(bits, &mut position_mm)?;
    let appearance = codes.read_differences(bits)?;
    Ok(Sighting { session, tick, position_mm, appearance, outfit })
}

/// On the way from `base` to a sighting.
#[inline]
pub(super) fn velocity(it: &Sighting, base: Option<&Baseline>) -> [i16; 3] {
    let Some(base) = base.filter(|base| base.ticks_until(it.tick) > 0) else { return [0; 3] };
    std::array::from_fn(|axis| {
        let way = it.position_mm[axis].wrapping_sub(base.position_mm[axis]);
        (way.wrapping_mul(VELOCITY_TICKS) / base.ticks_until(it.tick)).try_into().unwrap_or(0)
    })
}

/// A sighting that needs no baseline. `origin_mm` is where the last such one of its view was.
pub(super) fn write_whole(out: &mut BitWriter, view_tick: u32, origin_mm: [i64; 3], it: &Sighting) {
    let highest_bit = it.session.0.max(1).ilog2();
    out.put(highest_bit.into(), 6);
    out.put_wide(it.session.0, highest_bit + 1);
    out.put_signed(it.tick.wrapping_sub(view_tick).cast_signed().into(), WHOLE_TICK_ORDER);
    for (along, origin) in it.position_mm.into_iter().zip(origin_mm) {
        out.put_signed(along.wrapping_sub(origin), WHOLE_POSITION_ORDER);
    }
    put_replacements(out, it, Appearance::default(), &Outfit::default());
}

pub(super) fn read_whole(
    bits: &mut BitReader,
    view_tick: u32,
    mut position_mm: [i64; 3],
) -> Result<Sighting, Rejected> {
    let highest_bit = bits.take(6) as u32;
    let session = SessionId(bits.wide(highest_bit + 1));
    let tick = view_tick.wrapping_add(bits.signed(WHOLE_TICK_ORDER)? as u32);
    for along in &mut position_mm {
        *along = along.wrapping_add(bits.signed(WHOLE_POSITION_ORDER)?);
    }
    let (appearance, outfit) = Default::default();
    let mut sighting = Sighting { session, tick, position_mm, appearance, outfit };
    read_replacements(bits, &mut sighting);
    Ok(sighting)
}

/// The bytes that differ, in four groups of eight.
fn put_replacements(out: &mut BitWriter, it: &Sighting, appearance: Appearance, outfit: &Outfit) {
    let of_outfit = it.outfit.as_chunks().0.iter().zip(outfit.as_chunks().0);
    for (new, old) in [(&it.appearance, &appearance)].into_iter().chain(of_outfit) {
        out.put((new != old).into(), 1);
        if new != old {
            let differs = |at: &usize| new[*at] != old[*at];
            out.put((0..8).filter(differs).map(|at| 1 << at).sum(), 8);
            (0..8).filter(differs).for_each(|at| out.put(new[at].into(), 8));
        }
    }
}

pub(super) fn read_replacements(bits: &mut BitReader, it: &mut Sighting) {
    for group in [&mut it.appearance].into_iter().chain(it.outfit.as_chunks_mut().0) {
        let mask = if bits.flag() { bits.take(8) } else { continue };
        (0..8).filter(|at| mask >> at & 1 == 1).for_each(|at| group[at] = bits.take(8) as u8);
    }
}
