//! The search for steps that contact has marked, and its repeats as late offers come.

use surefoot_game::{Playtest, Tick};

use super::{Chain, Explained};
use crate::Promise;
use crate::bodies::{find_path_by_guesses, may_lack_offers};
use crate::search::{Options, same};
use crate::violation::{Verdict, broken};

/// An offer that has not come by the time that so many later states lack theirs is lost.
const MOST_UNEXPLAINED: usize = 16;

/// A way from one state to another, whose steps are known but for their offers.
pub(super) struct Leg<G: Playtest> {
    pub from: (Tick, G::State),
    pub to: G::State,
    pub ticks: Vec<Options<G>>,
    pub unplaced: usize,
    pub honest: bool,
}

impl<G: Playtest> Chain<G> {
    /// Tries each guess at what the steps knew, beyond the offers that their inputs name.
    pub(super) fn guess_bodies(&self, game: &G, leg: &mut Leg<G>) -> Option<Vec<Explained<G>>> {
        let known = (self.history.heard(), &self.history.told);
        let (from, limits) = ((leg.from.0, &leg.from.1), (leg.unplaced, leg.honest));
        let is_goal = |it: &G::State| same::<G>(it, &leg.to);
        let (steps, _) =
            find_path_by_guesses(game, known, from, (&mut leg.ticks, limits), &is_goal)?;
        Some(std::mem::take(&mut leg.ticks).into_iter().zip(steps).collect())
    }

    /// Whether a replay that has failed may have lacked an offer.
    pub(super) fn may_lack_offers(&self, game: &G, leg: &Leg<G>) -> bool {
        let ((start, from), end) = (&leg.from, leg.from.0 + leg.ticks.len() as u64);
        let known = (self.history.heard(), &self.history.told);
        may_lack_offers(game, known, [(*start, from), (end, &leg.to)], leg.honest)
    }

    pub(super) fn put_off(&mut self, leg: Leg<G>) {
        self.unexplained.truncate(MOST_UNEXPLAINED);
        self.unexplained.insert(0, leg);
    }

    /// Another offer has been heard. Gives the verdict on each state that this has decided.
    pub fn explain_again(&mut self, game: &G) -> Vec<(Tick, Verdict)> {
        let mut verdicts = Vec::new();
        for mut leg in std::mem::take(&mut self.unexplained) {
            let (start, end) = (leg.from.0, leg.from.0 + leg.ticks.len() as u64);
            if self.guess_bodies(game, &mut leg).is_some() {
                verdicts.push((end, Ok(())));
            } else if !self.may_lack_offers(game, &leg)
                && leg.honest
                && leg.ticks.iter().all(|it| it.world_updates.is_empty())
            {
                let detail = format!("no offers that were logged lead here from tick {start}");
                verdicts.push((end, broken(Promise::C1, detail)));
            } else {
                self.unexplained.push(leg);
            }
        }
        verdicts
    }
}
