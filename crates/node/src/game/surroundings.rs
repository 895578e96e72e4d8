//! What a leader tells a player of the world, just before each step.
//!
//! It compares the state with the world as this worker knows it, and remembers nothing between steps.
//! So a new leader takes over only how far the facts were read, and no client can outrun a fact.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Game, SurroundingsLayout, Tick, WorldTime, WorldUpdate, ones};

use crate::facts::{Fact, Facts};

/// A player's time is set this many ticks later than it must be. The rounding of two clocks, and what
/// a failover costs the shard's, then make it neither jump nor trail by more than the grace.
const SLACK: u64 = 5;
/// A player whose time is slowed falls behind with every step, and a step that sets the time is logged
/// with its whole state. So its time may use up the head start, and 15 ticks of the 25 that W1 allows.
pub(crate) const TRAILS_WHEN_SLOWED: u64 = 30;
/// A time that is so many ticks ahead was set while most servers' clocks were wrong.
const WRONGLY_AHEAD: u64 = 100;

/// The world, as one step is to know it.
pub(crate) struct Briefing<'a> {
    pub layout: SurroundingsLayout,
    /// The step's.
    pub tick: Tick,
    /// The least that the player's time may be before it. `None` while there is no date.
    pub time: Option<WorldTime>,
    /// `None` until the server has read them.
    pub facts: Option<&'a Facts>,
    /// Whether the player was offline until now. Only then may its time be put back.
    pub is_arriving: bool,
    /// By how many ticks it may be less than `time`, because it passes more slowly than the world's.
    pub may_trail: u64,
}

impl Briefing<'_> {
    /// What the player's time is to be set to before the step, if `known` will not do.
    #[inline]
    pub fn new_time(&self, known: WorldTime) -> Option<WorldTime> {
        let time = self.time?;
        (known + self.may_trail < time || self.is_arriving && known > time + WRONGLY_AHEAD)
            .then(|| time + SLACK)
    }

    #[inline]
    pub fn give<G: Game>(&self, game: &G, state: &mut G::State) {
        if let Some(time) = self.new_time(self.layout.time(bytes_of(state))) {
            self.layout.apply(bytes_of_mut(state), self.tick, &WorldUpdate::SetTime(time));
        }
        if let Some(facts) = self.facts.filter(|_| self.layout.slots > 0) {
            self.compare(facts, game.position(state), bytes_of_mut(state));
        }
    }

    #[inline]
    fn compare(&self, facts: &Facts, position: [i64; 3], state: &mut [u8]) {
        let layout = &self.layout;
        let is_known = |slot: usize| u64::from(layout.slot(state, slot).0.is_known()) << slot;
        let known = (0..layout.slots).map(is_known).sum();
        let mut slots = Slots { known, outdated: known, left_behind: 0 };
        let mut missing = Vec::new();
        for fact in facts.near(position) {
            let has_it = |slot: &usize| {
                let (head, bytes) = layout.slot(state, *slot);
                // A patch changes the bytes, and not the revision.
                head.revision == fact.revision && *bytes == fact.bytes[..layout.fact_bytes]
            };
            match (ones(known).find(has_it), fact.region.holds(position)) {
                (Some(slot), is_inside) => {
                    slots.outdated &= !(1 << slot);
                    slots.left_behind |= u64::from(!is_inside) << slot;
                }
                (None, true) => missing.push(fact),
                (None, false) => {}
            }
        }
        for slot in ones(slots.outdated) {
            if facts.unreadable.contains(&layout.slot(state, slot).0.revision) {
                slots.outdated &= !(1 << slot);
                slots.left_behind |= 1 << slot;
            }
        }
        if slots.outdated != 0 || !missing.is_empty() {
            self.update(slots, &missing, state);
        }
    }

    /// A new fact takes the slot that has been free for longest, which keeps the most stamps for
    /// whoever replays these steps.
    #[cold]
    fn update(&self, mut slots: Slots, missing: &[&Fact], state: &mut [u8]) {
        let layout = &self.layout;
        for &&Fact { revision, bytes, .. } in missing {
            let free_for = |slot: &usize| layout.slot(state, *slot).0.forgotten_at.age(self.tick);
            let free = (0..layout.slots).filter(|slot| slots.known >> slot & 1 == 0);
            let slot = free.rev().max_by_key(|slot| free_for(slot).unwrap_or(u64::MAX));
            let slot = slot.or(ones(slots.outdated).chain(ones(slots.left_behind)).next());
            // The API keeps facts from crowding. They can all the same, if a store that went back is mended.
            let Some(slot) = slot else { break };
            slots.known |= 1 << slot;
            slots.outdated &= !(1 << slot);
            slots.left_behind &= !(1 << slot);
            layout.apply(state, self.tick, &WorldUpdate::Learn { slot, revision, bytes });
        }
        for slot in ones(slots.outdated) {
            layout.apply(state, self.tick, &WorldUpdate::Forget { slot });
        }
    }
}

/// Sets of a state's slots, with a bit for each.
struct Slots {
    known: u64,
    /// Their facts have changed, are gone, or are far away.
    outdated: u64,
    /// The player is just outside their facts' regions, or may be, so other facts can displace them.
    left_behind: u64,
}
