//! A state's [`Surroundings`] as the engine sees them: bytes, at a place that the game has named.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, pod_read_unaligned};
use serde::de::DeserializeOwned;

use super::{Clock, MAX_FACT_BYTES, MAX_FACT_SLOTS, Surroundings, WorldTime};
use crate::events::offset_of_field;
use crate::fixed::Rng;
use crate::{Game, SessionId, Tick};

/// A fact as the engine keeps it: padded with zeros.
pub type FactBytes = [u8; MAX_FACT_BYTES];

/// Where a state keeps its [`Surroundings`], and what they have room for.
#[derive(Clone, Copy, Debug)]
pub struct SurroundingsLayout {
    /// From the start of the state.
    pub offset: usize,
    /// How many facts a player can know at once.
    pub slots: usize,
    /// The size of each.
    pub fact_bytes: usize,
    /// Reads a fact from the JSON in which a backend gives it.
    pub parse_fact: fn(&str) -> Result<Vec<u8>, String>,
}

/// Names a tick by its low 31 bits, and has the top bit set. Zero means never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Stamp(u32);

/// What comes before each fact in a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct SlotHead {
    /// Names this value of this fact, as the API does.
    pub revision: u64,
    /// The first step that knew it.
    pub learned_at: Stamp,
    /// The first step that no longer did.
    pub forgotten_at: Stamp,
}

/// What a leader may write into a state's surroundings, just before a step. Each update leaves that
/// step's [`Stamp`], so that whoever holds two states can replay the way from one to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum WorldUpdate {
    /// The time before the step is this.
    SetTime(WorldTime),
    /// The `slot` now has a fact with this `revision` and these `bytes`.
    Learn { slot: usize, revision: u64, bytes: FactBytes },
    /// The fact in the `slot` is gone, or far away.
    Forget { slot: usize },
}

impl Stamp {
    const TOP_BIT: u32 = 1 << 31;

    /// That of a tick.
    #[inline]
    pub fn of(tick: Tick) -> Stamp {
        Stamp(tick.0 as u32 | Stamp::TOP_BIT)
    }

    /// How many ticks it lies before `tick`, or `None` if it names none.
    pub fn age(self, tick: Tick) -> Option<u64> {
        (self.0 != 0).then(|| (Stamp::of(tick).0.wrapping_sub(self.0) % Stamp::TOP_BIT).into())
    }
}

impl SlotHead {
    /// Whether the slot has a fact now.
    #[inline]
    pub fn is_known(self) -> bool {
        self.learned_at.0 != 0 && self.forgotten_at.0 == 0
    }
}

impl SurroundingsLayout {
    /// That of one field of the state: `SurroundingsLayout::of(|state: &State| &state.world)`.
    #[inline(always)]
    pub fn of<S: Pod, F: Pod + DeserializeOwned, const N: usize>(
        field: impl FnOnce(&S) -> &Surroundings<F, N>,
    ) -> SurroundingsLayout {
        const { assert!(size_of::<F>() <= MAX_FACT_BYTES && N <= MAX_FACT_SLOTS) };
        SurroundingsLayout {
            offset: offset_of_field(field),
            slots: N,
            fact_bytes: size_of::<F>(),
            parse_fact: |json| match serde_json::from_str::<F>(json) {
                Ok(fact) => Ok(bytes_of(&fact).into()),
                Err(error) => Err(error.to_string()),
            },
        }
    }

    /// The part of a state that they take.
    #[inline]
    pub fn bytes(&self) -> Range<usize> {
        self.offset..self.slot_offset(self.slots)
    }

    /// The part of a state that the slots take.
    pub fn slot_bytes(&self) -> Range<usize> {
        self.slot_offset(0)..self.slot_offset(self.slots)
    }

    /// The world's time in a state.
    #[inline]
    pub fn time(&self, state: &[u8]) -> WorldTime {
        self.clock(state).now
    }

    /// The last step before which a leader set the time.
    pub fn time_set_at(&self, state: &[u8]) -> Stamp {
        self.clock(state).set_at
    }

    /// How many updates a state has had. The count wraps.
    #[inline]
    pub fn updates(&self, state: &[u8]) -> u32 {
        self.clock(state).updates
    }

