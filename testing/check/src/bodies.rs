//! The offers of bodies that a replay goes by, and what can be known of the ones that no client heard.
//!
//! A step that is not marked depends only on the offer that its input names, which an honest client holds.
//! A marked one also depends on the owner's latest offer. That may have been lost on the way, and an older one in
//! its place may block where the owner's did not. So the replay of marked steps has several guesses to try.

use std::collections::BTreeMap;
use std::sync::Arc;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{
    DatedOffer, Game, Knowledge, OFFER_LIFE_TICKS, Offers, Tick, WorldTime, WorldUpdate,
};

use crate::search::{Options, Path, Step, find_path};

/// The most guesses at when an offer that nobody heard became due.
const MOST_CUTS: usize = 64;

/// What one step knows of other players. It is cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Bodies {
    offers: Option<Arc<Offers>>,
    /// Otherwise only the named offer counts.
    pub is_full: bool,
}

/// For each tick, the offers that leaders say its step went by. A deposed leader's are among them.
/// The simulator's leaders tell of every step, and real ones only of those that are marked.
pub(crate) type Told = BTreeMap<Tick, Vec<Bodies>>;

/// The steps of a path, and the state that they lead to.
type Found<G> = (Vec<Step<<G as Game>::Input>>, <G as Game>::State);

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

    /// Whether the next offer shows that one was due by `time` which is missing.
    fn surely_lacks_latest(&self, time: WorldTime) -> bool {
        let latest = self.offers().latest_at(time).map(|it| it.date);
        self.next_after(time)
            .is_some_and(|next| next.follows <= time && Some(next.follows) > latest)
    }

    fn next_after(&self, time: WorldTime) -> Option<&DatedOffer> {
        let all = self.offers().all();
        all.get(all.partition_point(|it| it.date <= time))
    }

    /// Whether nothing is missing that the steps from `from` to `to` may have gone by.
    pub fn are_complete<G: Game>(&self, game: &G, from: &G::State, to: &G::State) -> bool {
        let Some((contact, world)) = game.contact().zip(game.surroundings()) else { return true };
        let [start, end] = [from, to].map(|it| world.time(bytes_of(it)).0);
        let seen = contact.touch(bytes_of(to)).seen();
        self.offers().get(seen).is_some()
            && end.checked_sub(start).is_some_and(|ticks| ticks <= 10 * OFFER_LIFE_TICKS)
            && (start + 1..=end).all(|time| self.surely_latest(WorldTime(time)).is_some())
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

/// Whether a replay between two states, which has failed, may have lacked an offer.
pub(crate) fn may_lack_offers<G: Game>(
    game: &G,
    (heard, told): (&Bodies, &Told),
    [(start, from), (end, to)]: [(Tick, &G::State); 2],
    honest: bool,
) -> bool {
    let (marks, steps) = (marks_between(game, from, to), end.since(start));
    // A cheat's step may be unmarked, and yet name an offer that it never received.
    let in_doubt = if honest { steps.min(marks.into()) } else { steps };
    let told = told.range(start + 1..).take_while(|(tick, _)| **tick <= end).count();
    (told as u64) < in_doubt && !heard.are_complete(game, from, to)
}

/// [`find_path`], with each guess at what the steps knew, the likeliest first. The `ticks` are left with the one that leads there.
pub(crate) fn find_path_by_guesses<G: Game>(
    game: &G,
    (heard, told): (&Bodies, &Told),
    from: (Tick, &G::State),
    (ticks, limits): (&mut [Options<G>], (usize, bool)),
    is_goal: &dyn Fn(&G::State) -> bool,
) -> Option<Found<G>> {
    let (contact, world) = game.contact().zip(game.surroundings())?;
    let mut time = world.time(bytes_of(from.1));
    let times = Vec::from_iter(ticks.iter().map(|options| {
        for (_, update) in &options.world_updates {
            time = if let WorldUpdate::SetTime(set) = update { *set } else { time };
        }
        time = time + 1;
        time
    }));
    let mut attempt = |guess: &dyn Fn(usize) -> Bodies| {
        ticks.iter_mut().enumerate().for_each(|(at, options)| options.bodies = guess(at));
        match find_path(game, from.1, ticks, limits, is_goal) {
            Path::Found(steps, end) => Some((steps, end)),
            Path::None | Path::TooMany => None,
        }
    };

    let told_at = |at: usize| told.get(&(from.0 + at as u64 + 1));
    let tellers = (0..times.len()).filter_map(told_at).map(Vec::len).max().unwrap_or(0);
    for nth_last in 0..tellers {
        let pick = |all: &Vec<Bodies>| all[all.len().saturating_sub(nth_last + 1)].clone();
        if let found @ Some(_) = attempt(&|at| told_at(at).map_or_else(|| heard.clone(), pick)) {
            return found;
        }
    }

    let seen = contact.touch(bytes_of(from.1)).seen();
    let usable = heard.offers().all().iter().filter(|it| seen <= it.date && it.date <= time);
    let full = Bodies::full(usable.cloned());
    let with = |is_full| Bodies { is_full, ..full.clone() };
    let latest = Vec::from_iter(times.iter().map(|time| {
        let latest = heard.offers().latest_at(*time).map(|it| it.date);
        latest.filter(|_| !heard.surely_lacks_latest(*time))
    }));
    // From a cut on, an offer that nobody heard has replaced the latest that is known.
    let may_cut = |at: &usize| latest[*at].is_some() && heard.surely_latest(times[*at]).is_none();
    let cuts = (0..times.len()).rev().filter(may_cut).take(MOST_CUTS).map(Some);
    let found = [None].into_iter().chain(cuts).find_map(|cut: Option<usize>| {
        let is_cut = |at| cut.is_some_and(|cut| at >= cut && latest[at] == latest[cut]);
        attempt(&|at| with(latest[at].is_some() && !is_cut(at)))
    });
    // A leader drops the offers of a player who rests.
    found.or_else(|| attempt(&|_| Bodies::default()))
}
