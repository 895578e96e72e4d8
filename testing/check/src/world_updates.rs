//! Reading from two states what a leader wrote into their surroundings on the way, and when.
//!
//! No reply lists these updates. Each leaves its step's stamp in the state, and adds one to a count
//! there, which shows whether a later update has covered an earlier one's stamp.
//! Covered updates are known only if the harness watches the leaders, as the simulator does.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{Game, SlotHead, Stamp, Tick, WorldTime, WorldUpdate};

use crate::Undecided;
use crate::search::MAX_UNSEEN_STEPS;
use crate::violation::{Objection, Verdict};

/// An update, and the tick whose step it came just before.
pub(crate) type Placed = (Tick, WorldUpdate);

/// The steps with updates that a session's leaders have told of, in the order in which they were made.
/// A deposed leader's are among them.
pub(crate) struct Briefings<G: Game>(Vec<Briefing<G>>);

pub(crate) struct Briefing<G: Game> {
    pub tick: Tick,
    pub before: G::State,
    pub after: G::State,
}

impl<G: Game> Briefing<G> {
    fn start(&self) -> (Tick, &G::State) {
        (Tick(self.tick.0 - 1), &self.before)
    }

    pub fn updates(&self, game: &G) -> Vec<Placed> {
        stamped(game, self.start(), (self.tick, &self.after)).0
    }
}

impl<G: Game> Briefings<G> {
    pub fn new() -> Self {
        Briefings(Vec::new())
    }

    pub fn push(&mut self, briefing: Briefing<G>) {
        self.0.push(briefing);
    }

    /// Updates that account for the surroundings of the later state. One that was covered, and is not
    /// told either, is replaced by a repeat of another, which changes only the count. A replay with these
    /// succeeds only if the state is legal.
    pub fn between(&self, game: &G, from: (Tick, &G::State), to: (Tick, &G::State)) -> Vec<Placed> {
        let (updates, covered) = (stamped(game, from, to).0, covered(game, from, to));
        if covered > 0
            && let Some(told) = self.trace(game, from, to)
        {
            return told;
        }
        let repeats = updates.first().into_iter().flat_map(|it| std::iter::repeat_n(it, covered));
        repeats.chain(&updates).copied().collect()
    }

    /// For a replay with those that has failed: an update that nobody told of may have mattered.
    pub fn check_all_told(
        &self,
        game: &G,
        from: (Tick, &G::State),
        to: (Tick, &G::State),
    ) -> Verdict {
        if covered(game, from, to) > 0 && self.trace(game, from, to).is_none() {
            return Err(Objection::Undecided(Undecided::WorldUntold));
        }
        Ok(())
    }

    /// The updates of a line of told steps from the one state to the other, in which each step found
    /// the surroundings as the last had left them.
    pub fn trace(
        &self,
        game: &G,
        from: (Tick, &G::State),
        to: (Tick, &G::State),
    ) -> Option<Vec<Placed>> {
        if only_time_passes(game, from, to) {
            return Some(Vec::new());
        }
        let within = self.0.iter().rev().filter(|it| from.0 < it.tick && it.tick <= to.0);
        within.filter(|it| only_time_passes(game, (it.tick, &it.after), to)).find_map(|last| {
            Some([self.trace(game, from, last.start())?, last.updates(game)].concat())
        })
    }
}

/// Whether steps with no update lead from the one state's surroundings to the other's.
fn only_time_passes<G: Game>(
    game: &G,
    (start, from): (Tick, &G::State),
    (end, to): (Tick, &G::State),
) -> bool {
    let Some(layout) = game.surroundings() else { return true };
    let (from, to) = (bytes_of(from), bytes_of(to));
    let steps = match start.era() == end.era() {
        true => end.since(start),
        false => layout.time(to).0.wrapping_sub(layout.time(from).0),
    };
    layout.is_only_advanced(from, to, steps)
}

/// How many updates have left no stamp. It is 0 if the count is more than a leader can have made.
fn covered<G: Game>(game: &G, from: (Tick, &G::State), to: (Tick, &G::State)) -> usize {
    let (updates, count) = stamped(game, from, to);
    let steps = to.0.since(from.0).min(MAX_UNSEEN_STEPS) as usize;
    // A step writes to each place once at most, and the last write to a place leaves a stamp.
    let most = steps * (updates.len() + usize::from(from.0.era() != to.0.era()));
    usize::try_from(count)
        .ok()
        .filter(|it| *it <= most)
        .map_or(0, |it| it.saturating_sub(updates.len()))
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
