//! The faults `stalls`, `slow` and `jitter`, which make a machine bad but leave it working.

use anyhow::Result;
use surefoot_game::fixed::mix;
use surefoot_load::scenario::{Action, Fault};

use super::throttle;
use crate::rig::{Direction, Server};

/// Begins or ends `fault` at one of its targets, if it is one of those. `seed` is the scenario's.
pub fn set(on: bool, fault: &Fault, seed: u64, server: &mut Server) -> Result<()> {
    // No two machines are bad in step, nor one machine twice in the same way.
    let seed = mix(seed) ^ mix(fault.at().as_micros() as u64) ^ u64::from(server.config.id.0);
    match (fault.hiccups(seed), fault.action, on) {
        (None, ..) => {}
        (Some(hiccups), Action::Jitter, true) => server.begin_jitter(hiccups)?,
        (Some(_), Action::Jitter, false) => server.end_jitter()?,
        (Some(hiccups), _, true) => server.stall(hiccups)?,
        (Some(_), _, false) => server.lift_cpu_limit(),
    }
    Ok(())
}

/// Whether a fault needs a queue in that direction of its targets' links.
pub fn shapes(fault: &Fault, way: Direction) -> bool {
    fault.action == Action::Jitter || fault.resource.and_then(throttle::direction) == Some(way)
}
