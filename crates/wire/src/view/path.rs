//! The way that a neighbour took to a sighting, where a straight line would not match a rewind's.

use super::Sighting;
use super::baseline::VELOCITY_TICKS;
use super::bits::{BitReader, BitWriter};
use super::codes::Codes;
use crate::Rejected;

/// The most bends on the way to one sighting.
pub const MAX_BENDS: usize = 16;
/// A client draws a neighbour at most this far from where a rewind to that moment places it.
pub const MAX_OFF_REWIND_MM: u64 = 100;
/// The order of the code of the ticks between two bends.
const TICKS_ORDER: u32 = 5;
/// No bend is longer on the wire.
pub(super) const MOST_BEND_BYTES: usize = 60;

/// A saved position that was not sent in its own time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bend {
    /// As [`Sighting::tick`].
    pub tick: u32,
    /// Exactly where the player was.
    pub position_mm: [i64; 3],
}

/// The way to a sighting from the one before. By default it is straight.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Path {
    /// The latest first. Each is earlier than the one before it, and than the sighting.
    pub bends: Vec<Bend>,
    /// Whether no line leads to the earliest of those, or to the sighting if there are none.
    pub is_cut: bool,
}

impl From<&Sighting> for Bend {
    fn from(&Sighting { tick, position_mm, .. }: &Sighting) -> Bend {
        Bend { tick, position_mm }
    }
}

impl Bend {
    fn guess_mm(&self, velocity: [i16; 3], ticks_back: u16) -> [i64; 3] {
        let way = velocity.map(|it| i64::from(it) * i64::from(ticks_back) / VELOCITY_TICKS);
        std::array::from_fn(|axis| self.position_mm[axis].wrapping_sub(way[axis]))
    }
}

impl Path {
    /// Whether it says nothing.
    #[inline]
    pub fn is_straight(&self) -> bool {
        self.bends.is_empty() && !self.is_cut
    }

    /// `velocity` is that of the sighting at `end`, as a baseline.
    pub(super) fn write(&self, out: &mut BitWriter, codes: &Codes, end: Bend, velocity: [i16; 3]) {
        assert!(self.bends.len() <= MAX_BENDS);
        let mut later = end;
        for &bend in &self.bends {
            let ticks = later.tick.wrapping_sub(bend.tick) as u16;
            out.put(1, 1);
            out.put_signed(ticks.into(), TICKS_ORDER);
            let guess_mm = later.guess_mm(velocity, ticks);
            let errors = [0, 1, 2].map(|axis| bend.position_mm[axis].wrapping_sub(guess_mm[axis]));
            codes.put_errors(out, errors);
            later = bend;
        }
        out.put(self.is_cut.into(), 1);
        if self.is_cut {
            out.put_signed(0, TICKS_ORDER);
        }
    }

    #[inline]
    pub(super) fn read(
        bits: &mut BitReader,
        codes: &Codes,
        end: Bend,
        velocity: [i16; 3],
    ) -> Result<Path, Rejected> {
        let (mut path, mut later) = (Path::default(), end);
        while !path.is_cut && bits.flag() {
            match u16::try_from(bits.signed(TICKS_ORDER)?) {
                Ok(0) => path.is_cut = true,
                Ok(ticks) if path.bends.len() < MAX_BENDS => {
                    let mut position_mm = later.guess_mm(velocity, ticks);
                    codes.add_errors(bits, &mut position_mm)?;
                    later = Bend { tick: later.tick.wrapping_sub(ticks.into()), position_mm };
                    path.bends.push(later);
                }
                _ => return Err(Rejected::Malformed),
            }
        }
        Ok(path)
    }
}
