//! Fitting a move between the bodies that it would run into.

use super::MAX_BODIES;
use super::plane::Flat;
use crate::fixed::ONE;

/// Two for each of both offers' bodies, and a fence.
const MOST_LIMITS: usize = 4 * MAX_BODIES + 8;
const PASSES: usize = 4;

/// Each says that the move's part along a direction is at least so much, in millimetres times [`ONE`].
/// That is never above zero, so standing still meets them all.
pub(super) struct Limits {
    each: [([i16; 2], i32); MOST_LIMITS],
    count: usize,
    /// No limit that is further off can matter.
    within_mm: i64,
}

impl Limits {
    /// For a move of at most this length.
    #[inline]
    pub fn within(mm: i64) -> Limits {
        Limits { each: [([0; 2], 0); MOST_LIMITS], count: 0, within_mm: mm }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// The move may go `room_mm` against the direction `away`, whose length is [`ONE`].
    #[inline]
    pub fn add(&mut self, away: Flat, room_mm: i64) {
        if room_mm <= self.within_mm && self.count < MOST_LIMITS {
            let least = (-room_mm.max(0) * ONE).max(i32::MIN.into()) as i32;
            self.each[self.count] = ([away.0 as i16, away.1 as i16], least);
            self.count += 1;
        }
    }

    fn iter(&self) -> impl Iterator<Item = (Flat, i64)> {
        let each = self.each[..self.count].iter();
        each.map(|&([x, z], least)| (Flat(x.into(), z.into()), least.into()))
    }

    pub fn allow(&self, movement: [i64; 3]) -> bool {
        self.iter().all(|(away, least)| Flat::of(movement).dot(away) >= least)
    }

    /// A move like `wanted` that they all allow, and that `clip` has given or leaves as it is.
    pub fn fit(&self, wanted: [i64; 3], clip: &impl Fn([i64; 3]) -> [i64; 3]) -> [i64; 3] {
        let with = |Flat(x, z)| [x, wanted[1], z];
        let slid = clip(if self.allow(wanted) { wanted } else { with(self.project(wanted)) });
        if self.allow(slid) {
            return slid;
        }
        // A wall or another body has turned the move back into one.
        let flat = Flat::of(slid);
        let broken = self.iter().filter(|(away, least)| flat.dot(*away) < *least);
        let share = broken.map(|(away, least)| least * ONE / flat.dot(away)).min().unwrap_or(0);
        let shortened = [flat.scaled(share, ONE), Flat::default()].into_iter();
        shortened.map(|it| clip(with(it))).find(|it| self.allow(*it)).unwrap_or_default()
    }

    fn project(&self, wanted: [i64; 3]) -> Flat {
        let mut flat = Flat::of(wanted);
        for _ in 0..PASSES {
            let before = flat;
            for (away, least) in self.iter() {
                let lack = least - flat.dot(away);
                if lack > 0 {
                    // Rounded outwards, or a player could creep through a body by half a millimetre a step.
                    let whole = away.dot(away);
                    let part = |it: i64| (it.abs() * lack + whole - 1) / whole * it.signum();
                    flat = flat + Flat(part(away.0), part(away.1));
                }
            }
            if flat == before {
                break;
            }
        }
        flat
    }
}
