//! One question, and the nearest players that have been found for it so far.

use foldhash::{HashSet, HashSetExt};
use surefoot_game::{Presence, TELEPORT_MM_PER_TICK};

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
}

pub(super) struct Search<'a> {
    pub question: &'a Question,
    /// No greater squared distance is of use.
    pub bound: u64,
    /// Each with its squared distance.
    found: Vec<(u64, Placed)>,
}

impl<'a> Search<'a> {
    pub fn new(question: &'a Question) -> Self {
        let bound = question.radius_mm.saturating_pow(2);
        Search { question, bound, found: Vec::new() }
    }

    /// Takes a player who was between these two states at the question's moment.
    #[inline]
    pub fn consider(&mut self, before: &Presence, after: Option<&Presence>) {
        let Question { at_mm, time, limit, .. } = *self.question;
        let position_mm = after.map_or(before.position_mm, |after| between(before, after, time));
        let distance = Presence { position_mm, ..*before }.distance_squared(at_mm);
        if distance <= self.bound {
            self.found
                .push((distance, Placed { position_mm, before: *before, after: after.copied() }));
            if self.found.len() / 2 > limit {
                self.keep_nearest();
            }
        }
    }

    /// The players, and whether there were more.
    pub fn finish(mut self) -> (Vec<Placed>, bool) {
        self.keep_nearest();
        let nearest = self.found.iter().take(self.question.limit).map(|(_, placed)| *placed);
        (nearest.collect(), self.found.len() > self.question.limit)
    }

    fn keep_nearest(&mut self) {
        // After an accepted loss, a player can pass one world time twice. The newer is found first.
        let mut seen = HashSet::with_capacity(self.found.len());
        self.found.retain(|(_, it)| seen.insert(it.before.session));
        self.found.sort_by_cached_key(|(distance, it)| (*distance, it.before.session));
        if let Some(&(distance, _)) = self.found.get(self.question.limit) {
            self.found.truncate(self.question.limit + 1);
            self.bound = distance;
        }
    }
}

/// Clients draw their neighbours by the same rule.
#[inline]
fn between(before: &Presence, after: &Presence, time: f64) -> [i64; 3] {
    if before.tick == after.tick || is_teleport(before, after) {
        return after.position_mm;
    }
    let part = (time - before.tick.0 as f64) / (after.tick.0 - before.tick.0) as f64;
    std::array::from_fn(|axis| {
        let (from, to) = (before.position_mm[axis], after.position_mm[axis]);
        from.saturating_add((to.saturating_sub(from) as f64 * part) as i64)
    })
}

#[inline]
pub(super) fn is_teleport(before: &Presence, after: &Presence) -> bool {
    let furthest = (after.tick.0 - before.tick.0).saturating_mul(TELEPORT_MM_PER_TICK.into());
    (0..3).any(|axis| before.position_mm[axis].abs_diff(after.position_mm[axis]) > furthest)
}
