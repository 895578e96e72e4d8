//! W2: whether a backend is given every saved event, in order, and no other.
//!
//! A state counts the events that led to it. So each saved state is held against the events that the
//! backend was given for the ticks up to its own.

use std::collections::BTreeMap;

use surefoot_game::{EventsLayout, SessionId, Tick};
use surefoot_node::events::Event;

use crate::{Promise, Violation};

/// The events that a backend has been given, without the repeats.
#[derive(Default)]
pub struct EventLedger(BTreeMap<SessionId, Vec<Event>>);

impl EventLedger {
    /// Takes the next event. Returns whether it is new.
    pub fn receive(&mut self, event: Event) -> Result<bool, Violation> {
        let (earlier, place) =
            (self.0.entry(event.session).or_default(), (event.tick, event.index));
        let wrong = match earlier.binary_search_by_key(&place, |it| (it.tick, it.index)) {
            Ok(at) if earlier[at] == event => return Ok(false),
            Ok(_) => "an event was given twice, and had changed",
            Err(at) if at < earlier.len() => "an event was first given after a later one",
            Err(_) => {
                earlier.push(event);
                return Ok(true);
            }
        };
        Err(violation(event.session, event.tick, wrong.into()))
    }

    /// Judges a saved state of a player who began with no events. The backend must since have read
    /// all that there were, and have been told of no gap.
    pub fn check_saved(
        &self,
        layout: EventsLayout,
        (session, tick): (SessionId, Tick),
        state: &[u8],
    ) -> Result<(), Violation> {
        let (given, count) = (self.given_up_to(session, tick), layout.count(state));
        let last = last_event(layout, state);
        let wrong = if given.len() as u64 != count {
            format!("its state has had {count} events, and the backend was given {}", given.len())
        } else if given.last().map(|it| &it.bytes[..]) != last {
            "the backend was given another event than its state has".into()
        } else {
            return Ok(());
        };
        Err(violation(session, tick, wrong))
    }

    /// What is left of [`EventLedger::check_saved`] if the rules may have reset the state's events.
    pub fn check_last(
        &self,
        layout: EventsLayout,
        (session, tick): (SessionId, Tick),
        state: &[u8],
    ) -> Result<(), Violation> {
        let given = self.given_up_to(session, tick);
        match last_event(layout, state).is_none_or(|last| given.iter().any(|it| *it.bytes == *last))
        {
            true => Ok(()),
            false => Err(violation(session, tick, "its last event was never given".into())),
        }
    }

    /// Judges an event that a shard has confirmed taking from a backup. The backend must since have read all.
    pub fn check_given(&self, event: &Event) -> Result<(), Violation> {
        match self.given_up_to(event.session, event.tick).contains(event) {
            true => Ok(()),
            false => {
                Err(violation(event.session, event.tick, "a restored event was never given".into()))
            }
        }
    }

    fn given_up_to(&self, session: SessionId, tick: Tick) -> &[Event] {
        let all = self.0.get(&session).map_or(&[][..], Vec::as_slice);
        &all[..all.partition_point(|it| it.tick <= tick)]
    }
}

fn last_event(layout: EventsLayout, state: &[u8]) -> Option<&[u8]> {
    layout.since(layout.count(state).saturating_sub(1), state).1.next()
}

fn violation(session: SessionId, tick: Tick, detail: String) -> Violation {
    Violation { promise: Promise::W2, session: Some(session), tick: Some(tick), detail }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_fails_until_its_last_event_is_given_even_if_the_rules_reset_events() {
        let layout = EventsLayout {
            offset: 0,
            slots: 1,
            event_bytes: 1,
            is_hooked: false,
            to_json: |_| None,
        };
        let (session, state) = (SessionId(1), [1, 0, 0, 0, 0, 0, 0, 0, 7]);
        let mut ledger = EventLedger::default();
        let passes = [6, 7].map(|byte: u8| {
            let (tick, bytes, world_time) =
                (Tick(byte.into()), [byte][..].into(), Default::default());
            let event = Event { session, tick, index: 0, world_time, game_version: 1, bytes };
            assert!(ledger.receive(event).is_ok());
            ledger.check_last(layout, (session, Tick(9)), &state).is_ok()
        });
        assert_eq!(passes, [false, true]);
    }
}
