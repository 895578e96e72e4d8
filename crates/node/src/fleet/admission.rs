//! Whether there is room for one more player.

use std::time::Duration;

use surefoot_game::{Game, Time};

use crate::context::Context;
use crate::pressure::{Gait, PRESSED_PERCENT};

/// The fleet counts as full at this share of its room, because shards never divide evenly.
const FULL_PERCENT: u64 = 90;
/// A machine that stood still is crowded until it has caught up. That turns nobody away.
const HICCUP: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Open,
    /// This worker is full but others are not. Shards are on their way to them, so the client's
    /// next try will succeed.
    Soon,
    Full,
}

impl<G: Game> Context<G> {
    /// Each worker keeps back its part of the seats that the loss of one server would need.
    pub fn admission(&self) -> Admission {
        let servers = self.fleet.fit_servers().max(2) as u64;
        let room = |seats: u32| u64::from(seats) * (servers - 1) / servers;
        if u64::from(self.load.sessions) < room(self.load.seats).max(1) {
            return self.crowded_since.map_or(Admission::Open, |it| self.admission_if_crowded(it));
        }
        let fit = self.fleet.fit().iter().map(|(_, load)| load);
        let (sessions, seats) = fit.fold((0, 0), |(sessions, seats), load| {
            (sessions + u64::from(load.sessions), seats + room(load.seats))
        });
        if sessions * 100 >= seats * FULL_PERCENT { Admission::Full } else { Admission::Soon }
    }

    /// One crowded worker may only be on a slow core. It is the others that tell a full fleet.
    fn admission_if_crowded(&self, since: Time) -> Admission {
        let others = self.fit_elsewhere().count();
        let pressed =
            self.fit_elsewhere().filter(|(_, load)| load.busy_percent == PRESSED_PERCENT).count();
        if self.now - since <= HICCUP {
            Admission::Soon
        } else if 2 * pressed >= others {
            Admission::Full
        } else if self.pressure.gait > Gait::Steady {
            Admission::Soon
        } else {
            Admission::Open
        }
    }
}
