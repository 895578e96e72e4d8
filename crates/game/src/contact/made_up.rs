//! Bodies for a run of steps with no cluster. The identity of every game with contact depends on them.

use bytemuck::{bytes_of, bytes_of_mut};

use super::{Body, DatedOffer, Knowledge, Offer, OfferName, OfferedBody, Offers};
use crate::fixed::{Rng, mix};
use crate::{Game, SessionId, WorldTime};

/// Makes a step. If the game has contact, every other stretch of time is spent among random bodies.
pub(crate) fn step_in_made_up_crowd<G: Game>(game: &G, state: &mut G::State, input: &G::Input) {
    let Some((contact, world)) = game.contact().zip(game.surroundings()) else {
        return game.step(state, input);
    };
    let (time, mut offers, mut input) = (world.time(bytes_of(state)), Offers::NONE, *input);
    let (position_mm, body) = (game.position(state), game.body(state).unwrap_or_default());
    let own = OfferedBody { session: SessionId(0), time, position_mm, body };
    let (mut rng, spread) = (Rng::new(time.0), 3 * i64::from(contact.width_mm));
    let dates = [time, time + 1].into_iter().filter(|_| mix(time.0 / 16).is_multiple_of(2));
    for date in dates {
        let mut nearest = Vec::from_iter((1..=rng.between(1, 20)).map(|id| {
            let spreads = [spread, i64::from(contact.height_mm) * 9 / 8, spread];
            let mut nearby = |axis: usize| rng.between(-spreads[axis], spreads[axis]);
            OfferedBody {
                session: SessionId(id as u64),
                position_mm: std::array::from_fn(|it| position_mm[it].saturating_add(nearby(it))),
                time: WorldTime(time.0.saturating_sub(rng.between(0, 20) as u64)),
                body: Body {
                    velocity_mm: [(); 3].map(|()| rng.between(-60, 60) as i16),
                    data: rng.any(),
                },
            }
        }));
        let offer = Offer::choose(&contact, own, &mut nearest, contact.reach_mm);
        offers.insert(DatedOffer { date, offer, ..DatedOffer::default() });
    }
    let name = offers.all().first().map_or(OfferName::NONE, |it| OfferName::of(it.date));
    contact.set_name(bytes_of_mut(&mut input), name);
    offers.step(game, state, &input, Knowledge::Full);
}
