//! The offers of bodies that a client holds, and how much of them each predicted step goes by.
//!
//! A step goes by the offer that its input names, and so gives just what the owner's does unless that is marked.
//! After a mark, the owner's next steps will probably meet the same unseen body. The steps that were already
//! predicted then go by the newer offers too, which makes one correction of what would be a round trip of them.

use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::{DatedOffer, Game, Knowledge, Offers, Tick};

/// An owner has no more for one player. A replayed packet adds only one that is spent.
const MOST_OFFERS: usize = 256;

#[derive(Default)]
pub(crate) struct Bodies {
    offers: Offers,
    /// The predicted tick when a state last showed a mark.
    wary_until: Tick,
}

impl Bodies {
    #[inline(always)]
    pub fn offers(&self) -> &Offers {
        &self.offers
    }

    pub fn add(&mut self, offer: DatedOffer) {
        self.offers.insert(offer);
        if let [oldest, ..] = self.offers.all()
            && self.offers.all().len() > MOST_OFFERS
        {
            let oldest = oldest.date;
            self.offers.retain(|it| it.date > oldest);
        }
    }

    /// Whether the step for `tick` goes by more than its input names.
    #[inline(always)]
    pub fn is_wary<G: Game>(&self, game: &G, tick: Tick) -> bool {
        game.contact().is_some() && tick <= self.wary_until
    }

    /// Makes the step for `tick`.
    #[inline(always)]
    pub fn predict<G: Game>(&self, game: &G, tick: Tick, state: &mut G::State, input: &G::Input) {
        let by = if self.is_wary(game, tick) { Knowledge::Unfenced } else { Knowledge::Named };
        self.offers.step(game, state, input, by);
    }

    /// The confirmed state has moved on from `old` to `new`.
    #[inline(always)]
    pub fn note_state<G: Game>(
        &mut self,
        game: &G,
        (old, new): (&G::State, &G::State),
        predicted: Tick,
    ) {
        if let Some(contact) = game.contact() {
            if contact.touch(bytes_of(old)).marks() != contact.touch(bytes_of(new)).marks() {
                self.wary_until = predicted;
            }
            self.offers.drop_spent(game, new);
        }
    }
}

/// Whether two states differ in what the game's rules write. News that has yet to touch the player is no correction.
pub(crate) fn differ_in_play<G: Game>(game: &G, old: &G::State, new: &G::State) -> bool {
    let (mut old, new) = (*old, bytes_of(new));
    game.contact().inspect(|it| it.set_touch(bytes_of_mut(&mut old), it.touch(new)));
    match game.surroundings() {
        Some(layout) => layout.differ_elsewhere(bytes_of(&old), new),
        None => bytes_of(&old) != new,
    }
}
