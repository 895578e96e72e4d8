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
    pub fn review<G: Game>(&mut self, cx: &Context<G>) {
        let gait = cx.pressure.gait;
        if !self.is_resting(cx.now) {
            if gait == Gait::Limping && may_rest(cx, |_| true) && others_have_time(cx) {
                let is_relapse = cx.now - self.resting_until < FORGIVEN_AFTER;
                let rest = if is_relapse { self.rest * 2 } else { Duration::ZERO };
                self.rest = rest.clamp(FIRST_REST, LONGEST_REST);
                self.resting_until = cx.now + self.rest;
                self.was_recalled &= is_relapse;
            }
            return;
        }
        // Several may have begun at once. Those with the highest IDs give way.
        if !may_rest(cx, |other| other < cx.me.worker.server) {
            (self.resting_until, self.rest) = (cx.now, self.rest / 2);
        } else if gait > Gait::Steady {
            self.resting_until = cx.now + self.rest;
        } else if !self.was_recalled && is_missed(cx) {
            (self.resting_until, self.was_recalled) = (cx.now, true);
        }
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.resting_until
    }
}

impl<G: Game> Context<G> {
    /// The few links that its shards use may be slow at their far ends, and a resting worker uses
    /// none. So it watches some more before it blames its own network.
    pub fn judge_links(&mut self) {
        if self.load.condition == Condition::Limping || self.links.are_slow(self.now) {
            let others: Vec<_> =
                self.fit_elsewhere().take(SECOND_OPINIONS).map(|it| it.0).collect();
            others.into_iter().for_each(|peer| _ = self.is_down(peer));
        }
        self.has_slow_links = self.links.are_slow(self.now);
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

/// Whether its neighbours could share the work of this whole server, and stay within all their time.
fn others_have_time<G: Game>(cx: &Context<G>) -> bool {
    let others = cx.fit_elsewhere().count();
    let leaving = cx.fleet.fit().len().saturating_sub(others).max(1);
    let successors = others.min(leaving * usize::from(cx.settings.neighbours));
    cx.busy_percent_elsewhere() * (successors + leaving) <= 100 * successors
}

/// Whether half of the others are out of time, or of room.
fn is_missed<G: Game>(cx: &Context<G>) -> bool {
    let is_full = |load: &Load| load.busy_percent == PRESSED_PERCENT || !cx.has_room(load);
    2 * cx.fit_elsewhere().filter(|(_, load)| is_full(load)).count() >= cx.fit_elsewhere().count()
}
