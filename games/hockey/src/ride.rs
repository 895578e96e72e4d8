//! Riding. The engine draws a rider on its seat. These rules decide who rides, and where it lands.

use surefoot::{Contact, Near, OfferedBody};

use crate::contact::Stance;
use crate::{Input, State, rink};

/// On the mount's shoulders, and a little behind.
pub const SEAT_MM: [i16; 3] = [-200, 900, 0];
/// From middle to middle.
const CLIMBS_WITHIN: u64 = 1_000;
/// A rider falls off a mount that is suddenly further off than this along an axis, as after a face-off.
pub(crate) const FALLS_OFF_BEYOND: u64 = 25_000;

/// Returns whether the skater rides during this step.
///
/// A rider goes only to positions that its mount has saved. A guess of where the mount is now could lie
/// beyond a wall of players that has stopped it, and the rider could get off there.
pub(crate) fn step(state: &mut State, near: &Near) -> bool {
    let from = state.position_mm();
    let may_ride = |it: &&OfferedBody| {
        let (theirs, at) = (Stance::read(it), it.position_mm);
        let apart = [0, 2].map(|axis| at[axis].abs_diff(from[axis]).min(FALLS_OFF_BEYOND + 1));
        let is_in_reach = match state.is_riding {
            // Two who are pressed into a gap from either side can reach each other, over the guards.
            0 => {
                apart[0].pow(2) + apart[1].pow(2) <= CLIMBS_WITHIN.pow(2)
                    && near.is_clear(from, at)
                    && !is_inside_another(it, near)
            }
            _ => it.session.0 == state.mount,
        };
        let is_near = apart.iter().all(|it| *it <= FALLS_OFF_BEYOND);
        is_in_reach && is_near && theirs.buttons & Input::CARRY != 0
    };
    // Nobody carries and rides at once, so there are no chains and no rings.
    let wants_to = state.buttons & (Input::RIDE | Input::CARRY) == Input::RIDE;
    let mount = near.saved().iter().filter(|_| wants_to).find(may_ride);
    (state.is_riding, state.mount) = mount.map_or((0, 0), |it| (1, it.session.0));
    if let Some(mount) = mount {
        let [x, _, z] =
            mount.position_mm.map(|it| it.clamp(i32::MIN.into(), i32::MAX.into()) as i32);
        (state.position, state.rode_at) = (rink::nearest_ice([x, z]), state.world.now());
        state.velocity = [0, 2].map(|axis| mount.body.velocity_mm[axis].into());
    }
    mount.is_some()
}

/// A player who has logged in inside a wall of guards would otherwise be a stepping stone for everybody else.
/// If those guards have no slots, it is outside the fence.
fn is_inside_another(mount: &OfferedBody, near: &Near) -> bool {
    let core = u64::from(Contact::at(0, 0).core_mm);
    near.saved().iter().filter(|it| it.session != mount.session).any(|it| {
        let apart = [0, 2].map(|axis| it.position_mm[axis].abs_diff(mount.position_mm[axis]));
        apart.iter().map(|it| it.min(&core).pow(2)).sum::<u64>() < core.pow(2)
    })
}
