//! How much of its players' time a worker can afford, once slowing them down is not enough.

use std::time::Duration;

use crate::tuning::{INTERVAL, LEAST_PLAYING_PERCENT, TOP_LEVEL};

/// A shortage that slowing down absorbs leaves the mean player less far behind than so many seconds.
const BEHIND_S: f32 = 1.0;
/// A cut takes so many intervals to reach the clients and to show in the queues.
const CUT_SHOWS_AFTER: u32 = 4;

#[derive(Default)]
pub(super) struct Shedding {
    /// The share of its players' time that it does not serve.
    pub excess: f32,
    /// For how many seconds of play the mean player's inputs have gone unapplied in this overload.
    behind_s: f32,
    /// The share of its players' time that it has lately served.
    served: f32,
    /// The intervals since the last cut, and those since the last congestion.
    since_cut: u32,
    clear_for: u32,
    queue: Duration,
}

/// What an interval showed.
#[derive(Clone, Copy)]
pub(super) struct Evidence {
    pub span: Duration,
    pub level: u8,
    pub is_congested: bool,
    pub queue: Duration,
    /// The share of its players' time for which inputs were applied.
    pub served: f32,
}

impl Shedding {
    pub fn is_on(&self) -> bool {
        self.excess > 0.0
    }

    pub fn end_interval(
        &mut self,
        Evidence { span, level, is_congested, queue, served }: Evidence,
    ) {
        let mut share = 1.0 - self.excess;
        self.served += (served - self.served) / 3.0;
        let is_draining = queue < std::mem::replace(&mut self.queue, queue).mul_f32(0.9);
        self.since_cut += 1;
        self.clear_for = if is_congested { 0 } else { self.clear_for + 1 };
        if !self.is_on() {
            let missed = (1.0 - served) * span.min(3 * INTERVAL).as_secs_f32();
            self.behind_s = if level == 0 { 0.0 } else { (self.behind_s + missed).max(0.0) };
            if level == TOP_LEVEL && is_congested && self.behind_s > BEHIND_S {
                (share, self.since_cut, self.behind_s) = (self.served.clamp(0.4, 0.7), 0, 0.0);
            }
        } else if !is_congested {
            share *= 1.005 + 0.0006 * (self.clear_for as f32).powi(2);
        } else if self.since_cut >= CUT_SHOWS_AFTER && !is_draining {
            share = (self.served * 0.9).clamp(share * 0.5, share * 0.85);
            self.since_cut = 0;
        }
        self.excess = 1.0 - share.clamp(f32::from(LEAST_PLAYING_PERCENT) / 100.0, 1.0);
    }
}
