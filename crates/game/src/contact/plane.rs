//! Vectors on the ground, in integers.

use std::ops::{Add, Mul, Neg, Sub};

use crate::fixed::{ONE, sqrt};

/// Offsets are cut to a kilometre along each axis, so that no product of them overflows.
const FURTHEST_MM: i64 = 1 << 20;

/// Along `x` and `z`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Flat(pub i64, pub i64);

impl Flat {
    #[inline]
    pub fn of([x, _, z]: [i64; 3]) -> Flat {
        Flat(x.clamp(-FURTHEST_MM, FURTHEST_MM), z.clamp(-FURTHEST_MM, FURTHEST_MM))
    }

    #[inline]
    pub fn between(from: [i64; 3], to: [i64; 3]) -> Flat {
        Flat::of(std::array::from_fn(|axis| to[axis].saturating_sub(from[axis])))
    }

    #[inline]
    pub fn dot(self, other: Flat) -> i64 {
        self.0 * other.0 + self.1 * other.1
    }

    /// Rounded down.
    #[inline]
    pub fn length(self) -> i64 {
        sqrt(self.dot(self) as u64) as i64
    }

    /// Its direction, with a length of [`ONE`].
    #[inline]
    pub fn unit(self) -> Option<Flat> {
        // A short vector's length would be rounded by too large a share.
        let long = if self.dot(self) < 1 << 26 { self * (1 << 12) } else { self };
        Some(long.length()).filter(|it| *it > 0).map(|length| long.scaled(ONE, length))
    }

    /// Rounded towards zero.
    #[inline]
    pub fn scaled(self, times: i64, over: i64) -> Flat {
        Flat(self.0 * times / over, self.1 * times / over)
    }

    /// The share of `way`, out of [`ONE`], after which this point first comes within `width` of the origin.
    pub fn first_touch(self, way: Flat, width: i64) -> Option<i64> {
        let (a, b, c) = (way.dot(way), self.dot(way), self.dot(self) - width * width);
        if c <= 0 {
            return Some(0);
        }
        let discriminant = i128::from(b) * i128::from(b) - i128::from(a) * i128::from(c);
        let root = sqrt(u64::try_from(discriminant).ok().filter(|_| b < 0)?) as i64;
        Some((-b - root) * ONE / a).filter(|share| *share < ONE)
    }
}

impl Add for Flat {
    type Output = Flat;

    #[inline]
    fn add(self, other: Flat) -> Flat {
        Flat(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Flat {
    type Output = Flat;

    #[inline]
    fn sub(self, other: Flat) -> Flat {
        self + -other
    }
}

impl Neg for Flat {
    type Output = Flat;

    #[inline]
    fn neg(self) -> Flat {
        Flat(-self.0, -self.1)
    }
}

impl Mul<i64> for Flat {
    type Output = Flat;

    #[inline]
    fn mul(self, times: i64) -> Flat {
        Flat(self.0 * times, self.1 * times)
    }
}
