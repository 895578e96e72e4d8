//! Whether a call has reset the field of events.
//!
//! A respawn that emits what the last one did leaves the field as it was, so two states cannot
//! always tell. The call is then repeated on a copy with a mark in its ring, which a reset wipes.
//! Rules in C can read their ring, so [`ResetWatch::mark`] never makes up a value for them.

use std::ops::Range;

use bytemuck::{Pod, bytes_of, bytes_of_mut};

use super::EventsLayout;
use super::listener::{self, EventListener};
use super::marks::{self, Marks};

/// What a game's calls have shown so far.
#[derive(Default)]
pub struct ResetWatch {
    marks: Marks,
    has_seen_reset: bool,
    /// The first two events that differed.
    samples: Vec<Vec<u8>>,
}

/// The two states of one call.
#[derive(Clone, Copy)]
pub(super) struct Call<'a, S> {
    pub layout: EventsLayout,
    pub before: &'a S,
    pub after: &'a S,
}

/// An event to put in a slot that does not hold it.
struct Mark {
    kind: Marks,
    slot: Range<usize>,
    event: Vec<u8>,
}

impl ResetWatch {
    /// One whose trials use only these marks.
    pub fn with(marks: Marks) -> ResetWatch {
        ResetWatch { marks, ..ResetWatch::default() }
    }

    pub(super) fn note_events(&mut self, events: &[Vec<u8>]) {
        for event in events {
            if self.samples.len() < 2 && !self.samples.contains(event) {
                self.samples.push(event.clone());
            }
        }
    }

    /// `None` if it cannot be told. `has_sign` says that the call has emitted on a copy with a lower count.
    pub(super) fn was_reset<S: Pod>(
        &mut self,
        call: Call<S>,
        has_sign: bool,
        repeat: impl FnOnce(&mut S, Marks) -> bool,
    ) -> Option<bool> {
        let verdict = self.judge(call, has_sign, repeat);
        self.has_seen_reset |= verdict == Some(true);
        verdict
    }

    fn judge<S: Pod>(
        &self,
        call: Call<S>,
        has_sign: bool,
        repeat: impl FnOnce(&mut S, Marks) -> bool,
    ) -> Option<bool> {
        let (layout, old, new) = (call.layout, bytes_of(call.before), bytes_of(call.after));
        let (had, has, slots) = (layout.count(old), layout.count(new), layout.slots as u64);
        if has < had || had == 0 {
            return Some(has < had);
        }
        let last = layout.slot(had - 1);
        let is_last_held = has - had < slots;
        // Rules in C may clear their ring and keep its count.
        if !layout.is_announced && (!is_last_held || is_blank(&new[last.clone()])) {
            return Some(false);
        }
        if is_last_held && old[last.clone()] != new[last] {
            return Some(true);
        }
        let is_rewritten = |nth| {
            let slot = layout.slot(nth);
            old[slot.clone()] != new[slot.clone()] && !is_blank(&new[slot])
        };
        let has_sign = has_sign || has <= slots && (0..had).any(is_rewritten);
        let Mark { kind, slot, event } = self.mark(layout, old, has, has_sign)?;
        let mut trial = *call.before;
        bytes_of_mut(&mut trial)[slot.clone()].copy_from_slice(&event);
        let listener = EventListener::of_trial(layout, bytes_of(&trial));
        let has_returned = repeat(&mut trial, kind);
        drop(listener);
        let emits = listener::take().emits;
        let is_wiped = if slot == layout.slot(had - 1) && is_last_held || has < slots {
            bytes_of(&trial)[layout.bytes()] == new[layout.bytes()]
        } else {
            // Later events have overwritten the mark, so look at the ring that the first of them met.
            let first = emits.iter().filter(|it| it.nth == had).max_by_key(|it| it.is_own)?;
            let ring = layout.slot(0).start;
            *first.ring.get(slot.start - ring..slot.end - ring)? != *event
        };
        has_returned.then_some(is_wiped)
    }

    /// The only way in which a trial's state differs from the `old` one.
    fn mark(&self, layout: EventsLayout, old: &[u8], has: u64, has_sign: bool) -> Option<Mark> {
        let (had, slots) = (layout.count(old), layout.slots as u64);
        let last = layout.slot(had - 1);
        if layout.is_opaque {
            return self.marks.has(Marks::IN_LAST_SLOT).then(|| Mark {
                kind: Marks::IN_LAST_SLOT,
                event: old[last.clone()].iter().map(|it| !it).collect(),
                slot: last,
            });
        }
        // Only what the rules have emitted, and by choice for this player.
        let mark = |kind, slot: Range<usize>| {
            let held = layout.since(0, old).1;
            let mut events = held.chain(self.samples.iter().map(Vec::as_slice));
            let event = events.find(|it| self.marks.has(kind) && **it != old[slot.clone()])?;
            Some(Mark { kind, event: event.into(), slot })
        };
        // Rules that never reset the field are never shown a changed event.
        let may_change = self.has_seen_reset || has_sign;
        let has_spare_slot = has < slots || layout.is_announced && had < slots;
        let in_last = may_change.then(|| mark(Marks::IN_LAST_SLOT, last)).flatten();
        in_last.or_else(|| {
            has_spare_slot.then(|| mark(Marks::IN_SPARE_SLOT, layout.slot(slots - 1)))?
        })
    }

    /// Whether a call by rules that announce nothing looks like a respawn, in which no trial could
    /// have found a reset. A mark in a spare slot outlasts a reset of the count alone, and rules
    /// that have only one event never give themselves away by another.
    pub(super) fn may_have_missed<S: Pod>(
        &self,
        call: Call<S>,
        verdict: Option<bool>,
        repeat: impl FnOnce(&mut S, Marks) -> bool,
    ) -> bool {
        let (layout, old, new) = (call.layout, bytes_of(call.before), bytes_of(call.after));
        let (had, has) = (layout.count(old), layout.count(new));
        (verdict.is_none() || self.samples.len() < 2)
            && had == has
            && (1..=layout.slots as u64).contains(&has)
            && is_mostly_zeroed(layout.bytes(), old, new)
            && !(self.marks.has(Marks::ONE_MORE_EVENT) && keeps_a_higher_count(call, repeat))
    }
}

/// Such a call has not set the count, as a respawn would. The opposite proves nothing, since rules may
/// respawn at that count.
fn keeps_a_higher_count<S: Pod>(call: Call<S>, repeat: impl FnOnce(&mut S, Marks) -> bool) -> bool {
    let (layout, old, mut trial) = (call.layout, bytes_of(call.before), *call.before);
    let had = layout.count(old);
    marks::append(layout, bytes_of_mut(&mut trial), &old[layout.slot(had - 1)]);
    repeat(&mut trial, Marks::ONE_MORE_EVENT) && layout.count(bytes_of(&trial)) == had + 1
}

pub(super) fn is_mostly_zeroed(field: Range<usize>, old: &[u8], new: &[u8]) -> bool {
    let (mut set, mut zeroed) = (0, 0);
    for part in [0..field.start, field.end..old.len()] {
        let words = old[part.clone()].chunks(4).zip(new[part].chunks(4));
        for (_, word) in words.filter(|it| !is_blank(it.0)) {
            set += 1;
            zeroed += usize::from(is_blank(word));
        }
    }
    2 * zeroed > set
}

pub(super) fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|it| *it == 0)
}
