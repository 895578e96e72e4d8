//! The ground: hills, mesas with cliffs, and bumps, as layers of value noise with exact slopes.

use crate::Skyreach;
use crate::units::{METRE, Vector};

/// The ground is everywhere lower than this, and the islands are higher.
pub(crate) const TERRAIN_TOP: i64 = 64 * METRE;
/// A slope of 45 degrees.
pub(crate) const SLOPE_ONE: i64 = 256;
/// The number 1 in noise.
const FULL: i64 = 1 << 16;

/// Each layer's cell size, as a power of two in metres, and its height.
const ROLLING: [(u32, i64); 3] = [(8, 32 * METRE), (5, 5 * METRE), (3, METRE / 2)];
const MESA_CELL: u32 = 7;
const MESA_HEIGHT: i64 = 14 * METRE;
/// A mesa's side takes up one part in this many of its noise's range.
const MESA_SHARPNESS: i64 = 8;
const WIND_CELL: u32 = 10;

/// A height, and its rise along `x` and `z` in [`SLOPE_ONE`]ths.
#[derive(Clone, Copy, Default)]
pub(crate) struct Surface {
    pub height: i64,
    pub slope: Vector,
}

/// A value from 0 to [`FULL`], and how much it would change across a cell at its present rate.
struct Noise {
    value: i64,
    change: Vector,
}

impl Surface {
    #[inline(always)]
    fn add(&mut self, noise: Noise, cell: u32, height: i64) {
        self.height += noise.value * height / FULL;
        let slope = |change: i64| change * height * SLOPE_ONE / (FULL * (METRE << cell));
        self.slope.x += slope(noise.change.x);
        self.slope.z += slope(noise.change.z);
    }
}

/// The smooth step from 0 to [`FULL`], and its derivative.
fn ease(t: i64) -> (i64, i64) {
    ((t * t * (3 * FULL - 2 * t)) >> 32, (6 * t * (FULL - t)) >> 16)
}

impl Skyreach {
    /// The height of the ground at a point. Islands do not count.
    pub fn terrain_height(&self, x: i64, z: i64) -> i64 {
        self.terrain(x, z).height
    }

    #[inline(always)]
    pub(crate) fn terrain(&self, x: i64, z: i64) -> Surface {
        let mut surface = Surface::default();
        // Not a loop, so that the compiler knows each divisor.
        let [hills, knolls, bumps] = ROLLING;
        surface.add(self.noise(hills.0, x, z), hills.0, hills.1);
        surface.add(self.noise(knolls.0, x, z), knolls.0, knolls.1);
        surface.add(self.noise(bumps.0, x, z), bumps.0, bumps.1);
        let plan = self.noise(MESA_CELL, x, z);
        let (value, rate) = ease(((plan.value - FULL / 2) * MESA_SHARPNESS).clamp(0, FULL));
        let change = plan.change.scaled(rate * MESA_SHARPNESS / 4);
        surface.add(Noise { value, change }, MESA_CELL, MESA_HEIGHT);
        surface
    }

    /// The wind blows along the contours of a noise of its own, at up to about 5 m/s.
    pub(crate) fn wind(&self, at: Vector) -> Vector {
        self.noise(WIND_CELL, at.x, at.z).change.right().scaled(128)
    }

    /// The cell's size also names the layer, so no two layers may share one.
    #[inline(always)]
    fn noise(&self, cell: u32, x: i64, z: i64) -> Noise {
        let shift = cell + METRE.ilog2();
        let corner = |east, south| {
            (self.hash(cell.into(), (x >> shift) + east, (z >> shift) + south) >> 48) as i64
        };
        let (origin, east, south) = (corner(0, 0), corner(1, 0), corner(0, 1));
        let twist = corner(1, 1) - east - south + origin;
        let (u, u_rate) = ease((x >> (shift - 16)) & (FULL - 1));
        let (v, v_rate) = ease((z >> (shift - 16)) & (FULL - 1));
        let along_x = east - origin + ((twist * v) >> 16);
        let along_z = south - origin + ((twist * u) >> 16);
        Noise {
            value: (origin + ((along_x * u + (south - origin) * v) >> 16)).max(0),
            change: Vector { x: (along_x * u_rate) >> 16, y: 0, z: (along_z * v_rate) >> 16 },
        }
    }
}
