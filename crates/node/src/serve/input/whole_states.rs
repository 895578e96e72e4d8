//! Sending a whole state once, and again only if it was lost.
//!
//! A client confirms a state only after a round trip, and on a full link that takes long. A whole state in
//! answer to each packet meanwhile would fill the link further.

use std::time::Duration;

use surefoot_game::{Tick, Time};

/// The first repeat waits this long. The wait doubles with each repeat, so many times.
const PATIENCE: Duration = Duration::from_millis(100);
const MOST_DOUBLINGS: u8 = 2;

/// What to do about a reply that would have to be whole.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Telling {
    InFull,
    /// It has a digest, and builds on the whole state that is on its way, or on the client's prediction.
    AfterWhole,
    Withheld,
}

/// What is known of the client that such a reply is for.
pub(super) struct Recipient {
    pub confirmed: Option<Tick>,
    /// Whether it could make the state by itself, if the whole one were lost.
    pub can_replay: bool,
    /// Whether it has said that it could not.
    pub wants_state: bool,
    /// Whether it has been asked to send less, because the worker is overloaded.
    pub is_slowed: bool,
}

/// The whole states that one connection has been sent.
#[derive(Default)]
pub(in crate::serve) struct WholeStates {
    /// Whether this leader made the connection, so that its client may have missed others' inputs.
    pub follows_login: bool,
    repeats: u8,
    /// Of the oldest that is not confirmed.
    tick: Option<Tick>,
    sent_at: Time,
}

impl WholeStates {
    pub fn after_login() -> WholeStates {
        WholeStates { follows_login: true, ..WholeStates::default() }
    }

    /// Decides on a reply for `tick`. One that is to be sent in full then counts as sent.
    pub(super) fn judge(&mut self, now: Time, tick: Tick, to: Recipient) -> Telling {
        if self.tick.is_none() || to.confirmed >= self.tick {
            (self.tick, self.sent_at, self.repeats) = (Some(tick), now, 0);
            return Telling::InFull;
        }
        let is_overdue = now - self.sent_at >= PATIENCE * (1 << self.repeats);
        if to.can_replay && !(to.wants_state && is_overdue) {
            return Telling::AfterWhole;
        } else if to.is_slowed && !is_overdue {
            return Telling::Withheld;
        }
        (self.sent_at, self.repeats) = (now, MOST_DOUBLINGS.min(self.repeats + 1));
        Telling::InFull
    }
}
