//! Stepping aside when this worker is alive but too slow for its players, and the others are not.
//!
//! Its heartbeats go on, so nobody else would ever depose it.

use std::collections::BTreeSet;
use std::time::Duration;

use surefoot_game::{Game, Time};

use crate::context::Context;
use crate::map::ServerId;
use crate::pressure::{Gait, PRESSED_PERCENT};
use crate::status::{Condition, Load};

/// Only players can show whether it is quick enough for them, so each rest is twice as long as
/// the one before.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(80);
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// One worker in this many may rest, beside those of one server.
const RESTING_ONE_IN: usize = 10;

#[derive(Default)]
pub(crate) struct Limp {
    rest: Duration,
    resting_until: Time,
}

impl Limp {
    /// Begins, prolongs or ends a rest.
    pub fn review<G: Game>(&mut self, cx: &Context<G>) {
        let gait = cx.pressure.gait;
        if !self.is_resting(cx.now) {
            if gait == Gait::Limping && may_rest(cx, |_| true) && others_have_time(cx) {
                let is_relapse = cx.now - self.resting_until < FORGIVEN_AFTER;
                let rest = if is_relapse { self.rest * 2 } else { Duration::ZERO };
                self.rest = rest.clamp(FIRST_REST, LONGEST_REST);
                self.resting_until = cx.now + self.rest;
            }
            return;
        }
        // Several may have begun at once. Those with the highest IDs give way.
        let has_right_of_way = |server| server < cx.me.worker.server;
        if !may_rest(cx, has_right_of_way) || gait == Gait::Steady && is_missed(cx) {
            (self.resting_until, self.rest) = (cx.now, self.rest / 2);
        } else if gait > Gait::Steady {
            self.resting_until = cx.now + self.rest;
        }
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.resting_until
    }
}

/// Whether few others rest, and two servers are left: one to own its shards, and one to follow.
/// `stays` says which of those that rest will go on resting.
fn may_rest<G: Game>(cx: &Context<G>, stays: impl Fn(ServerId) -> bool) -> bool {
    let (resting, mut serving): (Vec<_>, Vec<_>) =
        cx.elsewhere(Condition::Limping).partition(|server| stays(*server));
    serving.extend(cx.elsewhere(Condition::Fit));
    RESTING_ONE_IN * resting.len() <= serving.len() && BTreeSet::from_iter(serving).len() >= 2
}

/// Whether they could share the work of this whole server, and stay within all their time.
fn others_have_time<G: Game>(cx: &Context<G>) -> bool {
    let others = cx.fit_elsewhere().count();
    let leaving = cx.fleet.fit().len().saturating_sub(others).max(1);
    cx.busy_percent_elsewhere() * (others + leaving) <= 100 * others
}

/// Whether half of the others are out of time, or of seats.
fn is_missed<G: Game>(cx: &Context<G>) -> bool {
    let is_full = |load: &Load| load.busy_percent == PRESSED_PERCENT || !cx.has_free_seats(load);
    2 * cx.fit_elsewhere().filter(|(_, load)| is_full(load)).count() >= cx.fit_elsewhere().count()
}
