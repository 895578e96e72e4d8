//! Learning how many sessions a worker's network carries.
//!
//! A link gives no sign of its size until it is full. So the worker remembers the load at which the
//! link last filled, but only if more players filled it. A link that fills under a steady load has
//! a fault, which says nothing of the room that there will be once it is over. A fault can
//! also begin while players join, so a limit is forgotten as soon as the link has been clear for a while.
//!
//! By then some players too many are in, and nobody is sent out again. A level that fell whenever the
//! queue was empty would make them all late by turns, so it is held where inputs are still on time.

use std::time::Duration;

use surefoot_game::Time;

use crate::gossip::ClusterView;
use crate::time::interval::Interval;
use crate::tuning::{REFUSING_LEVEL, TARGET_DELAY, TIMELY_LEVEL, TOP_LEVEL};

/// The players count as having grown if they are this many times as many as one or two of these periods ago.
const GROWTH: f64 = 1.02;
const GROWTH_PERIOD: Duration = Duration::from_millis(500);
/// Slower growth shows against the last time that the link filled, if that was within this.
const REFILLS_WITHIN: Duration = Duration::from_secs(10);
/// A link that is too narrow is full again within this. One that only held packets up for a moment is not.
const RELAPSES_WITHIN: Duration = Duration::from_secs(3);
/// A limit is dropped when the link has been clear for this long.
const DOUBTED_AFTER: Duration = Duration::from_secs(2);
/// A policer's burst hides its limit until far too many are in. So that limit first grows, by so much in each interval.
const POLICER_DOUBTED_AFTER: Duration = Duration::from_secs(10);
const POLICER_GROWTH: f32 = 1.009;
/// A clear link counts as such after this, though the other workers are not calm.
const OTHERS_AWAITED_FOR: Duration = Duration::from_secs(8);
/// A try ends as soon as it makes this much of a queue, before any input is late.
const FILLING_DELAY: Duration = Duration::from_millis(2);
/// These count intervals. A new level takes so many to reach the clients and to empty the queue.
const SETTLES_WITHIN: u32 = 6;
/// The level is held for this long before the link is tried again, and for the longer time once a try has failed.
const FIRST_HOLD: u32 = 30;
const LATER_HOLD: u32 = 70;
/// Each try makes some inputs late, and after so many failures the cause is no passing fault.
const QUICK_TRIES: u32 = 6;
const LAST_HOLD: u32 = 300;
/// A hold ends at once if no more than this share of the players is left.
const THINNED: f64 = 0.9;
/// A try lowers the level by one in so many, so that it overruns the link only a little.
const TRY_STEP: u32 = 5;

/// How many play in the fleet. Shards come and go, so a worker's own sessions would be a poor measure.
#[derive(Clone, Copy, Default)]
pub(crate) struct FleetLoad {
    /// A failover leaves this as it was.
    per_shard: f64,
    per_worker: u32,
    is_calm: bool,
}

#[derive(Default)]
pub(super) struct LinkLimit {
    /// The sessions of the mean worker when the link last filled.
    known: Option<f32>,
    /// Whether a policer set that.
    is_policed: bool,
    /// Until when it must fill again, for more players to be taken as the cause.
    suspected_until: Time,
    /// When it last was anything but clear, and the same whatever the other workers were.
    unclear_at: Time,
    own_unclear_at: Time,
    /// The players of the mean shard at the starts of this period and the last, and when the link last filled.
    earlier: [f64; 2],
    period: Interval,
    filled: Option<(f64, Time)>,
    /// The intervals since the link filled, and since it was last full, and for how many the level is held.
    filled_for: u32,
    clear_for: u32,
    hold: u32,
    failed_tries: u32,
}

impl FleetLoad {
    pub fn of(view: &ClusterView) -> FleetLoad {
        let loads = || view.fit().iter().map(|(_, load)| load);
        let sessions: f64 = loads().map(|it| f64::from(it.sessions)).sum();
        let shards: f64 = loads().map(|it| f64::from(it.shards)).sum();
        FleetLoad {
            per_shard: sessions / shards.max(1.0),
            per_worker: view.mean_sessions(),
            is_calm: view.is_calm(),
        }
    }
}

impl LinkLimit {
    pub fn sessions(&self) -> Option<u32> {
        self.known.map(|it| it as u32)
    }

