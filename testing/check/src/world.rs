//! W1: whether what a state knows of the world is true. A replay shows only that it was used rightly.

use std::collections::BTreeMap;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Region, Time, WorldTime, WorldUpdate};
use surefoot_wire::state::Account;

use crate::Promise;
use crate::violation::{Verdict, broken};
use crate::world_updates::Briefing;

/// The bound of S7, in ticks.
const MOST_AHEAD: u64 = 25;
/// How far a player's time may trail, beyond the credit that it has yet to spend.
const MOST_BEHIND: u64 = 25;
/// A bank this full may have overflowed since the last step.
const NEARLY_FULL_CREDIT: u8 = 230;

/// What the harness has told of the world.
#[derive(Default)]
pub(crate) struct World {
    /// The Unix time at the harness's time zero.
    pub began_unix_ms: Option<u64>,
    /// By revision. `None` unless the harness tells of every fact.
    pub facts: Option<BTreeMap<u64, PutFact>>,
}

/// One value of a fact.
pub(crate) struct PutFact {
    pub region: Region,
    pub bytes: Vec<u8>,
    /// Every step from then on must know it.
    pub due: Time,
    /// When a step may first know that it is gone, and when every step must.
    pub ends: Option<(Time, Time)>,
    /// The revision of the change that replaced or deleted it.
    pub ended_by: Option<u64>,
}

impl World {
    /// Judges a state that was received at `now`, and is the newest of its session.
    /// It was sent after `asked`, if that is known.
    pub fn check<G: Game>(
        &self,
        game: &G,
        (asked, now): (Option<Time>, Time),
        account: &Account,
        state: &G::State,
    ) -> Verdict {
        let (Some(layout), Some(began)) = (game.surroundings(), self.began_unix_ms) else {
            return Ok(());
        };
        let clock = |at: Time| WorldTime::from_unix_ms(began + at.millis()).0;
        let time = layout.time(bytes_of(state)).0;
        let ahead = time.saturating_sub(clock(now));
        let behind = asked.map_or(0, |asked| clock(asked).saturating_sub(time));
        if ahead > MOST_AHEAD {
            broken(Promise::W1, format!("its world time is {ahead} ticks ahead"))
        } else if account.credit < NEARLY_FULL_CREDIT
            && behind > u64::from(account.credit) + MOST_BEHIND
        {
            broken(Promise::W1, format!("its world time is {behind} ticks behind"))
        } else {
            Ok(())
        }
    }

    /// Whether a step that was made at `now` learnt only facts that were put, and a time that neither
    /// fell nor ran ahead.
    pub fn allows<G: Game>(&self, game: &G, now: Time, step: &Briefing<G>) -> bool {
        step.updates(game).iter().all(|(_, update)| match update {
            WorldUpdate::SetTime(time) => {
                let clock = self.began_unix_ms.map(|it| WorldTime::from_unix_ms(it + now.millis()));
                clock.is_some_and(|it| *time < it + MOST_AHEAD)
                    && check_advance(game, (&step.before, &step.after), 1).is_ok()
            }
            WorldUpdate::Learn { revision, bytes, .. } => {
                let put = self.facts.as_ref().and_then(|it| it.get(revision));
                put.is_some_and(|it| bytes.starts_with(&it.bytes))
            }
            WorldUpdate::Forget { .. } => true,
        })
    }

    /// Whether a state has gone back to earlier facts than `seen`, the latest change that the session's
    /// states so far have shown. `step` is the state before it, if only one step with no command lies between.
    pub fn check_order<G: Game>(
        &self,
        game: &G,
        seen: &mut u64,
        (step, state): (Option<&G::State>, &G::State),
    ) -> Verdict {
        let (Some(layout), Some(facts)) = (game.surroundings(), &self.facts) else { return Ok(()) };
        let known_in = |state: &G::State| {
            let heads = (0..layout.slots).map(|slot| layout.slot(bytes_of(state), slot).0);
            let known = heads.filter(|it| it.is_known());
            BTreeMap::from_iter(known.filter_map(|it| facts.get_key_value(&it.revision)))
        };
        let known = known_in(state);
        for (revision, fact) in step.map(known_in).unwrap_or_default() {
            if !known.contains_key(revision)
                && step.is_some_and(|it| fact.region.holds(game.position(it)))
            {
                let Some(end) = fact.ended_by else {
                    return broken(Promise::W1, format!("it forgot fact {revision}, which stands"));
                };
                *seen = end.max(*seen);
            }
        }
        *seen = known.keys().fold(*seen, |seen, revision| seen.max(**revision));
        let gone = known.iter().find(|(_, fact)| fact.ended_by.is_some_and(|end| end <= *seen));
        gone.map_or(Ok(()), |(revision, _)| {
            broken(Promise::W1, format!("it went back to fact {revision}, after change {seen}"))
        })
    }

    /// Judges the facts of one step with no command, which was made between `asked` and `now`.
    pub fn check_facts<G: Game>(
        &self,
        game: &G,
        (asked, now): (Time, Time),
        (before, after): (&G::State, &G::State),
    ) -> Verdict {
        let (Some(layout), Some(facts)) = (game.surroundings(), &self.facts) else { return Ok(()) };
        let slots = (0..layout.slots).map(|slot| layout.slot(bytes_of(after), slot));
        let known = slots.filter(|(head, _)| head.is_known()).map(|(it, fact)| (it.revision, fact));
        for (revision, bytes) in known.clone() {
            let wrong = match facts.get(&revision).filter(|it| it.bytes == bytes) {
                None => "was never put",
                Some(fact) if fact.ends.is_some_and(|(_, due)| due <= asked) => "is gone",
                Some(_) => continue,
            };
            return broken(Promise::W1, format!("it knows fact {revision}, which {wrong}"));
        }
        let position = game.position(before);
        let is_missed = |(revision, fact): &(&u64, &PutFact)| {
            fact.region.holds(position)
                && fact.due <= asked
                && fact.ends.is_none_or(|(ended, _)| now < ended)
                && known.clone().all(|it| it.0 != **revision)
        };
        facts.iter().find(is_missed).map_or(Ok(()), |(revision, _)| {
            broken(Promise::W1, format!("it does not know fact {revision}, in whose region it is"))
        })
    }
}

/// Whether the time has moved on by at least a tick for each of so many `steps`.
pub(crate) fn check_advance<G: Game>(
    game: &G,
    (before, after): (&G::State, &G::State),
    steps: u64,
) -> Verdict {
    let Some(layout) = game.surroundings() else { return Ok(()) };
    match (layout.time(bytes_of(before)) + steps).0.saturating_sub(layout.time(bytes_of(after)).0) {
        0 => Ok(()),
        ticks => broken(Promise::W1, format!("its world time was put back by {ticks} ticks")),
    }
}
