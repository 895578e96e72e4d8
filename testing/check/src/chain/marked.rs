//! The offers for the steps between two states, and another search if one that they lacked comes late.

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Playtest, Tick, WorldTime};

use super::Chain;
use crate::bodies::{Bodies, are_marked, lack_of_offers};
use crate::search::{Options, Path, find_path, same};
use crate::violation::{Verdict, broken};
use crate::{Promise, Undecided};

/// An offer that has not come by the time that so many later states lack theirs is lost.
const MOST_UNEXPLAINED: usize = 16;

/// A way from one state to another, as far as it is known without a search.
pub(super) struct Leg<G: Playtest> {
    pub from: (Tick, G::State),
    pub to: G::State,
    pub ticks: Vec<Options<G>>,
    pub unplaced: usize,
    pub honest: bool,
}

impl<G: Playtest> Leg<G> {
    /// Searches for its steps, as if they began at `from`.
    pub fn find_path(&self, game: &G, from: &G::State) -> Path<G> {
        let is_goal = |it: &G::State| same::<G>(it, &self.to);
        find_path(game, from, &self.ticks, (self.unplaced, self.honest), &is_goal)
    }

    fn end(&self) -> Tick {
        self.from.0 + self.ticks.len() as u64
    }

    fn may_know(&self, game: &G, date: WorldTime) -> bool {
        game.contact().zip(game.surroundings()).is_some_and(|(contact, world)| {
            let seen = contact.touch(bytes_of(&self.from.1)).seen();
            (seen..=world.time(bytes_of(&self.to))).contains(&date)
        })
    }
}

impl<G: Playtest> Chain<G> {
    /// Gives each step the offers that its leader has told of, or else the one that its input names.
    /// Where leaders cannot tell, a way with marks goes by all that clients have heard.
    pub(super) fn give_offers(&self, game: &G, leg: &mut Leg<G>) {
        let (history, (start, from)) = (&self.history, &leg.from);
        let all_heard = (history.told.is_silent() && are_marked(game, from, &leg.to))
            .then(|| Bodies::full(history.heard().offers().all().iter().cloned()));
        for (options, nth) in leg.ticks.iter_mut().zip(1..) {
            options.bodies = all_heard.as_ref().unwrap_or(history.bodies_for(*start + nth)).clone();
        }
    }

    /// Which offer a replay that has failed may have lacked.
    pub(super) fn lack_of_offers(&self, game: &G, leg: &Leg<G>) -> Option<Undecided> {
        let (known, (start, from)) = ((self.history.heard(), &self.history.told), &leg.from);
        lack_of_offers(game, known, [(*start, from), (leg.end(), &leg.to)], leg.honest)
    }

    pub(super) fn put_off(&mut self, leg: Leg<G>, why: Undecided) {
        self.unexplained.truncate(MOST_UNEXPLAINED);
        self.unexplained.insert(0, (leg, why));
    }

    /// The offer of this `date` has been heard. Gives the verdict on each state that this has decided, and
    /// why it had been undecided.
    pub fn explain_again(&mut self, game: &G, date: WorldTime) -> Vec<(Tick, Undecided, Verdict)> {
        let (mut verdicts, mut legs) = (Vec::new(), std::mem::take(&mut self.unexplained));
        legs.retain_mut(|(leg, why)| {
            if !leg.may_know(game, date) {
                return true;
            }
            self.give_offers(game, leg);
            let verdict = match leg.find_path(game, &leg.from.1) {
                Path::Found(..) => Ok(()),
                Path::None
                    if self.lack_of_offers(game, leg).is_none()
                        && leg.ticks.iter().all(|it| it.world_updates.is_empty()) =>
                {
                    let start = leg.from.0;
                    broken(
                        Promise::C1,
                        format!("no offers that were logged lead here from tick {start}"),
                    )
                }
                Path::None | Path::TooMany => return true,
            };
            verdicts.push((leg.end(), *why, verdict));
            false
        });
        self.unexplained = legs;
        verdicts
    }
}
