//! One player's recent offers, and the one rule by which every step chooses among them.

use bytemuck::{bytes_of, bytes_of_mut};

use super::{Contact, Near, Offer, OfferName, Touch};
use crate::{Game, WorldTime};

/// An offer is void once its date is so many ticks past.
pub const OFFER_LIFE_TICKS: u64 = 150;

/// A client may put off seeing an offer for so many ticks.
const LEEWAY_TICKS: u64 = 40;
/// No more of the time between two offers counts towards that. A longer gap is a failover or a view server's
/// outage, and the client may not have been sent the offer before it.
const LONGEST_COUNTED_GAP: u64 = 10;
/// No owner dates an offer so far beyond a player's time: that is more than a player can bank.
const FURTHEST_AHEAD_TICKS: u64 = 1_000;

/// An offer as its player's owner has logged it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DatedOffer {
    /// The time of the first step that knows it. Each of a player's offers has a later date than the last.
    pub date: WorldTime,
    /// The date of the offer before it, or 0 if that is void by then.
    pub follows: WorldTime,
    /// From its own date on, no step sees an offer with an earlier date than this. It may be 0.
    pub forces: WorldTime,
    /// What the view server made.
    pub offer: Offer,
}

/// How much of what the owner knows a step goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Knowledge {
    /// Only the offer that the input names. That gives the owner's result for every step that is not marked.
    Named,
    /// Also the latest offer, but not its fence: a guess at that from an old offer does more harm than good.
    Unfenced,
    /// Everything.
    Full,
}

/// In order of date.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Offers(Vec<DatedOffer>);

impl DatedOffer {
    /// Whether the step that ends at `time` can know it.
    #[inline]
    pub fn is_valid_at(&self, time: WorldTime) -> bool {
        self.date <= time && time.0 - self.date.0 <= OFFER_LIFE_TICKS
    }
}

impl Offers {
    /// With none.
    pub const NONE: Offers = Offers(Vec::new());

    /// Oldest first.
    #[inline]
    pub fn all(&self) -> &[DatedOffer] {
        &self.0
    }

    /// The one with this date.
    pub fn get(&self, date: WorldTime) -> Option<&DatedOffer> {
        self.0.binary_search_by_key(&date, |it| it.date).ok().map(|at| &self.0[at])
    }

    /// Adds one, or replaces that of the same date.
    pub fn insert(&mut self, offer: DatedOffer) {
        match self.0.binary_search_by_key(&offer.date, |it| it.date) {
            Ok(at) => self.0[at] = offer,
            Err(at) => self.0.insert(at, offer),
        }
    }

    /// Keeps only some.
    pub fn retain(&mut self, keep: impl FnMut(&DatedOffer) -> bool) {
        self.0.retain(keep);
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
    }

    /// How many of the oldest no step from this state on can use. That is all of them if the state's time has
    /// been put back, since they would keep every new offer from being due.
    #[inline(always)]
    pub fn spent<G: Game>(&self, game: &G, state: &G::State) -> usize {
        match read(game, state).zip(self.0.last()) {
            None => 0,
            Some(((_, time, _), last)) if last.date > time + FURTHEST_AHEAD_TICKS => self.0.len(),
            Some(((_, time, touch), _)) => self
                .0
                .partition_point(|it| it.date < touch.seen() || it.date + OFFER_LIFE_TICKS < time),
        }
    }

    /// Drops them.
    #[inline(always)]
    pub fn drop_spent<G: Game>(&mut self, game: &G, state: &G::State) {
        if let spent @ 1.. = self.spent(game, state) {
            self.0.drain(..spent);
        }
    }

    /// As an owner: makes `offer` the next one, from the date `earliest` if that is free.
    pub fn date(&self, offer: Offer, earliest: WorldTime) -> DatedOffer {
        let date = self.0.last().map_or(earliest, |last| earliest.max(last.date + 1));
        let earlier = self.0.iter().rev().take_while(|it| it.is_valid_at(date)).map(|it| it.date);
        let (mut later, mut waited) = (date, 0);
        let forces = earlier.clone().find(|it| {
            waited += (std::mem::replace(&mut later, *it).0 - it.0).min(LONGEST_COUNTED_GAP);
            waited >= LEEWAY_TICKS
        });
        let follows = earlier.clone().next().unwrap_or_default();
        DatedOffer { date, follows, forces: forces.unwrap_or_default(), offer }
    }

