//! Whether there is room for one more player.

use std::time::Duration;

use surefoot_game::Time;

use super::pressure::{Gait, Queue};
use super::vitals::Observations;
use crate::status::Load;

/// The fleet counts as full at this share of its room, because shards never divide evenly.
const FULL_PERCENT: u64 = 90;
/// Or, for a crowded worker, when the others are this busy.
const FULL_BUSY_PERCENT: usize = 85;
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

impl Observations<'_> {
    /// Each worker keeps back its part of the room that the loss of one server would need.
    fn room(&self, load: &Load) -> u64 {
        let servers =
            (self.view.fit_servers() as u64).clamp(2, u64::from(self.settings.neighbours) + 1);
        u64::from(load.session_limit) * (servers - 1) / servers
    }

    pub fn has_room(&self, load: &Load) -> bool {
        u64::from(load.sessions) < self.room(load).max(1)
    }

    pub fn admission(&self) -> Admission {
        if self.has_room(&self.vitals.load) {
            return self
                .vitals
                .crowded_since
                .map_or(Admission::Open, |it| self.admission_if_crowded(it));
        }
        let fit = self.view.fit().iter().map(|(_, load)| load);
        let (sessions, room) = fit.fold((0, 0), |(sessions, room), load| {
            (sessions + u64::from(load.sessions), room + self.room(load))
        });
        if sessions * 100 >= room * FULL_PERCENT { Admission::Full } else { Admission::Soon }
    }

    /// One crowded worker may only be on a slow core. If it is still on time, it is the others
    /// that tell a full fleet.
    fn admission_if_crowded(&self, since: Time) -> Admission {
        let is_on_time = self.vitals.pressure.gait == Gait::Steady
            && self.vitals.pressure.queue < Queue::Shedding;
        if self.now - since <= HICCUP {
            Admission::Soon
        } else if is_on_time && self.view.busy_percent_elsewhere() < FULL_BUSY_PERCENT {
            Admission::Open
        } else {
            Admission::Full
        }
    }
}
