//! How much of a worker's time its sessions take, and how much goes on its passes however many they are.
//!
//! Each pass costs a waking and a datagram for each peer and relay. A fuller worker makes fewer passes, so
//! that part does not stand in the way of more players. It shows as the worker fills: twice the
//! sessions then take far less than twice the time. See journal/decisions/the-reserve.md.

use std::time::Duration;

use crate::tuning::{CAPACITY_MEMORY, INTERVAL};

/// A share of time that keeps a quotient finite.
pub(super) const LEAST_SHARE: f64 = 1e-4;
/// Admission's percentages were fitted on machines whose passes take about this share, and so allow for it.
const USUAL_FIXED_SHARE: f64 = 0.15;
/// While sessions grow by more than this share a second, their logins would pass for a fixed cost.
const FASTEST_GROWTH: f64 = 0.2;
/// Usage is remembered for so many sizes in each doubling of the sessions, if it had them for so many intervals.
const SIZES_IN_DOUBLING: usize = 2;
const LEAST_INTERVALS: f64 = 10.0;

/// So many sessions, and the shares of a worker's time that they take.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub sessions: f64,
    /// It has work, whether or not it has a core.
    pub busy: f64,
    pub running: f64,
    /// It has work, and no core.
    pub hindered: f64,
}

/// A weighted sum that fades.
#[derive(Clone, Default)]
pub(super) struct Average {
    weight: f64,
    sum: Usage,
}

/// What a worker has used at each size.
#[derive(Default)]
pub(super) struct UsageBySize {
    sizes: Vec<Average>,
    last_second: Average,
}

/// A share of time, in two parts.
#[derive(Clone, Copy)]
pub(super) struct Shares {
    pub fixed: f64,
    pub of_sessions: f64,
}

impl Average {
    pub fn add(&mut self, memory: Duration, weight: f64, usage: Usage) {
        let kept = 1.0 - INTERVAL.div_duration_f64(memory);
        self.weight = kept * self.weight + weight;
        self.sum.sessions = kept * self.sum.sessions + weight * usage.sessions;
        self.sum.busy = kept * self.sum.busy + weight * usage.busy;
        self.sum.running = kept * self.sum.running + weight * usage.running;
        self.sum.hindered = kept * self.sum.hindered + weight * usage.hindered;
    }

    pub fn mean(&self) -> Usage {
        let Usage { sessions, busy, running, hindered } = self.sum;
        let [sessions, busy, running, hindered] =
            [sessions, busy, running, hindered].map(|it| it / self.weight.max(1.0));
        Usage { sessions, busy, running, hindered }
    }
}

impl Usage {
    /// How full its core is to it. A rival that keeps it waiting for a part of its busy time takes as
    /// much of the time that it sleeps. But however that rival grows, the scheduler leaves it half.
    pub fn core_share(self) -> f64 {
        let granted = (self.running + LEAST_SHARE) / (self.busy + LEAST_SHARE);
        let with_rival = 1.0 - (1.0 - self.busy) * granted;
        with_rival.min(self.busy.max(2.0 * self.running))
    }

    /// How much it uses of the time in which it could run. A host that stops it takes as much
    /// however few its sessions are, so to refuse one would win none of that back.
    pub fn own_share(self) -> f64 {
        self.running / (1.0 - self.hindered).max(self.running).max(LEAST_SHARE)
    }
}

impl UsageBySize {
    /// Takes in an interval. Only one in which the worker `is_calm` shows what that size needs.
    pub fn add(&mut self, usage: Usage, is_calm: bool) {
        self.last_second.add(Duration::from_secs(1), 1.0, usage);
        let before = self.last_second.mean().sessions;
        if is_calm && (usage.sessions - before).abs() <= FASTEST_GROWTH * before {
            let size = size_of(usage.sessions);
            self.sizes.resize(self.sizes.len().max(size + 1), Average::default());
            self.sizes[size].add(CAPACITY_MEMORY, 1.0, usage);
        }
    }

    /// Divides a `share` of `usage`, as a machine with the usual passes would have it. With nothing to
    /// compare with, it all counts as the sessions'.
    pub fn split(&self, usage: Usage, share: fn(Usage) -> f64) -> Shares {
        let half = size_of(usage.sessions).checked_sub(SIZES_IN_DOUBLING);
        let light = half.and_then(|it| self.sizes.get(it)).filter(|it| it.weight > LEAST_INTERVALS);
        let intercept = |light: Usage| {
            let slope = (share(usage) - share(light)) / (usage.sessions - light.sessions);
            share(light) - slope * light.sessions
        };
        // The machine may just have been slower then.
        let passes = light.map_or(0.0, |it| intercept(it.mean())).clamp(0.0, share(usage) / 2.0);
        let fixed = passes.min(USUAL_FIXED_SHARE);
        Shares { fixed, of_sessions: (1.0 - fixed) * (share(usage) - passes) / (1.0 - passes) }
    }
}

fn size_of(sessions: f64) -> usize {
    (SIZES_IN_DOUBLING as f64 * sessions.max(1.0).log2()) as usize
}
