//! Who is in one client's view, and in what order: by the game's priority, and then by distance.

use surefoot_game::{MAX_VIEW_RANGE_MM, Presence, Riding, SessionId};
use surefoot_wire::view::{MAX_HANDLES, Range, Tile};

use crate::Snapshot;
use crate::mounts::add_mounts;
use crate::snapshot::{Found, hidden_budget};

/// How many players one choice passes in search of those with a priority. A game that has never
/// given one pays for far fewer.
const SWEPT: usize = 1_024;
const SWEPT_IN_CASE: usize = 64;
/// The same, when a hidden crowd has stopped the search for the nearest.
const SWEPT_PAST_HIDDEN: usize = 16_384;
/// A client's first choices sweep in earnest, so that a party outlasts a change of view server.
const FIRST_CHOICES: u8 = 5;

// A squared distance and an index must fit their parts of a key.
const _: () = assert!(MAX_VIEW_RANGE_MM + MAX_VIEW_RANGE_MM / 10 < 1 << 20);
const _: () = assert!(SWEPT_PAST_HIDDEN + 2 * MAX_HANDLES < 1 << 16);

/// A player who has been chosen, or who was last time.
#[derive(Clone, Copy)]
pub(crate) struct Chosen {
    /// Its place in the snapshot.
    pub member: u32,
    pub is_favoured: bool,
    /// Its handle, if it was in view already.
    pub handle: Option<u16>,
}

/// What one client's choices pass on to the next.
#[derive(Default)]
pub(crate) struct Memory {
    /// The squared distance within which the last search had its fill.
    sufficed: Option<u64>,
    /// The last player that the sweep has passed. It goes by ID, because places in the tree change
    /// with every snapshot.
    swept_to: Option<(Tile, SessionId)>,
    has_met_all: bool,
    choices: u8,
}

/// What one choice is about.
pub(crate) struct Sight<'a, F> {
    pub world: &'a Snapshot,
    pub range: Range,
    pub viewer: &'a Presence,
    pub riding: Option<Riding>,
    /// The game's priority for another, or `None` if it is hidden.
    pub rank: F,
}

/// The working memory of one thread's choices.
#[derive(Default)]
pub(crate) struct Chooser {
    found: Vec<Found>,
    /// Each of those as its priority, its squared distance and its index, which sort faster.
    order: Vec<u64>,
    /// By place in the snapshot. All are blank between two choices.
    marks: Vec<Mark>,
    chosen: Vec<Chosen>,
    has_met_priority: bool,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    handle: Option<u16>,
    is_found: bool,
}

/// A neighbour stays in view until it has fallen a few places beyond the `nearest`.
pub(crate) const fn with_slack(nearest: usize) -> usize {
    nearest + if nearest > 96 { nearest / 12 } else { 8 }
}

impl<F: Fn(&Presence) -> Option<u8>> Sight<'_, F> {
    /// `None` if that member is out of range or hidden.
    #[inline]
    pub fn of(&self, member: u32) -> Option<Found> {
        let distance = self.distance_in_range(member)?;
        Some(Found { distance, member, priority: (self.rank)(self.world.presence_at(member))? })
    }

    #[inline]
    fn distance_in_range(&self, member: u32) -> Option<u64> {
        let distance = self.world.presence_at(member).distance_squared(self.viewer.position_mm);
        (distance <= self.range.leave_mm().pow(2)).then_some(distance)
    }
}

