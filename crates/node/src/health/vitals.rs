//! What a worker knows of its own state, and the rest of what its health is judged by.

use std::time::Duration;

use surefoot_game::Time;

use super::pressure::{Pressure, Queue};
use crate::disk_queue::DiskQueue;
use crate::gossip::ClusterView;
use crate::link::links::Links;
use crate::settings::Settings;
use crate::status::Load;

/// After an outage of the cluster's own, players get this long to resend before fillers resume.
pub(crate) const FILLER_HOLD: Duration = Duration::from_secs(1);

pub(crate) struct Vitals {
    /// Recounted at each round of timers, and raised in between by each login.
    pub load: Load,
    /// The weight of the shards that this worker leads or is about to.
    pub weight: u32,
    pub pressure: Pressure,
    /// Since when it has had no time for more players.
    pub crowded_since: Option<Time>,
    /// What [`Links::are_slow`] said at the last round of timers.
    pub has_slow_links: bool,
    pub fillers_held_until: Time,
}

/// All that a verdict on this worker's health may look at.
pub(crate) struct Observations<'a> {
    pub now: Time,
    pub settings: &'a Settings,
    pub view: &'a ClusterView,
    pub links: &'a Links,
    pub disk: &'a DiskQueue,
    pub vitals: &'a Vitals,
}

/// How a leader's players were at its last sweep.
#[derive(Clone, Copy, Default)]
pub(crate) struct Census {
    pub playing: u32,
    /// Those who have just told a follower that they cannot hear us.
    pub complaining: u32,
    /// Those who have just been heard, and have not. The silent count for neither side.
    pub content: u32,
}

impl Vitals {
    pub fn new(now: Time, settings: &Settings) -> Vitals {
        Vitals {
            load: Load { session_limit: settings.max_sessions_per_worker, ..Load::default() },
            weight: 0,
            pressure: Pressure::default(),
            crowded_since: None,
            has_slow_links: false,
            fillers_held_until: now,
        }
    }

    pub fn set_pressure(&mut self, now: Time, pressure: Pressure) {
        self.pressure = pressure;
        self.crowded_since = pressure.crowded.then(|| self.crowded_since.unwrap_or(now));
        if pressure.queue == Queue::Strained {
            self.hold_fillers(now);
        }
    }

    /// The players' silence is this worker's fault, so none of them gets a filler for a while.
    pub fn hold_fillers(&mut self, now: Time) {
        self.fillers_held_until = now + FILLER_HOLD;
    }
}
