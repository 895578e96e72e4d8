//! Giving up leadership when this worker is alive but too slow for its players. Its heartbeats go
//! on, so nobody else would ever depose it.
//!
//! Only an outlier does so. If many servers are slow, the cause is the load or the network, and a
//! move would only add to it. An ejected worker stays a follower, so nothing is copied.

use std::collections::BTreeSet;
use std::time::Duration;

use surefoot_game::Time;

use super::controller::Controller;
use crate::gossip::ClusterView;
use crate::map::ServerId;
use crate::status::{Condition, Load};
use crate::tuning::{EJECTED_ONE_IN, FIRST_EJECTION, REFUSING_LEVEL};

/// Only players can show whether a worker is well again, and trying may cost them a pause. So each
/// wait is twice as long as the one before, up to about an hour.
#[derive(Default)]
pub(crate) struct Backoff {
    lasts: Duration,
    until: Time,
}

#[derive(Default)]
pub(crate) struct Ejection(Backoff);

impl Backoff {
    const LONGEST: Duration = FIRST_EJECTION.saturating_mul(128);

    pub fn begin(&mut self, now: Time) {
        let is_relapse = now - self.until < 16 * self.lasts;
        let doubled = if is_relapse { 2 * self.lasts } else { Duration::ZERO };
        self.lasts = doubled.clamp(FIRST_EJECTION, Backoff::LONGEST);
        self.until = now + self.lasts;
    }

    pub fn end(&mut self, now: Time) {
        self.until = self.until.min(now);
    }

    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }
}

impl Ejection {
    /// Begins, prolongs or ends an ejection, and returns whether there is one.
    pub fn review(&mut self, now: Time, controller: &Controller, view: &ClusterView) -> bool {
        let (backoff, me) = (&mut self.0, view.me().worker.server);
        if !backoff.is_on(now) {
            if controller.is_slow()
                && has_permit(me, view, |_| true)
                && is_outlier(controller, view)
            {
                backoff.begin(now);
            }
        } else if !has_permit(me, view, |other| other < me) {
            // Several began at once. Those with the highest IDs give way, and are not penalised.
            *backoff = Backoff::default();
        } else if !controller.is_calm() {
            backoff.until = backoff.until.max(now + FIRST_EJECTION / 4);
        } else if others(me, view, Condition::Fit).all(|(_, load)| load.level >= REFUSING_LEVEL) {
            backoff.end(now);
        }
        backoff.is_on(now)
    }
}

fn others(
    me: ServerId,
    view: &ClusterView,
    condition: Condition,
) -> impl Iterator<Item = (ServerId, Load)> {
    let all = view.alive().map(|(peer, load)| (peer.worker.server, load));
    all.filter(move |(server, load)| *server != me && load.condition == condition)
}

/// Whether few other servers are ejected, and two are left to lead. `stays` says which of the
/// ejected ones will remain so.
fn has_permit(me: ServerId, view: &ClusterView, stays: impl Fn(ServerId) -> bool) -> bool {
    let servers = |condition| others(me, view, condition).map(|(server, _)| server);
    let (ejected, mut leading): (BTreeSet<_>, BTreeSet<_>) =
        servers(Condition::Ejected).partition(|server| stays(*server));
    leading.extend(servers(Condition::Fit));
    let all = 1 + leading.union(&ejected).count();
    ejected.len() < (all / EJECTED_ONE_IN).max(1) && leading.len() >= 2
}

/// Whether this worker's players would be better off elsewhere, and do the others little harm.
fn is_outlier(controller: &Controller, view: &ClusterView) -> bool {
    let others = || view.fit_elsewhere().map(|(_, load)| load);
    if controller.is_failing() {
        // Its players are about to lose inputs. The others need only be able to slow down further.
        let overloaded = others().filter(|load| load.level > 0).count();
        return 3 * overloaded <= others().count();
    }
    let sessions: u64 = view.alive().map(|(_, load)| u64::from(load.sessions)).sum();
    view.is_calm() && sessions <= others().map(|load| u64::from(load.capacity)).sum()
}
