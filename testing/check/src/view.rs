//! What each client of a session has adopted and predicted: S9, and the client's half of S3.

use surefoot_game::{Era, Tick, Time};

use crate::violation::{Verdict, broken};
use crate::{ClientId, Promise};

/// Clients this far back have long been replaced.
const EARLIER_CLIENTS_KEPT: usize = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct View {
    client: ClientId,
    /// What was saved before this client existed, so that no reply to it can be older.
    pub floor: Tick,
    /// When it was made, until a state has answered its login.
    pub started_at: Option<Time>,
    pub adopted: Option<Tick>,
    predicted: Tick,
    /// The tick of its newest input when it last adopted a state with a mark of contact.
    pub wary_until: Tick,
    /// The newest era that the client has announced to its game.
    pub told_of: Era,
}

#[derive(Default)]
pub(crate) struct Views {
    latest: View,
    earlier: Vec<View>,
}

impl Views {
    #[inline]
    pub fn of(&mut self, client: ClientId) -> &mut View {
        if self.latest.client != client {
            let known = self.earlier.iter().position(|view| view.client == client);
            let view =
                known.map_or(View { client, ..View::default() }, |at| self.earlier.remove(at));
            self.earlier.insert(0, std::mem::replace(&mut self.latest, view));
            self.earlier.truncate(EARLIER_CLIENTS_KEPT);
        }
        &mut self.latest
    }

    pub fn has_any_told_of(&self, era: Era) -> bool {
        self.earlier.iter().chain([&self.latest]).any(|view| view.told_of >= era)
    }

    pub fn start(&mut self, now: Time, client: ClientId, floor: Tick) {
        *self.of(client) = View { client, floor, started_at: Some(now), ..View::default() };
    }
}

impl View {
    /// `last_break` is the newest era that did not continue the one before it.
    #[inline]
    pub fn adopt(&mut self, tick: Tick, last_break: Era) -> Verdict {
        match self.adopted.replace(tick) {
            Some(before) if tick < before => {
                broken(Promise::S3, format!("the client went back from tick {before}"))
            }
            Some(before)
                if before.era() < last_break
                    && (self.told_of < last_break && last_break <= tick.era()) =>
            {
                broken(Promise::S1, "the client crossed a loss without telling its game")
            }
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn predict(&mut self, tick: Tick) -> Verdict {
        match std::mem::replace(&mut self.predicted, tick) {
            before if tick < before => {
                broken(Promise::S9, format!("the prediction fell from tick {before}"))
            }
            _ => Ok(()),
        }
    }
}
