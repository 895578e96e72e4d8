//! Each player's way through the last few snapshots, and how much of it a client needs in order to
//! draw that player where a rewind places it.

use surefoot_game::{Presence, TELEPORT_MM_PER_TICK};
use surefoot_wire::view::{Bend, MAX_BENDS, MAX_OFF_REWIND_MM, Path};

/// A millimetre is left for rounding.
const TOLERANCE_MM: f32 = (MAX_OFF_REWIND_MM - 1) as f32;

/// The first step leads back from the present snapshot to the one before.
#[derive(Clone, Copy)]
pub(crate) struct Trail([Step; MAX_BENDS]);

#[derive(Clone, Copy)]
struct Step {
    ticks: u16,
    way_mm: [i16; 3],
}

/// The ticks of the two kinds of step that end a trail.
const UNKNOWN: u16 = u16::MAX;
const TELEPORT: u16 = u16::MAX - 1;
/// The way of a step that was too long to be kept.
const TOO_FAR: [i16; 3] = [i16::MIN; 3];
/// So that a whole trail's ticks fit a bend.
const LONGEST_STEP: u64 = u16::MAX as u64 / MAX_BENDS as u64;

/// A read, as seen from the present one.
#[derive(Clone, Copy, Default)]
struct Point {
    ticks: u32,
    way_mm: [i32; 3],
}

impl Trail {
    /// Of a player who was not in the last snapshot.
    pub const NONE: Trail = Trail([Step { ticks: UNKNOWN, way_mm: [0; 3] }; MAX_BENDS]);

    /// One snapshot later, in which the player has gone on `from` a tick and a position.
    pub fn extended(&self, from: (u64, [i64; 3]), to: &Presence) -> Trail {
        let way = [0, 1, 2].map(|axis| from.1[axis].saturating_sub(to.position_mm[axis]));
        let furthest = way.iter().fold(0, |most, it| it.unsigned_abs().max(most));
        let ticks = match to.tick.0.checked_sub(from.0).filter(|it| *it <= LONGEST_STEP) {
            Some(ticks) if furthest > ticks * u64::from(TELEPORT_MM_PER_TICK) => TELEPORT,
            Some(ticks) => ticks as u16,
            None => UNKNOWN,
        };
        let way_mm = if furthest <= i16::MAX as u64 { way.map(|it| it as i16) } else { TOO_FAR };
        let mut steps = [Step { ticks, way_mm }; MAX_BENDS];
        steps[1..].copy_from_slice(&self.0[..MAX_BENDS - 1]);
        Trail(steps)
    }

    /// Finds the way to `now` for a client whose last sighting is so many `ticks` older, or perhaps only
    /// `lost_ticks`, if it has one that seems to be lost.
    ///
    /// Bit *n* of `seen` says that the client had a view *n* snapshots ago. No other read may be a bend,
    /// since the game was not asked whether it hides the player there.
    pub fn find_path(
        &self,
        now: &Presence,
        [ticks, lost_ticks]: [u32; 2],
        seen: u32,
        path: &mut Path,
    ) {
        let (mut points, mut count) = ([Point::default(); MAX_BENDS + 1], 1);
        let mut at = Point::default();
        for (step, ago) in self.0.iter().zip(1..) {
            if at.ticks >= ticks || step.ticks == UNKNOWN {
                break;
            } else if step.ticks == TELEPORT || step.way_mm == TOO_FAR {
                path.is_cut = step.ticks == TELEPORT || at.ticks + u32::from(step.ticks) < ticks;
                break;
            }
            at.ticks += u32::from(step.ticks);
            (0..3).for_each(|axis| at.way_mm[axis] += i32::from(step.way_mm[axis]));
            let is_known = seen >> ago & 1 == 1 || at.ticks >= ticks;
            if is_known && at.ticks > points[count - 1].ticks {
                (points[count], count) = (at, count + 1);
            }
        }
        // One who has waited for longer than its trail has halted on the screen anyway. A client with few
        // views has chosen lines that cut corners.
        path.is_cut |= at.ticks < lost_ticks && count > MAX_BENDS / 2;
        let mut rest = &points[..count];
        while rest.len() > 1 {
            let furthest = rest[1..].iter().position(|it| it.ticks == lost_ticks);
            let ends = 2..furthest.map_or(rest.len(), |it| it + 2);
            let end = ends.rev().find(|end| is_straight(&rest[..=*end])).unwrap_or(1);
            rest = &rest[end..];
            if rest[0].ticks < ticks {
                let along =
                    |axis: usize| now.position_mm[axis].wrapping_add(rest[0].way_mm[axis].into());
                let tick = (now.tick.0 as u32).wrapping_sub(rest[0].ticks);
                path.bends.push(Bend { tick, position_mm: std::array::from_fn(along) });
            }
        }
    }
}

/// Whether the line from the first to the last passes close to each of the others, at that one's time.
#[inline]
fn is_straight(points: &[Point]) -> bool {
    let (first, last) = (points[0], points[points.len() - 1]);
    let from_first =
        |it: &Point| [0, 1, 2].map(|axis| (it.way_mm[axis] - first.way_mm[axis]) as f32);
    let velocity = from_first(&last).map(|way| way / (last.ticks - first.ticks) as f32);
    points[1..points.len() - 1].iter().all(|it| {
        let (way, ticks) = (from_first(it), (it.ticks - first.ticks) as f32);
        let off = |axis: usize| (way[axis] - velocity[axis] * ticks).powi(2);
        off(0) + off(1) + off(2) <= TOLERANCE_MM.powi(2)
    })
}
