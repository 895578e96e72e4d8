//! The offers of bodies that a replay goes by.
//!
//! A step that is not marked depends only on the offer that its input names, which an honest client holds.
//! A marked one also depends on offers that may never reach a client, so its leader tells of those.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{DatedOffer, Era, Game, Knowledge, OFFER_LIFE_TICKS, Offers, Tick, WorldTime};
use surefoot_wire::Epoch;

use crate::Undecided;

/// What one step knows of other players. It is cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Bodies {
    offers: Option<Arc<Offers>>,
    /// Otherwise only the named offer counts.
    is_full: bool,
}

/// The offers that leaders say a session's steps went by, without the steps that a takeover has undone.
///
/// The simulator's leaders tell of every step. Real ones tell of their first, and of each that is marked.
#[derive(Default)]
pub(crate) struct Told {
    steps: BTreeMap<Tick, (Term, Bodies)>,
    /// The first step of each leader.
    firsts: BTreeMap<Term, Tick>,
}

/// An epoch can recur in a later era.
type Term = (Era, Epoch);

static NO_OFFERS: Offers = Offers::NONE;

impl Bodies {
    pub fn full(offers: impl IntoIterator<Item = DatedOffer>) -> Bodies {
        let mut bodies = Bodies { offers: None, is_full: true };
        offers.into_iter().for_each(|it| bodies.insert(it));
        bodies
    }

    #[inline(always)]
    pub fn offers(&self) -> &Offers {
        self.offers.as_deref().unwrap_or(&NO_OFFERS)
    }

    pub fn insert(&mut self, offer: DatedOffer) {
        Arc::make_mut(self.offers.get_or_insert_default()).insert(offer);
    }

    #[inline(always)]
    pub fn step<G: Game>(&self, game: &G, state: &mut G::State, input: &G::Input) {
        let by = if self.is_full { Knowledge::Full } else { Knowledge::Named };
        self.offers().step(game, state, input, by);
    }

    /// All that the owner held from the date `seen` up to its `latest`, if none is missing.
    pub fn chain_back(&self, latest: &DatedOffer, seen: WorldTime) -> Option<Bodies> {
        let mut chain = vec![latest.clone()];
        while let Some(last) = chain.last().filter(|it| it.follows >= seen.max(WorldTime(1))) {
            chain.push(self.offers().get(last.follows)?.clone());
        }
        Some(Bodies::full(chain))
    }

    /// Without those that are long void beside the newest.
    pub fn recent(&self) -> Bodies {
        let (all, mut recent) = (self.offers().all(), Bodies::default());
        let is_recent = |it: &&DatedOffer| {
            all.last().is_some_and(|last| it.date + 3 * OFFER_LIFE_TICKS > last.date)
        };
        all.iter().filter(is_recent).for_each(|it| recent.insert(it.clone()));
        recent
    }

    /// The owner's latest offer for the step that ends at `time`, if the next one shows that none is missing.
    pub fn surely_latest(&self, time: WorldTime) -> Option<&DatedOffer> {
        let (latest, next) = (self.offers().latest_at(time)?, self.next_after(time)?);
        (next.follows == latest.date).then_some(latest)
    }

    fn next_after(&self, time: WorldTime) -> Option<&DatedOffer> {
        let all = self.offers().all();
        all.get(all.partition_point(|it| it.date <= time))
    }

    /// Whether it has every offer that an input from `from` to `to` can have had the player see.
    fn has_all_seen<G: Game>(&self, game: &G, from: &G::State, to: &G::State) -> bool {
        let Some((contact, world)) = game.contact().zip(game.surroundings()) else { return true };
        let [start, end] = [from, to].map(|it| world.time(bytes_of(it)));
        let [first, mut date] = [from, to].map(|it| contact.touch(bytes_of(it)).seen());
        while date > WorldTime(0) && date + OFFER_LIFE_TICKS > start {
            match self.offers().get(date) {
                None => return false,
                Some(_) if date <= first => break,
                // The one before it is not named, since that is void by this one's date.
                Some(it) if it.follows == WorldTime(0) && date > start + 1 => return false,
                Some(it) => date = it.follows,
            }
        }
        start <= end
    }
}

impl Told {
    /// Leaders may tell in any order, but each tells of its own steps in order.
    pub fn insert(&mut self, (epoch, tick): (Epoch, Tick), offers: &[DatedOffer]) {
        let term = (tick.era(), epoch);
        if let btree_map::Entry::Vacant(first) = self.firsts.entry(term) {
            first.insert(tick);
            self.steps.retain(|at, (of, _)| *at < tick || *of > term);
        }
        if self.firsts.range((Excluded(term), Unbounded)).all(|(_, first)| tick < *first) {
            self.steps.insert(tick, (term, Bodies::full(offers.iter().cloned())));
        }
    }

    pub fn at(&self, tick: Tick) -> Option<&Bodies> {
        self.steps.get(&tick).map(|it| &it.1)
    }

    pub fn after(&self, tick: Tick) -> impl Iterator<Item = (Tick, &Bodies)> {
        self.steps.range(tick + 1..).map(|(at, it)| (*at, &it.1))
    }

    /// Whether no leader has ever told of a step.
    pub fn is_silent(&self) -> bool {
        self.firsts.is_empty()
    }

    pub fn forget_before(&mut self, tick: Tick) {
        self.steps = self.steps.split_off(&tick);
    }
}

/// Whether any step from the one state to the other was marked.
#[inline(always)]
pub(crate) fn are_marked<G: Game>(game: &G, from: &G::State, to: &G::State) -> bool {
    marks_between(game, from, to) > 0
}

#[inline(always)]
fn marks_between<G: Game>(game: &G, from: &G::State, to: &G::State) -> u32 {
    let marks = |state| game.contact().map_or(0, |it| it.touch(bytes_of(state)).marks());
    marks(to).wrapping_sub(marks(from))
}

/// Which offer a replay between two states, which has failed, may have lacked.
pub(crate) fn lack_of_offers<G: Game>(
    game: &G,
    (heard, told): (&Bodies, &Told),
    [(start, from), (end, to)]: [(Tick, &G::State); 2],
    honest: bool,
) -> Option<Undecided> {
    let (marks, steps) = (marks_between(game, from, to), end.since(start));
    let told = told.after(start).take_while(|(tick, _)| *tick <= end).count() as u64;
    if told < steps.min(marks.into()) {
        return Some(Undecided::OffersUntold);
    }
    // A cheat's step may be unmarked, and yet name an offer that it never received.
    (told < steps && !honest && !heard.has_all_seen(game, from, to))
        .then_some(Undecided::OfferUnheard)
}
