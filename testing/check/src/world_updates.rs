//! Reading from two states what a leader wrote into their surroundings on the way, and when.
//!
//! No reply lists these updates. Each leaves its step's stamp in the state, and adds one to a count
//! there, which shows whether a later update has covered an earlier one's stamp.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Game, SlotHead, Stamp, Tick, WorldTime, WorldUpdate};

use crate::Undecided;
use crate::violation::Objection;

/// An update, and the tick whose step it came just before.
pub(crate) type Placed = (Tick, WorldUpdate);

/// Every update between two states. If no leader can have made the one from the other, a replay with
/// these will fail.
pub(crate) fn between<G: Game>(
    game: &G,
    from: (Tick, &G::State),
    to: (Tick, &G::State),
) -> Result<Vec<Placed>, Objection> {
    match stamped(game, from, to) {
        (updates, count) if count <= updates.len() as i32 => Ok(updates),
        _ => Err(Objection::Undecided(Undecided::WorldUntold)),
    }
}

/// The updates whose stamps are left, and how many there were in all. If the states are of two eras,
/// a stamp that fits both is taken for the later one's.
pub(crate) fn stamped<G: Game>(
    game: &G,
    (start, from): (Tick, &G::State),
    (end, to): (Tick, &G::State),
) -> (Vec<Placed>, i32) {
    let Some(layout) = game.surroundings() else { return (Vec::new(), 0) };
    let (from, to, mut updates) = (bytes_of(from), bytes_of(to), Vec::new());
    let last_steps = end.since(start.max(end.era().first_tick()));
    let place = |stamp: Stamp| match stamp.age(end)? {
        age if age < last_steps => Some(Tick(end.0 - age)),
        _ if start.era() == end.era() => None,
        _ => {
            let beyond = start + (1 << 30);
            Some(Tick(beyond.0.checked_sub(stamp.age(beyond)?)?)).filter(|it| *it > start)
        }
    };
    for slot in 0..layout.slots {
        let ((old, old_fact), (new, fact)) = (layout.slot(from, slot), layout.slot(to, slot));
        let is_kept = old == new
            || old.is_known() && old == SlotHead { forgotten_at: old.forgotten_at, ..new };
        if !is_kept || old_fact != fact {
            let bytes = std::array::from_fn(|at| fact.get(at).copied().unwrap_or(0));
            let update = WorldUpdate::Learn { slot, revision: new.revision, bytes };
            updates.extend(place(new.learned_at).map(|at| (at, update)));
        }
        if old != new {
            updates.extend(place(new.forgotten_at).map(|at| (at, WorldUpdate::Forget { slot })));
        }
    }
    let count = layout.updates(to).wrapping_sub(layout.updates(from)).cast_signed();
    let set_at = place(layout.time_set_at(to)).filter(|at| at.era() == end.era());
    if let Some(at) = set_at.filter(|_| count > updates.len() as i32) {
        let time = WorldTime(layout.time(to).0.wrapping_sub(end.since(at) + 1));
        updates.push((at, WorldUpdate::SetTime(time)));
    }
    (updates, count)
}

/// Those of one step.
pub(crate) fn at(updates: &[Placed], tick: Tick) -> impl Iterator<Item = &Placed> {
    updates.iter().filter(move |(at, _)| *at == tick)
}

pub(crate) fn apply<'a, G: Game>(
    game: &G,
    state: &mut G::State,
    updates: impl IntoIterator<Item = &'a Placed>,
) {
    if let Some(layout) = game.surroundings() {
        updates.into_iter().for_each(|(tick, it)| layout.apply(bytes_of_mut(state), *tick, it));
    }
}