    /// The head and the bytes of one slot, whether or not it has a fact now.
    #[inline]
    pub fn slot<'a>(&self, state: &'a [u8], slot: usize) -> (SlotHead, &'a [u8]) {
        let (head, fact) = state[self.slot_offset(slot)..].split_at(size_of::<SlotHead>());
        (pod_read_unaligned(head), &fact[..self.fact_bytes])
    }

    /// Makes an update, ahead of the step for `tick`.
    pub fn apply(&self, state: &mut [u8], tick: Tick, update: &WorldUpdate) {
        let (mut clock, stamp) = (self.clock(state), Stamp::of(tick));
        match *update {
            WorldUpdate::SetTime(now) => (clock.now, clock.set_at) = (now, stamp),
            WorldUpdate::Learn { slot, revision, ref bytes } => {
                self.learn(state, slot, (revision, stamp), bytes);
            }
            WorldUpdate::Forget { slot } => {
                let head = SlotHead { forgotten_at: stamp, ..self.slot(state, slot).0 };
                put(state, self.slot_offset(slot), bytes_of(&head));
            }
        }
        clock.updates = clock.updates.wrapping_add(1);
        put(state, self.offset, bytes_of(&clock));
    }

    /// The revision and the bytes of each fact that a state knows, one after another.
    pub fn known_facts(&self, state: &[u8]) -> Vec<u8> {
        let known = (0..self.slots).map(|it| self.slot(state, it)).filter(|it| it.0.is_known());
        known.flat_map(|(head, bytes)| [&head.revision.to_le_bytes(), bytes].concat()).collect()
    }

    /// Has a state know just those [`known_facts`](Self::known_facts), to try what a step would do.
    pub fn assume_facts(&self, state: &mut [u8], tick: Tick, facts: &[u8]) {
        state[self.slot_bytes()].fill(0);
        let each = facts.chunks_exact(size_of::<u64>() + self.fact_bytes);
        let each = each.filter_map(|it| it.split_first_chunk());
        for (slot, (revision, bytes)) in (0..self.slots).zip(each) {
            self.learn(state, slot, (u64::from_le_bytes(*revision), Stamp::of(tick)), bytes);
        }
    }

    fn learn(
        &self,
        state: &mut [u8],
        slot: usize,
        (revision, learned_at): (u64, Stamp),
        bytes: &[u8],
    ) {
        let head = SlotHead { revision, learned_at, forgotten_at: Stamp(0) };
        put(state, self.slot_offset(slot), bytes_of(&head));
        put(state, self.slot_offset(slot) + size_of_val(&head), &bytes[..self.fact_bytes]);
    }

    /// Whether the game's code, in so many `steps` and any commands, has only advanced the time.
    pub fn is_only_advanced(&self, before: &[u8], after: &[u8], steps: u64) -> bool {
        let rest = self.offset + size_of::<WorldTime>()..self.bytes().end;
        self.time(before) + steps == self.time(after) && before[rest.clone()] == after[rest]
    }

    /// Whether two states differ in more than their surroundings.
    pub fn differ_elsewhere(&self, one: &[u8], other: &[u8]) -> bool {
        let Range { start, end } = self.bytes();
        one[..start] != other[..start] || one[end..] != other[end..]
    }

    #[inline]
    fn clock(&self, state: &[u8]) -> Clock {
        pod_read_unaligned(&state[self.offset..][..size_of::<Clock>()])
    }

    #[inline]
    fn slot_offset(&self, slot: usize) -> usize {
        self.offset + size_of::<Clock>() + slot * (size_of::<SlotHead>() + self.fact_bytes)
    }
}

fn put(state: &mut [u8], offset: usize, bytes: &[u8]) {
    state[offset..][..bytes.len()].copy_from_slice(bytes);
}

/// A new player for a run of steps with no cluster. It has a likely time, and if its ID is odd, facts of
/// random bytes. The identity of every game with surroundings depends on this.
pub(crate) fn spawn_in_made_up_world<G: Game>(game: &G, session: SessionId) -> G::State {
    let mut state = game.spawn(session);
    if let Some(layout) = game.surroundings() {
        let mut rng = Rng::new(session.0);
        let now = WorldTime::from_unix_ms(1_800_000_000_000) + u64::from(rng.any::<u32>());
        let slots = (0..layout.slots).filter(|_| session.0 % 2 == 1);
        let facts = slots.map(|slot| WorldUpdate::Learn { slot, revision: 1, bytes: rng.any() });
        for update in facts.chain([WorldUpdate::SetTime(now)]) {
            layout.apply(bytes_of_mut(&mut state), Tick(0), &update);
        }
    }
    state
}
