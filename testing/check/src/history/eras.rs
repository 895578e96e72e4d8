//! Late states from before the first that was seen of an era, and from after the last.

use std::collections::BTreeSet;

use surefoot_game::{Playtest, Tick, Zeroable};

use super::{History, Stretch};
use crate::bodies::{Bodies, Told, lack_of_offers};
use crate::chain::check_limits;
use crate::listed::Applied;
use crate::search::{MAX_UNSEEN_STEPS, Options, Path, Step, find_path, same};
use crate::violation::{Objection, Verdict, broken};
use crate::{Promise, Undecided, world_updates};

impl<G: Playtest> History<G> {
    /// Judges a state that lies before the first that was seen in its era. No client could send an
    /// input until then, so fillers and `commands` alone must lead from the one to the other.
    pub fn prepend(
        &mut self,
        game: &G,
        (tick, fillers): (Tick, u64),
        state: &G::State,
        commands: &[Applied],
    ) -> Verdict {
        let next = self.next_stretch(tick).ok_or(Objection::Undecided(Undecided::TooOld))?;
        let (steps, mut end) = (next.start.since(tick), *state);
        if next.fillers_before.checked_sub(fillers) != Some(steps) || steps > MAX_UNSEEN_STEPS {
            return broken(Promise::S6, format!("no input was sent before tick {}", next.start));
        }
        let mut stretch =
            Stretch { heard: next.heard.clone(), ..Stretch::new(tick, fillers, state) };
        stretch.marked = self.told_within(tick, next.start);
        let filler = |nth| Step { input: G::Input::zeroed(), filler: true, seen: nth == steps };
        stretch.steps.extend((1..=steps).map(filler));
        stretch.commands.extend(commands.iter().map(|(receipt, bytes)| (receipt.tick, *bytes)));
        let goal = (next.start, &*next.anchor);
        stretch.world_updates = self.briefings.between(game, (tick, state), goal);
        stretch.replay(game, &mut end, tick, next.start);
        if !same::<G>(&end, goal.1) {
            self.briefings.check_all_told(game, (tick, state), goal)?;
            check_all_known(game, (&next.heard, &self.told), [(tick, state), goal], commands)?;
            return broken(Promise::S1, format!("tick {} does not extend it", next.start));
        }
        let later = self.stretch_mut(stretch.end());
        later.into_iter().for_each(|(it, ..)| it.begins_era = false);
        self.closed.insert(0, Stretch { pinned: true, begins_era: true, ..stretch });
        Ok(())
    }

    /// The last tick that is known of `tick`'s era, if that has ended, and `tick` is beyond it.
    pub fn end_before(&self, tick: Tick) -> Option<Tick> {
        let ends = self.closed.iter().map(Stretch::end).filter(|it| it.era() == tick.era());
        ends.max().filter(|end| *end < tick && tick.era() < self.open.start.era())
    }

    /// Judges a state that an era reached after `end`, the last that a client saw of it, and that
    /// was delayed until the next era had begun. Inputs that were sent, and `commands`, must lead there.
    pub fn append(
        &mut self,
        game: &G,
        end: Tick,
        (tick, fillers): (Tick, u64),
        state: &G::State,
        commands: &[Applied],
    ) -> Verdict {
        let from = self.replay_to(game, end).ok_or(Objection::Undecided(Undecided::TooOld))?;
        let told = BTreeSet::from_iter(self.told_fillers.range(end..=tick).copied());
        let told_bodies = self.told_within(end, tick);
        let (last, briefings, told_offers) =
            self.stretch_mut(end).ok_or(Objection::Undecided(Undecided::TooOld))?;
        last.marked.retain(|it| it.0 <= end);
        last.marked.extend(told_bodies);
        let known = last.fillers_before + last.steps.iter().filter(|it| it.filler).count() as u64;
        let steps = tick.since(end);
        let updates = briefings.between(game, (end, &from), (tick, state));
        let options = |at: Tick| Options::<G> {
            commands: commands.iter().filter(|it| it.0.tick == at).map(|it| it.1).collect(),
            world_updates: world_updates::at(&updates, at).copied().collect(),
            bodies: last.bodies_at(at).clone(),
            payloads: last.rivals.iter().filter(|it| it.0 == at).map(|it| it.1).collect(),
            is_told_filler: told.contains(&at),
        };
        let ticks = Vec::from_iter((1..=steps.min(MAX_UNSEEN_STEPS)).map(|nth| options(end + nth)));
        let unsent = ticks.iter().filter(|it| it.payloads.is_empty()).count() as u64;
        let unplaced = fillers.checked_sub(known + unsent);
        let Some(unplaced) =
            unplaced.filter(|it| it + unsent <= steps && steps <= MAX_UNSEEN_STEPS)
        else {
            return broken(Promise::S3, format!("its fillers do not follow from tick {end}"));
        };
        let (limits, is_goal) = ((unplaced as usize, true), |it: &_| same::<G>(it, state));
        match find_path(game, &from, &ticks, limits, &is_goal) {
            Path::Found(steps, _) => last.steps.extend(steps),
            Path::None => {
                let ends @ [start, end_state] = [(end, &from), (tick, state)];
                briefings.check_all_told(game, start, end_state)?;
                check_all_known(game, (&last.heard, told_offers), ends, commands)?;
                return broken(Promise::S1, format!("it does not extend tick {end}"));
            }
            Path::TooMany => return Err(Objection::Undecided(Undecided::TooManyPaths)),
        }
        last.steps.last_mut().into_iter().for_each(|step| step.seen = true);
        last.world_updates.extend(updates);
        last.commands.extend(commands.iter().map(|(receipt, bytes)| (receipt.tick, *bytes)));
        Ok(())
    }

    /// What leaders have told of each step after `from`, up to `to`.
    fn told_within(&self, from: Tick, to: Tick) -> Vec<(Tick, Bodies)> {
        let within = self.told.after(from).take_while(|(tick, _)| *tick <= to);
        within.map(|(tick, bodies)| (tick, bodies.clone())).collect()
    }
}

/// For a replay that has failed: if it may have lacked an offer, only the game's limits can judge it.
fn check_all_known<G: Playtest>(
    game: &G,
    offers: (&Bodies, &Told),
    ends @ [(start, from), (end, to)]: [(Tick, &G::State); 2],
    commands: &[Applied],
) -> Verdict {
    if lack_of_offers(game, offers, ends, true).is_none() {
        return Ok(());
    } else if commands.is_empty() {
        check_limits(game, from, to, end.since(start))?;
    }
    Err(Objection::Undecided(Undecided::OffersUntold))
}
