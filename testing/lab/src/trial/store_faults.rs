//! Faults whose target is `store`: each hits one of the store's machines.

use anyhow::{Context, Result};
use rand::Rng;
use rustix::process::Signal;
use surefoot_load::scenario::{Action, Fault};

use crate::rig::{Cause, Rig};

/// Carries out the scenario's fault number `index`. `same` is the machine that it must hit, if an
/// earlier fault has chosen one. Gives the machine that it has hit.
pub fn strike(
    index: usize,
    fault: &Fault,
    same: Option<usize>,
    rig: &mut Rig,
    can_filter: bool,
) -> Result<usize> {
    let store = rig.store.as_mut().context("there is no store")?;
    let number = same.map_or_else(|| store.aim(), Ok)?;
    let machine = &mut store.machines[number];
    (machine.faults, machine.was_hit) = (machine.faults + 1, true);
    if fault.action != Action::Partition {
        machine.signal(Signal::STOP);
    }
    match fault.action {
        Action::Pause => {}
        Action::Partition => rig.filter.cut([(Cause::Partition(index), machine.cuts.clone())])?,
        // As with a server, a dead process's kernel must not answer for it.
        _ if can_filter => {
            rig.filter.cut([(Cause::DeadStore(number), machine.cuts.clone())])?;
            machine.signal(Signal::KILL);
        }
        _ => {}
    }
    store.expect_return();
    Ok(number)
}

/// Ends the fault. Gives `false` if it must be called again, because a process has yet to die.
pub fn undo(
    index: usize,
    fault: &Fault,
    number: usize,
    rig: &mut Rig,
    random: &mut impl Rng,
) -> Result<bool> {
    let store = rig.store.as_mut().context("there is no store")?;
    let is_in_zone = store.machine_beside(number as u8 + 1).is_some();
    let machine = &mut store.machines[number];
    match fault.action {
        Action::Pause => machine.signal(Signal::CONT),
        Action::Partition => rig.filter.heal(Cause::Partition(index))?,
        _ if machine.bury() => {
            machine.disk.prepare(fault.disk, random)?;
            rig.filter.heal(Cause::DeadStore(number))?;
            machine.faults = 0;
            match is_in_zone {
                true => rig.sandbox.in_zone_of(number as u8 + 1, || machine.start())?,
                false => machine.start()?,
            }
        }
        _ => return Ok(false),
    }
    machine.faults = machine.faults.saturating_sub(1);
    Ok(true)
}
