//! Making the steps that are owed, as far as the pass [allows](crate::io::allowance).
//!
//! An input that a leader holds always takes the place of its tick's filler.

use std::ops::ControlFlow;

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut, pod_read_unaligned};
use surefoot_game::{Game, Tick, Zeroable};
use surefoot_wire::Slot;
use surefoot_wire::input::Inputs;

use super::player::Player;
use crate::counters::{Count, Dropped};
use crate::incident::Incident;
use crate::serve::quarantine;
use crate::serve::serving::Serving;

/// So many of a packet's new inputs are due at once. A client that keeps up and has 13 frames a
/// second sends no more. The clock is read after as many owed steps.
pub(super) const DUE_STEPS: u64 = 8;

/// Takes a packet's inputs that are within the credit and leave no gap, and holds them for their steps.
/// Returns the tick of the newest that is held.
pub(super) fn hold_inputs<G: Game>(
    player: &mut Player<G>,
    mut inputs: Inputs,
) -> (Tick, Result<(), Dropped>) {
    let (tick, mut input) = (player.stepper.session.tick, G::Input::zeroed());
    let held = player.local.debt.as_ref().map_or(tick, |it| it.newest(size_of_val(&input)));
    // A compact Input can be read only from the last step on, and names no extrapolation.
    let may_follow = |base: &Tick| {
        *base <= tick
            || inputs.extrapolation.is_some() && (*base <= held || inputs.report.is_unplayed)
    };
    let Some(base) = inputs.report.base().filter(may_follow) else { return (tick, Ok(())) };
    let count = (tick + player.stepper.credit()).since(base).min(inputs.count.into());
    for nth in 0..count {
        if let Err(why) = inputs.unpack_next(bytes_of_mut(&mut input)) {
            return (base + nth, Err(why.into()));
        }
        if base + nth >= tick {
            player.local.debt.get_or_insert_default().hold(tick, base + nth + 1, bytes_of(&input));
        }
    }
    (base + count, Ok(()))
}

/// Has the session stepped up to `until`, with `due` steps at once and the rest as time allows.
/// One that waits for a turn already makes none now.
pub(super) fn owe<G: Game>(
    player: &mut Player<G>,
    until: Tick,
    due: u64,
) -> Result<(), Box<Incident>> {
    if until <= player.stepper.session.tick && player.local.debt.is_none() {
        return Ok(());
    }
    let debt = player.local.debt.get_or_insert_default();
    debt.until = debt.until.max(until);
    if debt.is_queued { Ok(()) } else { pay(player, due) }
}

/// [`owe`], with no step due. Breaks if the game's code has failed, and the session is now in quarantine.
pub(super) fn owe_steps<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    until: Tick,
) -> ControlFlow<()> {
    let owed = serving.player(slot).map(|mut player| owe(&mut player, until, 0));
    let Some(Err(incident)) = owed else { return ControlFlow::Continue(()) };
    quarantine::quarantine(serving, *incident);
    ControlFlow::Break(())
}

/// The player is borrowed once, so that a run of fillers makes one entry of the log.
fn pay<G: Game>(player: &mut Player<G>, mut due: u64) -> Result<(), Box<Incident>> {
    let Some(debt) = player.local.debt.as_deref() else { return Ok(()) };
    let is_leaver = debt.ends_in_rest || player.stepper.session.connection.is_none();
    let until = debt.until.min(player.stepper.session.tick + player.stepper.credit());
    let group = if player.cx.env.guard.is_timing() { 1 } else { DUE_STEPS };
    let mut has_stepped = true;
    while has_stepped && due > 0 && player.stepper.session.tick < until {
        (has_stepped, due) = (step(player)?, due - 1);
    }
    let mut since = player.cx.budget.owed.read(&player.cx.io.counters);
    while has_stepped && player.stepper.session.tick < until && player.cx.budget.owed.has_time() {
        for _ in 0..until.since(player.stepper.session.tick).min(group) {
            has_stepped = has_stepped && step(player)?;
        }
        player.cx.budget.owed.spend(&mut since, &player.cx.io.counters, is_leaver);
    }
    let (tick, Some(debt)) = (player.stepper.session.tick, &mut player.local.debt) else {
        return Ok(());
    };
    (debt.until, debt.is_queued) = (until, tick < until);
    if debt.is_queued {
        player.cx.budget.owed.enqueue((player.stepper.shard, player.stepper.slot), is_leaver);
    } else if !debt.ends_in_rest && debt.newest(size_of::<G::Input>()) <= tick {
        player.local.debt = None;
    }
    Ok(())
}

fn step<G: Game>(player: &mut Player<G>) -> Result<bool, Box<Incident>> {
    let (session, debt) = (&player.stepper.session, player.local.debt.as_ref());
    let held = debt.and_then(|it| it.input_for(session.tick + 1, size_of::<G::Input>()));
    let input = held.filter(|_| session.can_take_input()).map(pod_read_unaligned);
    let has_stepped = player.step(input.as_ref())?;
    if has_stepped {
        player.cx.io.count(if input.is_some() { Count::Inputs } else { Count::Fillers });
    }
    Ok(has_stepped)
}
