//! Stepping aside when this worker is alive but too slow for its players, and the others are not.
//!
//! Its heartbeats go on, so nobody else would ever depose it.

use std::time::Duration;

use surefoot_game::{Game, Time};

use crate::context::Context;
use crate::pressure::Gait;
use crate::status::Condition;

/// Only players can show whether it is quick enough for them, so each rest is twice as long as
/// the one before, up to about five minutes.
const FIRST_REST: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 6;
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// One worker in this many may be resting when another begins to.
const RESTING_ONE_IN: usize = 10;

#[derive(Default)]
pub(crate) struct Limp {
    rest: Duration,
    resting_until: Time,
}

impl Limp {
    /// Whether this worker should own no shard for now.
    pub fn must_rest<G: Game>(&mut self, cx: &Context<G>) -> bool {
        let (is_resting, gait) = (cx.now < self.resting_until, cx.pressure.gait);
        if is_resting && !has_relief(cx) {
            self.resting_until = cx.now;
        } else if is_resting && gait > Gait::Steady {
            self.resting_until = cx.now + self.rest;
        } else if !is_resting && gait == Gait::Limping && has_relief(cx) && is_an_outlier(cx) {
            let is_relapse = cx.now - self.resting_until < FORGIVEN_AFTER;
            let rest = if is_relapse { self.rest * 2 } else { Duration::ZERO };
            self.rest = rest.clamp(FIRST_REST, FIRST_REST * (1 << MAX_DOUBLINGS));
            self.resting_until = cx.now + self.rest;
        }
        cx.now < self.resting_until
    }
}

/// Whether two other servers are fit: one to own its shards, and one to follow.
fn has_relief<G: Game>(cx: &Context<G>) -> bool {
    let mut servers = cx.fit_elsewhere().map(|(peer, _)| peer.worker.server);
    servers.next().is_some_and(|first| servers.any(|other| other != first))
}

/// Stepping aside must not overload the rest. Every worker of this server may be about to.
fn is_an_outlier<G: Game>(cx: &Context<G>) -> bool {
    let fit = cx.fit_elsewhere().count();
    let busy: usize = cx.fit_elsewhere().map(|(_, load)| usize::from(load.busy_percent)).sum();
    let leaving = cx.fleet.fit().len().saturating_sub(fit).max(1);
    busy * (fit + leaving) <= 100 * fit * fit
        && RESTING_ONE_IN * cx.elsewhere(Condition::Limping).count() <= fit
}
