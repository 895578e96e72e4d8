//! What `docs/build/contact.md#riding` promises of a view.

use std::collections::BTreeSet;

use surefoot_game::{LEASH_MM, Presence, SessionId};

use super::players::Players;

/// It only ends a ring. No crowd has a chain so long.
const LONGEST_CHAIN: usize = 32;

/// A mount that a settled view should have and lacks. The `visible` are all whom the viewer may see, best first.
pub fn missing_mount(
    players: &Players,
    (viewer, nearest): (&Presence, usize),
    visible: &[SessionId],
    listed: &[SessionId],
) -> Option<SessionId> {
    let riding = players.riding?;
    let mount_of = |rider: &Presence| {
        let seat = riding.seat(&rider.outfit).filter(|it| visible.contains(&it.mount))?;
        let mount = players.beside(viewer, seat.mount);
        let mut both = mount.position_mm.into_iter().zip(rider.position_mm);
        both.all(|(a, b)| a.abs_diff(b) <= LEASH_MM.into()).then_some(mount)
    };
    let first = BTreeSet::from_iter(visible.iter().take(nearest));
    let riders =
        listed.iter().filter(|it| first.contains(it)).map(|it| players.beside(viewer, *it));
    let chain = |rider| std::iter::successors(mount_of(&rider), &mount_of).take(LONGEST_CHAIN);
    let mounts = |riders: Vec<_>| {
        BTreeSet::from_iter(riders.into_iter().flat_map(chain).map(|it| it.session))
    };
    // Those that come on top have only so much room, which goes to the first riders.
    let own = mounts(vec![*viewer]);
    let all = mounts(riders.chain([*viewer]).collect());
    let is_roomy = all.iter().filter(|it| !first.contains(it)).count() <= (nearest + 8) / 3;
    if is_roomy { all } else { own }.into_iter().find(|it| !listed.contains(it))
}
