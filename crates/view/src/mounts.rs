//! Keeps a mount in view whenever its rider is, since a client draws the rider on it.

use surefoot_game::{LEASH_MM, Presence};

use crate::choice::{Chosen, Sight};

/// Puts each mount just before the first of its riders, and the viewer's own first of all. One that is hidden or
/// out of range stays out. Up to `room` that were not chosen are added, and they displace nobody.
pub(crate) fn add_mounts(
    sight: &Sight<impl Fn(&Presence) -> Option<u8>>,
    (shown, mut room): (&[Chosen], usize),
    chosen: &mut Vec<Chosen>,
) {
    let Some(riding) = sight.riding else { return };
    let mount_of = |rider: &Presence| {
        let place = sight.world.place_of(riding.seat(&rider.outfit)?.mount)?;
        let (mount, rider) = (sight.world.presence_at(place).position_mm, rider.position_mm);
        let is_leashed = (0..3).all(|axis| mount[axis].abs_diff(rider[axis]) <= LEASH_MM.into());
        sight.of(place).filter(|_| is_leashed)
    };
    // Returns by how many places that has moved the rider, who was at `at`.
    let mut carry = |chosen: &mut Vec<Chosen>, mut rider, at: usize, is_chosen: bool| {
        let mut moved = 0;
        while let Some(found) = mount_of(rider) {
            let is_it = |it: &Chosen| it.member == found.member;
            match chosen.iter().position(is_it) {
                // It has had its turn, or the chain is a ring.
                Some(from) if from < at + moved + usize::from(is_chosen) => break,
                Some(from) => {
                    chosen[at..=from].rotate_right(1);
                    moved += 1;
                }
                None if room == 0 => break,
                None => {
                    let handle = shown.iter().find(|it| is_it(it)).and_then(|it| it.handle);
                    chosen.insert(
                        at,
                        Chosen { member: found.member, is_favoured: found.priority > 0, handle },
                    );
                    (moved, room) = (moved + 1, room - 1);
                }
            }
            rider = sight.world.presence_at(found.member);
        }
        moved
    };
    let mut at = carry(chosen, sight.viewer, 0, false);
    while let Some(rider) = chosen.get(at).map(|it| sight.world.presence_at(it.member)) {
        at += carry(chosen, rider, at, true) + 1;
    }
}
