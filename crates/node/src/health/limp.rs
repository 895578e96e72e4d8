//! Stepping aside when this worker is alive but too slow for its players, and the others are not.
//!
//! Its heartbeats go on, so nobody else would ever depose it.

use std::collections::BTreeSet;
use std::time::Duration;

use surefoot_game::Time;

use super::pressure::{Gait, PRESSED_PERCENT};
use super::vitals::{Observations, Vitals};
use crate::gossip::ClusterView;
use crate::link::links::Links;
use crate::map::ServerId;
use crate::status::{Condition, Load};

/// Only players can show whether it is quick enough for them, so each rest is twice as long as
/// the one before.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(80);
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// One worker in this many may rest, beside those of one server.
const RESTING_ONE_IN: usize = 10;
/// A worker that doubts its network tries its links to this many others.
const SECOND_OPINIONS: usize = 8;

#[derive(Default)]
pub(crate) struct Limp {
    /// It has come back early once, because it was missed. If it relapses, it does not do so again.
    was_recalled: bool,
    rest: Duration,
    resting_until: Time,
}

impl Limp {
    /// Begins, prolongs or ends a rest.
    pub fn review(&mut self, seen: &Observations) {
        let gait = seen.vitals.pressure.gait;
        if !self.is_resting(seen.now) {
            if gait == Gait::Limping && may_rest(seen, |_| true) && others_have_time(seen) {
                let is_relapse = seen.now - self.resting_until < FORGIVEN_AFTER;
                let rest = if is_relapse { self.rest * 2 } else { Duration::ZERO };
                self.rest = rest.clamp(FIRST_REST, LONGEST_REST);
                self.resting_until = seen.now + self.rest;
                self.was_recalled &= is_relapse;
            }
            return;
        }
        // Several may have begun at once. Those with the highest IDs give way.
        if !may_rest(seen, |other| other < seen.view.me().worker.server) {
            (self.resting_until, self.rest) = (seen.now, self.rest / 2);
        } else if gait > Gait::Steady {
            self.resting_until = seen.now + self.rest;
        } else if !self.was_recalled && is_missed(seen) {
            (self.resting_until, self.was_recalled) = (seen.now, true);
        }
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.resting_until
    }
}

/// The few links that its shards use may be slow at their far ends, and a resting worker uses
/// none. So it watches some more before it blames its own network.
pub(crate) fn judge_links(now: Time, view: &ClusterView, links: &mut Links, vitals: &mut Vitals) {
    if vitals.load.condition == Condition::Limping || links.are_slow(now) {
        for (peer, _) in view.fit_elsewhere().take(SECOND_OPINIONS) {
            links.watch(now, *peer);
        }
    }
    vitals.has_slow_links = links.are_slow(now);
}

/// Whether few others rest, and two servers are left: one to own its shards, and one to follow.
/// `stays` says which of those that rest will go on resting.
fn may_rest(seen: &Observations, stays: impl Fn(ServerId) -> bool) -> bool {
    let (resting, mut serving): (Vec<_>, Vec<_>) =
        seen.view.elsewhere(Condition::Limping).partition(|server| stays(*server));
    serving.extend(seen.view.elsewhere(Condition::Fit));
    RESTING_ONE_IN * resting.len() <= serving.len() && BTreeSet::from_iter(serving).len() >= 2
}

/// Whether its neighbours could share the work of this whole server, and stay within all their time.
fn others_have_time(seen: &Observations) -> bool {
    let others = seen.view.fit_elsewhere().count();
    let leaving = seen.view.fit().len().saturating_sub(others).max(1);
    let successors = others.min(leaving * usize::from(seen.settings.neighbours));
    seen.view.busy_percent_elsewhere() * (successors + leaving) <= 100 * successors
}

/// Whether half of the others are out of time, or of room.
fn is_missed(seen: &Observations) -> bool {
    let is_full = |load: &Load| load.busy_percent == PRESSED_PERCENT || !seen.has_room(load);
    2 * seen.view.fit_elsewhere().filter(|(_, load)| is_full(load)).count()
        >= seen.view.fit_elsewhere().count()
}
