//! Where a table puts the clock, the facts and the events in its state.

use surefoot_game::{EventsLayout, Layout, SurroundingsLayout};

use super::SurefootRules;

/// The time that all players share, as a field of a state. It begins as zeros, and the servers set it.
#[repr(C)]
pub struct SurefootClock {
    /// Unix time, in ticks of 10 ms. Each step must add 1, and change nothing else here or in the facts.
    pub now: u64,
    /// The engine's.
    pub set_at: u32,
    /// The engine's.
    pub updates: u32,
}

/// Comes before each fact in a state. The player knows that fact while `learned_at && !forgotten_at`.
#[repr(C)]
pub struct SurefootFactHead {
    /// As the API gives it.
    pub revision: u64,
    /// 0 if the slot has never had a fact.
    pub learned_at: u32,
    /// 0 unless the fact is gone, or far away.
    pub forgotten_at: u32,
}

impl SurefootRules {
    pub(super) fn layout(&self) -> Layout {
        Layout {
            state: self.state_bytes as u16,
            input: self.input_bytes as u16,
            command: self.command_bytes as u16,
        }
    }

    #[inline]
    pub(super) fn surroundings(&self) -> Option<SurroundingsLayout> {
        self.has_clock.then_some(SurroundingsLayout {
            offset: self.clock_offset as usize,
            slots: self.fact_slots as usize,
            fact_bytes: self.fact_bytes as usize,
            parse_fact: |_| Err("rules in C take a fact as `hex`".into()),
        })
    }

    #[inline]
    pub(super) fn events(&self) -> Option<EventsLayout> {
        (self.event_slots > 0).then_some(EventsLayout {
            offset: self.events_offset as usize,
            slots: self.event_slots as usize,
            event_bytes: self.event_bytes as usize,
            is_hooked: false,
            to_json: |_| None,
        })
    }

    /// Whether the clock, the facts and the events have places of their own in the state.
    pub(super) fn check_places(&self) -> Result<(), &'static str> {
        let world = self.surroundings().map_or(0..0, |it| it.bytes());
        let events = self.events().map_or(0..0, |it| it.bytes());
        if self.fact_slots > 0 && !self.has_clock {
            Err("facts need `has_clock`")
        } else if !self.fact_bytes.is_multiple_of(8) {
            Err("`fact_bytes` must be a multiple of 8, or the slots would have padding")
        } else if world.end.max(events.end) > self.state_bytes as usize {
            Err("the clock, the facts or the events end beyond `state_bytes`")
        } else if world.start < events.end && events.start < world.end {
            Err("the events overlap the clock or the facts")
        } else {
            Ok(())
        }
    }
}
