//! What a step tells the studio's backend: a plate was crossed, a shot was fired.

mod finding;
mod listener;

use std::fmt;

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned, try_pod_read_unaligned};
use serde::{Serialize, Serializer};

pub use self::finding::FoundEvents;
pub use self::listener::EventListener;

/// The largest event.
pub const MAX_EVENT_BYTES: usize = 64;

/// Why rules in C are refused whose library exports the hook, and which write events without it.
pub(crate) const UNANNOUNCED: &str = "the rules write events without announcing them. Just before each, \
    and on the same thread, call `if (surefoot_emitting) surefoot_emitting(&state->count, &event, \
    sizeof event);`. See docs/build/world.md";

/// Room for `N` events of the type `E` in each step. Make it a field of the state, and name that in
/// [`Game::events`](crate::Game::events). It begins as zeros.
///
/// The player's server takes the events out after every step, and keeps them until the backend has
/// acknowledged them. Those that a client or a replay emits go nowhere.
///
/// A step or a command may put the field back to zeros, or to a copy that the state holds, as a
/// respawn does. That takes back no event. To try a move, make it on a copy of the state: an event
/// there counts only if the call ends with it in the player's state.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Events<E, const N: usize = 1> {
    count: u64,
    /// The event that `count` others came before is at that count, modulo `N`.
    ring: [E; N],
}

/// Where a state keeps its [`Events`], and what they have room for.
#[derive(Clone, Copy, Debug)]
pub struct EventsLayout {
    /// From the start of the state.
    pub offset: usize,
    /// How many events one step can emit.
    pub slots: usize,
    /// The size of each.
    pub event_bytes: usize,
    /// Whether the rules write the ring themselves, and tell the [`EventListener`] of each event through
    /// a hook. That is so for rules in C that a server has loaded.
    pub is_hooked: bool,
    /// Shows an event to the backend, if the game can.
    pub to_json: fn(&[u8]) -> Option<serde_json::Value>,
}

impl<E: Pod, const N: usize> Events<E, N> {
    /// Tells the backend, once this state is saved. If one step or command emits more than `N`
    /// events, the earliest are dropped, and the backend is told of a gap.
    #[inline]
    pub fn emit(&mut self, event: E) {
        let (field, ring) = (std::ptr::from_ref(self).addr(), &bytes_of(self)[size_of::<u64>()..]);
        EventListener::announce(field, self.count, bytes_of(&event), ring);
        self.ring[(self.count % N as u64) as usize] = event;
        self.count = self.count.wrapping_add(1);
    }

    /// How many have been emitted since the field was zeros.
    pub fn count(&self) -> u64 {
        self.count
    }
}

/// As its count.
impl<E: Pod, const N: usize> Serialize for Events<E, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(self.count)
    }
}

impl<E: Pod, const N: usize> fmt::Debug for Events<E, N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Events").field("count", &self.count()).finish_non_exhaustive()
    }
}

impl EventsLayout {
    /// That of one field of the state: `EventsLayout::of(|state: &State| &state.events)`.
    #[inline(always)]
    pub fn of<S: Pod, E: Pod + Serialize, const N: usize>(
        field: impl FnOnce(&S) -> &Events<E, N>,
    ) -> EventsLayout {
        const { assert!(size_of::<E>() <= MAX_EVENT_BYTES && N > 0) };
        EventsLayout {
            offset: offset_of_field(field),
            slots: N,
            event_bytes: size_of::<E>(),
            is_hooked: false,
            to_json: |bytes| serde_json::to_value(try_pod_read_unaligned::<E>(bytes).ok()?).ok(),
        }
    }

    /// The part of a state that they take.
    pub fn bytes(&self) -> std::ops::Range<usize> {
        self.offset..self.offset + size_of::<u64>() + self.slots * self.event_bytes
    }

    /// A state's [`Events::count`].
    #[inline]
    pub fn count(&self, state: &[u8]) -> u64 {
        pod_read_unaligned(&state[self.offset..][..size_of::<u64>()])
    }

    /// Of the events that a state has emitted since it had `count`: how many have been overwritten, and the others.
    pub fn since(self, count: u64, state: &[u8]) -> (u64, impl Iterator<Item = &[u8]>) {
        let end = self.count(state);
        let first = count.max(end.saturating_sub(self.slots as u64));
        (first - count, (first..end).map(move |nth| &state[self.slot(nth)]))
    }

    /// The slot of the event that `nth` others came before.
    fn slot(self, nth: u64) -> std::ops::Range<usize> {
        let place = (nth % self.slots as u64) as usize * self.event_bytes;
        let start = self.offset + size_of::<u64>() + place;
        start..start + self.event_bytes
    }
}

/// The compiler makes a constant of this.
#[inline(always)]
pub(crate) fn offset_of_field<S: Pod, F: Pod>(field: impl FnOnce(&S) -> &F) -> usize {
    let state = S::zeroed();
    bytes_of(field(&state)).as_ptr().addr().wrapping_sub(bytes_of(&state).as_ptr().addr())
}
