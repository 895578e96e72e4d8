//! The `throttle` fault: measures what servers use of a resource, then allows them a share of that.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use surefoot_load::Scenario;
use surefoot_load::scenario::{Resource, Throttle};
use surefoot_node::map::ServerId;

use crate::rig::{Direction, Rig, Server};

/// A server's need is what it used in this time before the fault.
pub const MEASURED_FOR: Duration = Duration::from_secs(5);
/// The pace of a loaded worker and of a loaded relay.
pub const NAP_US: u32 = 500;
pub const BUNDLE_WAIT_US: u16 = 1_000;

/// Gives a `setting` that is 0 its `loaded` value, if the scenario has a throttle. What an idle server
/// spends on latency would otherwise be measured as its need, and the throttle would take only that.
pub fn fix_pace<T: Default + PartialEq>(scenario: &Scenario, setting: &mut T, loaded: T) {
    if *setting == T::default() && scenario.faults.iter().any(|it| it.throttle().is_some()) {
        *setting = loaded;
    }
}

/// Every server's running total of one resource, at one moment.
pub struct Reading(BTreeMap<ServerId, (Instant, f64)>);

/// The direction of the link that a resource is, unless it is the CPU.
pub fn direction(resource: Resource) -> Option<Direction> {
    match resource {
        Resource::NetworkOut => Some(Direction::Out),
        Resource::NetworkIn => Some(Direction::In),
        Resource::Cpu => None,
    }
}

impl Reading {
    /// Reads every server, since a fault's target is chosen only when it strikes.
    pub fn take(resource: Resource, rig: &Rig) -> Result<Reading> {
        let read = |it: &Server| Ok((it.config.id, (Instant::now(), used(resource, it)?)));
        rig.servers.iter().map(read).collect::<Result<_>>().map(Reading)
    }

    /// Limits each server to a share of what it has used since. One that was not there is spared.
    pub fn impose(&self, throttle: Throttle, ids: &[ServerId], rig: &mut Rig) -> Result<()> {
        // A limit on one server changes what the others use, so all are measured first.
        let now = Reading::take(throttle.resource, rig)?;
        for id in ids {
            let Some(((from, before), (to, after))) = self.0.get(id).zip(now.0.get(id)) else {
                continue;
            };
            limit(throttle, (after - before) / (*to - *from).as_secs_f64(), rig.server(*id))?;
        }
        Ok(())
    }
}

/// Limits a server to the throttle's share of what it needs in a second.
pub fn limit(throttle: Throttle, need_per_s: f64, server: &mut Server) -> Result<()> {
    let allowed = throttle.share * need_per_s;
    match direction(throttle.resource) {
        Some(way) => server.shaper(way)?.limit(allowed, throttle.queue),
        None => server.limit_cpu(allowed),
    }
}

/// Ends a server's limit.
pub fn lift(resource: Resource, server: &mut Server) -> Result<()> {
    match direction(resource) {
        Some(way) => server.shaper(way)?.lift()?,
        None => server.lift_cpu_limit(),
    }
    Ok(())
}

/// In bytes, or in CPU seconds.
pub fn used(resource: Resource, server: &Server) -> Result<f64> {
    direction(resource).map_or(Ok(server.cpu_s()), |way| server.shaper(way)?.bytes())
}
