//! Keeps a mount in view whenever its rider is, since a client draws the rider on it.

use std::cmp::Reverse;

use surefoot_game::{LEASH_MM, MAX_MOUNTS, Presence};

use crate::choice::Sight;
use crate::snapshot::Found;

/// Ranks each mount just before the first of its riders, and the viewer's own first of all. One that is
/// hidden or out of range stays out.
pub(crate) fn add_mounts(sight: &Sight<impl Fn(&Presence) -> Option<u8>>, found: &mut Vec<Found>) {
    let Some(riding) = sight.riding else { return };
    let mount_of = |rider: &Presence| {
        let place = sight.world.place_of(riding.seat(&rider.outfit)?.mount)?;
        let (mount, rider) = (sight.world.presence_at(place).position_mm, rider.position_mm);
        let is_leashed = (0..3).all(|axis| mount[axis].abs_diff(rider[axis]) <= LEASH_MM.into());
        sight.of(place).filter(|_| is_leashed)
    };
    let carry = |found: &mut Vec<Found>, mut rider, priority: u8, mut distance: u64| {
        for _ in 0..MAX_MOUNTS {
            let Some(mount) = mount_of(rider) else { break };
            let at = found.iter().position(|it| it.member == mount.member).unwrap_or_else(|| {
                found.push(mount);
                found.len() - 1
            });
            distance = distance.saturating_sub(1);
            if (Reverse(priority), distance) < (Reverse(found[at].priority), found[at].distance) {
                found[at] = Found { distance, priority, ..mount };
            }
            rider = sight.world.presence_at(mount.member);
        }
    };
    for at in 0..found.len() {
        let Found { distance, member, priority } = found[at];
        carry(found, sight.world.presence_at(member), priority, distance);
    }
    let highest = found.iter().map(|it| it.priority).max().unwrap_or(0);
    carry(found, sight.viewer, highest, 0);
}
