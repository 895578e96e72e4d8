//! Learning how many sessions this worker can carry, and deciding whether one more may join.
//!
//! Capacity is the sessions that it has, divided by the share of its time that they take. With few
//! sessions the fixed costs make that too low, so the estimate grows as players join, in the way of
//! TCP's slow start, and is most exact when it matters.

use std::time::Duration;

use surefoot_game::Time;

use super::controller::{Controller, Sample};
use crate::counters::Refused;
use crate::gossip::ClusterView;
use crate::settings::{Admit, Settings};
use crate::status::Load;
use crate::tuning::*;

/// The limit of a worker that admits everyone. Sums over a fleet must still fit 32 bits.
const NO_LIMIT: u32 = 1_000_000;

#[derive(Default)]
pub(crate) struct Admission {
    /// Admission must keep up with a storm of logins. Balance must not chase every hiccup.
    quick: Average,
    steady: Average,
    /// Since when there has been no room.
    full_since: Option<Time>,
}

/// Sessions and the time that they take, over the same stretch.
#[derive(Default)]
struct Average {
    sessions: f32,
    busy_share: f32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Admit,
    /// Say nothing, and the client asks again: the lack of room may be a passing one.
    Defer,
    Refuse(Refused),
}

impl Average {
    fn add(&mut self, memory: Duration, sessions: u32, busy_share: f32) {
        let weight = INTERVAL.div_duration_f32(memory);
        self.busy_share += weight * (busy_share - self.busy_share);
        self.sessions += weight * (sessions as f32 - self.sessions);
    }

    /// How many sessions would take all of the worker's time.
    fn capacity(&self) -> u32 {
        let untried = INITIAL_CAPACITY as f32 * (1.0 - self.busy_share).max(0.0).powi(2);
        ((self.sessions / self.busy_share.max(1e-4) + untried) as u32).clamp(1, NO_LIMIT)
    }
}

impl Admission {
    /// Takes in an interval.
    pub fn measure(&mut self, sample: &Sample, sessions: u32, controller: &Controller) {
        // A worker that slows its sessions down has time left only because it does so.
        let busy_share = match controller.slowdown() {
            0 => sample.busy.div_duration_f32(sample.span.max(INTERVAL)),
            levels => 1.0 + f32::from(levels) / f32::from(4 * LEVELS_PER_TICK),
        };
        self.quick.add(LOAD_MEMORY, sessions, busy_share);
        self.steady.add(SPEED_MEMORY, sessions, busy_share);
    }

    pub fn capacity(&self) -> u32 {
        self.steady.capacity()
    }

    /// The sessions of a moment ago, which is how old the others' gossip is.
    pub fn recent_sessions(&self) -> u32 {
        self.quick.sessions.ceil() as u32
    }

    pub fn mean_sessions(&self) -> u32 {
        self.steady.sessions as u32
    }

    pub fn busy_percent(&self) -> u8 {
        (100.0 * self.quick.busy_share.min(1.0)) as u8
    }

    /// How many sessions it admits. It keeps back its part of what one server's loss would need.
    pub fn session_limit(&self, view: &ClusterView, settings: &Settings) -> u32 {
        let servers = (view.fit_servers() as u32).clamp(2, u32::from(settings.neighbours) + 1);
        let measured = match settings.admit {
            Admit::Measured => self.quick.capacity() * FULL_PERCENT / 100 * (servers - 1) / servers,
            Admit::Everyone => NO_LIMIT,
        };
        measured.clamp(1, settings.max_sessions_per_worker.unwrap_or(NO_LIMIT))
    }

    /// Notes whether a worker with this load is full.
    pub fn review(&mut self, now: Time, load: &Load, settings: &Settings) {
        let is_full = lack_of_room(load, settings).is_some();
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
    }

    pub fn judge(
        &self,
        now: Time,
        load: &Load,
        view: &ClusterView,
        settings: &Settings,
    ) -> Verdict {
        let Some(why) = lack_of_room(load, settings) else { return Verdict::Admit };
        let is_lasting = self.full_since.is_some_and(|since| now - since > REFUSE_AFTER);
        match why {
            _ if !is_lasting => Verdict::Defer,
            // The reserve for a crash is the whole fleet's, and balance will even it out.
            Refused::AtCapacity if others_have_room(view) => Verdict::Admit,
            Refused::SessionLimit if others_have_room(view) => Verdict::Defer,
            _ => Verdict::Refuse(why),
        }
    }
}

fn lack_of_room(load: &Load, settings: &Settings) -> Option<Refused> {
    if load.level >= REFUSING_LEVEL && settings.admit == Admit::Measured {
        Some(Refused::Overloaded)
    } else if load.sessions < load.session_limit {
        None
    } else if settings.max_sessions_per_worker == Some(load.session_limit) {
        Some(Refused::SessionLimit)
    } else {
        Some(Refused::AtCapacity)
    }
}

/// Whether the rest of the fleet has so much more room that shards are on their way there.
fn others_have_room(view: &ClusterView) -> bool {
    let sum = |of: fn(&Load) -> u32| -> u64 {
        view.fit_elsewhere().map(|(_, load)| u64::from(of(load))).sum()
    };
    let (sessions, limit) = (sum(|load| load.sessions), sum(|load| load.session_limit));
    view.is_calm() && 100 * sessions < u64::from(100 - NOISE_PERCENT) * limit
}