    /// Those that are valid for the step which ends at `time`, newest first.
    #[inline]
    fn valid_at(&self, time: WorldTime) -> impl Iterator<Item = &DatedOffer> + Clone {
        // Few are not yet due, and a binary search would fetch old ones from memory at every step.
        let due = &self.0[..self.0.iter().rposition(|it| it.date <= time).map_or(0, |at| at + 1)];
        due.iter().rev().take_while(move |it| it.is_valid_at(time))
    }

    /// The newest that is valid for the step which ends at `time`.
    #[inline]
    pub fn latest_at(&self, time: WorldTime) -> Option<&DatedOffer> {
        self.valid_at(time).next()
    }

    /// As a client: has the input for the step from `state` name the newest offer that is valid for it.
    #[inline]
    pub fn name_newest<G: Game>(&self, game: &G, state: &G::State, input: &mut G::Input) {
        if let Some((contact, time, _)) = read(game, state) {
            let name = self.latest_at(time).map_or(OfferName::NONE, |it| OfferName::of(it.date));
            contact.set_name(bytes_of_mut(input), name);
        }
    }

    /// The offer that the step which gave `state` has seen, and the latest that was valid for it.
    pub fn used_for<G: Game>(&self, game: &G, state: &G::State) -> [Option<&DatedOffer>; 2] {
        let Some((_, next, touch)) = read(game, state) else { return [None; 2] };
        let time = WorldTime(next.0.wrapping_sub(1));
        [self.get(touch.seen).filter(|it| it.is_valid_at(time)), self.latest_at(time)]
    }

    /// The bodies that it has seen.
    pub fn seen_by<G: Game>(&self, game: &G, state: &G::State) -> Near<'_> {
        let Some((contact, next, _)) = read(game, state) else { return Near::nobody() };
        let [seen, _] = self.used_for(game, state);
        Near::seeing(contact, WorldTime(next.0.wrapping_sub(1)), seen.map(|it| &it.offer))
    }

    /// Makes a step of any game. This is how the engine calls [`Game::step`] and [`Game::step_among`].
    #[inline(always)]
    pub fn step<G: Game>(&self, game: &G, state: &mut G::State, input: &G::Input, by: Knowledge) {
        match game.contact() {
            None => game.step(state, input),
            Some(_) => self.step_among(game, state, input, by),
        }
    }

    fn step_among<G: Game>(&self, game: &G, state: &mut G::State, input: &G::Input, by: Knowledge) {
        let Some((contact, time, touch)) = read(game, state) else {
            return game.step(state, input);
        };
        let (name, valid) = (contact.name(bytes_of(input)), self.valid_at(time));
        let latest = valid.clone().next().filter(|_| by != Knowledge::Named);
        let named = valid.clone().map(|it| it.date).find(|it| OfferName::of(*it) == name);
        let forced = latest.map(|it| it.forces).filter(|it| *it + OFFER_LIFE_TICKS >= time);
        let date = touch.seen().max(named.max(forced).unwrap_or_default());
        let seen = valid.clone().find(|it| it.date <= date).filter(|it| it.date == date);

        let near = Near::seeing(contact, time, seen.map(|it| &it.offer));
        let near = match latest {
            Some(latest) => near.knowing(&latest.offer, by == Knowledge::Full),
            None => near,
        };
        game.step_among(state, input, &near);
        let is_as_named = match seen {
            Some(seen) => name == OfferName::of(seen.date),
            // An owner drops offers while a player rests, and its client may still hold one that is valid.
            None => {
                name == OfferName::NONE && (date == WorldTime(0) || date + OFFER_LIFE_TICKS < time)
            }
        };
        let marks = touch.marks.wrapping_add((near.is_marked() || !is_as_named).into());
        contact.set_touch(bytes_of_mut(state), Touch { seen: date, marks });
    }
}

/// The game's contact, the time at which the step from `state` ends, and the state's record.
#[inline(always)]
fn read<G: Game>(game: &G, state: &G::State) -> Option<(Contact, WorldTime, Touch)> {
    let (contact, time) = (game.contact()?, game.surroundings()?.time(bytes_of(state)) + 1);
    let touch = contact.touch(bytes_of(state));
    // A time that was wrongly ahead has been put back.
    let seen = if touch.seen() < time { touch.seen } else { WorldTime(0) };
    Some((contact, time, Touch { seen, ..touch }))
}