impl Chooser {
    /// The first `nearest`, and behind them those of `shown` who are still close, in order.
    pub fn choose(
        &mut self,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        nearest: usize,
        shown: &[Chosen],
        memory: &mut Memory,
    ) -> &[Chosen] {
        let count = with_slack(nearest);
        let gave_up = self.find_nearest(sight, count, memory);
        self.marks.resize(sight.world.players(), Mark::default());
        shown.iter().for_each(|it| self.marks[it.member as usize].handle = it.handle);
        // Otherwise the search has met everybody in range.
        if gave_up || self.found.len() == count {
            self.found.iter().for_each(|it| self.marks[it.member as usize].is_found = true);
            let may_stay = shown.iter().filter(|it| gave_up || it.is_favoured);
            may_stay.for_each(|it| _ = self.consider(sight, it.member, gave_up));
            self.sweep(sight, gave_up.then(|| hidden_budget(count)), memory);
        }
        memory.has_met_all |= memory.swept_to.is_none();
        memory.choices = memory.choices.saturating_add(1);
        let key =
            |(it, nth): (&Found, u64)| u64::from(!it.priority) << 56 | it.distance << 16 | nth;
        self.order.clear();
        self.order.extend(self.found.iter().zip(0..1 << 16).map(key));
        self.order.sort_unstable();
        let ranked = self.order.iter().map(|key| &self.found[usize::from(*key as u16)]);
        self.has_met_priority |= ranked.clone().next().is_some_and(|it| it.priority > 0);
        self.chosen.clear();
        for (place, &Found { distance, member, priority }) in ranked.enumerate() {
            let Mark { handle, .. } = std::mem::take(&mut self.marks[member as usize]);
            let enters = place < nearest && distance <= sight.range.enter_mm().pow(2);
            if enters || (handle.is_some() && place < count) {
                self.chosen.push(Chosen { member, is_favoured: priority > 0, handle });
            }
        }
        shown.iter().for_each(|it| self.marks[it.member as usize] = Mark::default());
        add_mounts(sight, (shown, count / 3), &mut self.chosen);
        &self.chosen
    }

    /// Whether a client's first choices may yet have to come to somebody with a priority.
    pub fn is_still_looking(&self, memory: &Memory) -> bool {
        !memory.has_met_all && self.sweeps_in_earnest(memory)
    }

    fn sweeps_in_earnest(&self, memory: &Memory) -> bool {
        self.has_met_priority || memory.choices < FIRST_CHOICES
    }

    /// Looks first only a little further than sufficed last time. Returns whether it gave up.
    fn find_nearest(
        &mut self,
        Sight { world, range, viewer, rank, .. }: &Sight<impl Fn(&Presence) -> Option<u8>>,
        count: usize,
        memory: &mut Memory,
    ) -> bool {
        let furthest = range.leave_mm().pow(2);
        let likely = memory.sufficed.map(|it| it + it / 5).filter(|it| *it < furthest);
        let mut gave_up = false;
        for reach in likely.into_iter().chain([furthest]) {
            gave_up = world.search(viewer.position_mm, reach, count, rank, &mut self.found);
            if gave_up || self.found.len() == count {
                break;
            }
        }
        let distances = self.found.iter().map(|it| it.distance);
        memory.sufficed = distances.max().filter(|_| self.found.len() == count);
        gave_up
    }

    /// Tries the next stretch of all who might be in range, so that repeated choices meet everybody.
    /// Without a budget for the hidden, it takes only those who have a priority.
    fn sweep(
        &mut self,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        mut hidden_left: Option<usize>,
        memory: &mut Memory,
    ) {
        let most = match hidden_left {
            Some(_) => SWEPT_PAST_HIDDEN,
            None if self.sweeps_in_earnest(memory) => SWEPT,
            None => SWEPT_IN_CASE,
        };
        let rest =
            sight.world.around(sight.range, sight.viewer.position_mm, memory.swept_to.take());
        for ((name, member), passed) in rest.zip(1..) {
            let is_hidden = self.consider(sight, member, hidden_left.is_some());
            hidden_left = hidden_left.map(|left| left - usize::from(is_hidden));
            if passed == most || hidden_left == Some(0) {
                memory.swept_to = Some(name);
                break;
            }
        }
    }

    /// Returns whether it is in range and hidden.
    #[inline]
    fn consider(
        &mut self,
        sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
        member: u32,
        takes_any: bool,
    ) -> bool {
        let mark = &mut self.marks[member as usize];
        let Some(distance) = sight.distance_in_range(member).filter(|_| !mark.is_found) else {
            return false;
        };
        let Some(priority) = (sight.rank)(sight.world.presence_at(member)) else { return true };
        if takes_any || priority > 0 {
            mark.is_found = true;
            self.found.push(Found { distance, member, priority });
        }
        false
    }
}