    /// The level that follows `level`, after an interval in which datagrams queued for `delay`, or a policer
    /// was overrun. `None` leaves that to the controller's usual rule.
    pub fn level(
        &mut self,
        (now, load): (Time, FleetLoad),
        level: u8,
        (delay, is_overrun): (Duration, bool),
    ) -> Option<u8> {
        let is_full = delay > TARGET_DELAY || is_overrun;
        let is_try = self.known.is_some() && self.hold > 0 && self.clear_for >= self.hold;
        let has_filled = (is_full || is_try && delay > FILLING_DELAY) && level < TIMELY_LEVEL;
        if has_filled {
            self.note_filled(now, load, is_overrun);
        }
        self.filled_for = if has_filled { 0 } else { self.filled_for.saturating_add(1) };
        self.clear_for = if is_full || has_filled { 0 } else { self.clear_for.saturating_add(1) };
        // If the top level is needed, nobody is on time anyway, and the cause may well be a passing fault.
        if self.known.is_none() || level == TOP_LEVEL {
            (self.hold, self.failed_tries) = (0, 0);
            return None;
        }
        if has_filled {
            self.hold = match self.failed_tries {
                0 => FIRST_HOLD,
                1..=QUICK_TRIES if !is_overrun => LATER_HOLD,
                _ => LAST_HOLD,
            };
            self.failed_tries += 1;
        } else if self.filled.is_some_and(|(then, _)| load.per_shard < THINNED * then) {
            self.hold = self.hold.min(SETTLES_WITHIN);
        }
        let is_tried = self.clear_for >= self.hold && self.clear_for.is_multiple_of(TRY_STEP);
        match level {
            _ if self.filled_for < SETTLES_WITHIN => Some(level.max(TIMELY_LEVEL)),
            _ if is_full || level <= REFUSING_LEVEL || level > TIMELY_LEVEL => None,
            _ => Some(level - u8::from(is_tried)),
        }
    }

    fn note_filled(&mut self, now: Time, load: FleetLoad, is_overrun: bool) {
        let last = self.filled.replace((load.per_shard, now));
        let last = last.filter(|(_, at)| now - *at < REFILLS_WITHIN).map_or(f64::MAX, |it| it.0);
        let has_grown = load.per_shard > GROWTH * self.earlier[1].min(last);
        let is_relapse = self.clear_for > 0 && now < self.suspected_until;
        if self.known.is_some() || is_relapse || has_grown && is_overrun {
            self.is_policed = is_overrun;
            self.known = Some(self.known.unwrap_or(f32::MAX).min(load.per_worker as f32));
        } else if has_grown {
            self.suspected_until = now + RELAPSES_WITHIN;
        }
    }

    /// `is_clear` says that the link has carried this load for a while, with nobody slowed down. That proves
    /// little while other workers send less than they would. But they may never be calm, so they only delay it.
    pub fn end_interval(&mut self, now: Time, load: FleetLoad, is_clear: bool) {
        if self.period.fire(now, GROWTH_PERIOD) {
            self.earlier = [load.per_shard, self.earlier[0]];
        }
        self.own_unclear_at = if is_clear { self.own_unclear_at } else { now };
        let is_clear = is_clear && (load.is_calm || now - self.own_unclear_at > OTHERS_AWAITED_FOR);
        self.unclear_at = if is_clear { self.unclear_at } else { now };
        let kept_for = if self.is_policed { POLICER_DOUBTED_AFTER } else { DOUBTED_AFTER };
        let growth = if is_clear && self.is_policed { POLICER_GROWTH } else { 1.0 };
        self.known = self.known.filter(|_| now - self.unclear_at <= kept_for).map(|it| growth * it);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_that_is_never_calm_only_delays_the_end_of_a_limit() {
        let ends_at_s = |is_calm| {
            let mut limit = LinkLimit { known: Some(19.0), ..LinkLimit::default() };
            (1..60).find(|s| {
                let load = FleetLoad { is_calm, ..FleetLoad::default() };
                limit.end_interval(Duration::from_secs(*s).into(), load, true);
                limit.sessions().is_none()
            })
        };
        assert_eq!([true, false].map(ends_at_s), [Some(3), Some(11)]);
    }
}
