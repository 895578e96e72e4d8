//! One question, and the nearest players that have been found for it so far.

use foldhash::{HashSet, HashSetExt};
use surefoot_game::{Presence, Riding, SessionId, TELEPORT_MM_PER_TICK};

/// Who was near a point at a moment?
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Question {
    /// The point.
    pub at_mm: [i64; 3],
    /// A world time, which may fall between two ticks.
    pub time: f64,
    /// Nobody further away is wanted.
    pub radius_mm: u64,
    /// The most players that are wanted.
    pub limit: usize,
}

/// Where a player was at the moment of a [`Question`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    /// On the line between the two states, or at the later one if that was a teleport.
    pub position_mm: [i64; 3],
    /// A saved state, from that moment or before it.
    pub before: Presence,
    /// A saved state, from that moment or after it. `None` if the player has yet to get so far.
    pub after: Option<Presence>,
    /// If it rides: the last of its mounts. Its position is then its seat on that one, and on no line of its own.
    pub carrier: Option<SessionId>,
}

/// All that decides where a player was between two of its states.
#[derive(Clone, Copy)]
pub(super) struct Motion {
    /// The later state's time and place.
    pub end: f64,
    pub end_mm: [i64; 3],
    /// How long before that the earlier one was, and the way back to it. A teleport has no way.
    pub ticks: f64,
    pub back_mm: [i32; 3],
}

/// A player's states before and after a moment.
pub(super) type Ends<'a> = (&'a Presence, Option<&'a Presence>);

/// Whom a search is for.
#[derive(Clone, Copy)]
pub(super) enum Among {
    All,
    /// Those who name no seat.
    OnFoot(Riding),
    /// One player, and those who name it as their mount.
    LinkedTo(SessionId, Riding),
}

pub(super) struct Search<'a> {
    pub question: Question,
    pub among: Among,
    /// No greater squared distance is of use.
    pub bound: u64,
    /// Each with its squared distance, its position and its carrier.
    found: Vec<(u64, [i64; 3], Option<SessionId>, Ends<'a>)>,
}

impl Motion {
    /// Clients draw their neighbours by the same rule.
    pub fn between(before: &Presence, after: &Presence) -> Motion {
        let (ticks, end_mm) = (after.tick.since(before.tick) as f64, after.position_mm);
        let back: [i64; 3] =
            std::array::from_fn(|axis| before.position_mm[axis].saturating_sub(end_mm[axis]));
        let furthest = (ticks * f64::from(TELEPORT_MM_PER_TICK)).min(i32::MAX.into()) as u64;
        let is_teleport = back.iter().any(|it| it.unsigned_abs() > furthest);
        let back_mm = if is_teleport { [0; 3] } else { back.map(|along| along as i32) };
        Motion { end: after.tick.0 as f64, end_mm, ticks, back_mm }
    }

    /// The position so many ticks before the end.
    #[inline]
    pub fn before_end(&self, ticks: f64) -> [i64; 3] {
        let part = ticks / self.ticks.max(1.0);
        let along = |axis: usize| (f64::from(self.back_mm[axis]) * part) as i64;
        std::array::from_fn(|axis| self.end_mm[axis] + along(axis))
    }
}

impl<'a> Search<'a> {
    pub fn new(question: Question, among: Among) -> Self {
        let bound = question.radius_mm.saturating_pow(2);
        Search { question, among, bound, found: Vec::new() }
    }

    /// Takes a player who was at this position at the question's moment.
    #[inline]
    pub fn consider(&mut self, position_mm: [i64; 3], ends: impl FnOnce() -> Ends<'a>) {
        if self.distance_squared(position_mm) <= self.bound {
            let ends @ (before, after) = ends();
            let rides = |riding: Riding| riding.seat(&after.unwrap_or(before).outfit).is_some();
            if !matches!(self.among, Among::OnFoot(riding) if rides(riding)) {
                self.add(position_mm, ends, None);
            }
        }
    }

    /// The same, whomever the search is for.
    #[inline]
    pub fn add(&mut self, position_mm: [i64; 3], ends: Ends<'a>, carrier: Option<SessionId>) {
        let distance = self.distance_squared(position_mm);
        if distance <= self.bound {
            self.found.push((distance, position_mm, carrier, ends));
            if self.found.len() / 2 > self.question.limit {
                self.keep_nearest();
            }
        }
    }

    /// From the question's point. Anything beyond 2,000 km along an axis counts as that far.
    #[inline]
    pub fn distance_squared(&self, point_mm: [i64; 3]) -> u64 {
        (0..3)
            .map(|axis| point_mm[axis].abs_diff(self.question.at_mm[axis]).min(1 << 31).pow(2))
            .sum()
    }

    /// The players, and whether there were more.
    pub fn finish(mut self) -> (Vec<Placed>, bool) {
        self.keep_nearest();
        let placed = |&(_, position_mm, carrier, (before, after)): &(_, _, _, Ends)| Placed {
            position_mm,
            before: *before,
            after: after.copied(),
            carrier,
        };
        let limit = self.question.limit;
        (self.found.iter().take(limit).map(placed).collect(), self.found.len() > limit)
    }

    /// Each player once.
    pub fn into_found(mut self) -> impl Iterator<Item = ([i64; 3], Ends<'a>)> {
        self.keep_nearest();
        self.found.into_iter().map(|(_, position_mm, _, ends)| (position_mm, ends))
    }

    pub fn keep_nearest(&mut self) {
        // After an accepted loss, a player can pass one world time twice. The newer is found first.
        let mut seen = HashSet::with_capacity(self.found.len());
        self.found.retain(|(.., (state, _))| seen.insert(state.session));
        self.found.sort_unstable_by_key(|(distance, .., (state, _))| (*distance, state.session));
        if let Some(&(distance, ..)) = self.found.get(self.question.limit) {
            self.found.truncate(self.question.limit + 1);
            self.bound = distance;
        }
    }
}
