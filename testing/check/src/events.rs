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
        let all = self.0.get(&session).map_or(&[][..], Vec::as_slice);
        let (given, count) =
            (&all[..all.partition_point(|it| it.tick <= tick)], layout.count(state));
        let last = layout.since(count.saturating_sub(1), state).1.next();
        let wrong = if given.len() as u64 != count {
            format!("its state has had {count} events, and the backend was given {}", given.len())
        } else if given.last().map(|it| &it.bytes[..]) != last {
            "the backend was given another event than its state has".into()
        } else {
            return Ok(());
        };
        Err(violation(session, tick, wrong))
    }
}

fn violation(session: SessionId, tick: Tick, detail: String) -> Violation {
    Violation { promise: Promise::W2, session: Some(session), tick: Some(tick), detail }
}
