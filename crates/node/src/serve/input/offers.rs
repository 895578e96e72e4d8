//! Offers of bodies at a leader: it dates and logs each, and sends it to the player's client.
//!
//! No step waits for one. An offer that cannot be taken is dropped, since the next comes in 50 ms.

use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Fence, Game, MAX_BODIES, OFFER_LIFE_TICKS, Offer, OfferedBody, WorldTime};
use surefoot_wire::{Slot, offer};

use crate::counters::Count;
use crate::incident::Call;
use crate::serve::serving::Serving;
use crate::state::entry::Entry;
use crate::state::offers::{MOST_HELD, OfferChange};
use crate::state::session::HEAD_START;

/// The newest offer is sent this often, until an input has named it.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// In slowed time, offers come faster than ticks. Their dates may run so far ahead.
const MOST_TICKS_AHEAD: u64 = 4;

/// Takes a view server's offer for one of the shard's players.
pub fn take<G: Game>(serving: &mut Serving<G>, offer: Offer) {
    match (!serving.is_stalled()).then(|| log(serving, offer)).flatten() {
        Some((slot, date)) => {
            serving.cx.io.count(Count::Offers);
            serving.player(slot).into_iter().for_each(|mut it| it.send_offer(date));
        }
        None => serving.cx.io.count(Count::OffersDropped),
    }
}

fn log<G: Game>(serving: &mut Serving<G>, offer: Offer) -> Option<(Slot, WorldTime)> {
    let world = serving.cx.env.game.contact().and(serving.cx.env.game.surroundings())?;
    let slot = serving.find(offer.own.session).filter(|it| serving.session(*it).playing)?;
    let (session, clock) = (serving.session(slot), serving.replica.clock_at(serving.cx.env.now));
    // Inputs that are held up keep the bodies of their own time, and a player who holds them back gains none.
    let behind = session.credit(clock).saturating_sub(HEAD_START);
    let earliest = world.time(bytes_of(&session.state)) + 1 + behind;
    let last = session.offers.all().last().filter(|it| it.date + OFFER_LIFE_TICKS >= earliest);
    let is_empty = |it: &Offer| it.bodies.is_empty() && it.fence.is_none();
    let is_useless = is_empty(&offer) && last.is_none_or(|it| is_empty(&it.offer))
        || last.is_some_and(|it| it.date >= earliest + MOST_TICKS_AHEAD)
        // It has been overtaken, or comes from a view server that was paused.
        || last.is_some_and(|it| offer.own.time < it.offer.own.time)
        || offer.own.time + OFFER_LIFE_TICKS < world.time(bytes_of(&session.state));
    if is_useless || offer.bodies.len() > MAX_BODIES {
        return None;
    }
    Some((slot, record(serving, slot, offer, earliest)?))
}

/// Returns the offer's date.
fn record<G: Game>(
    serving: &mut Serving<G>,
    slot: Slot,
    offer: Offer,
    earliest: WorldTime,
) -> Option<WorldTime> {
    let session = Some(serving.session(slot)).filter(|it| it.offers.all().len() < MOST_HELD)?;
    let (dated, mut bytes) = (session.offers.date(offer, earliest), Vec::with_capacity(256));
    offer::write_dated(&mut bytes, session.id, &dated);
    serving.replica.record(&Entry::Offers(slot, OfferChange::Add(&bytes)));
    Some(dated.date)
}

/// Whether the session rests, and had an offer at its last step.
pub(in crate::serve) fn has_left_in_company<G: Game>(serving: &Serving<G>, slot: Slot) -> bool {
    let (game, state) = (&serving.cx.env.game, bytes_of(&serving.session(slot).state));
    game.contact().zip(game.surroundings()).is_some_and(|(contact, world)| {
        let seen = contact.touch(state).seen();
        !serving.session(slot).playing
            && seen > WorldTime(0)
            && seen + OFFER_LIFE_TICKS >= world.time(state)
    })
}

/// Holds such a player in place as it logs in, until a view server has found it. With its head start it
/// could otherwise run through a guard whom it stands beside.
pub(in crate::serve) fn fence_in<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let (env, session) = (&serving.cx.env, serving.session(slot));
    let (game, state) = (&*env.game, &session.state);
    let place = || game.body(state).map(|body| (game.position(state), body));
    // If the game's code fails here, the view feed's call will, and quarantine the player.
    let place = env.guard.run(session.id, Call::Position, place).ok().flatten();
    if let Some(((position_mm, body), world)) = place.zip(game.surroundings()) {
        let time = world.time(bytes_of(state));
        let own = OfferedBody { session: session.id, time, position_mm, body };
        record(
            serving,
            slot,
            Offer { own, bodies: Vec::new(), fence: Some(Fence::SHUT) },
            time + 1,
        );
    }
}

/// Repeats the session's newest offer, if that is due.
pub(super) fn repeat<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let (game, session) = (&serving.cx.env.game, serving.session(slot));
    let Some((contact, world)) = game.contact().zip(game.surroundings()) else { return };
    let Some(date) = session.offers.all().last().map(|it| it.date) else { return };
    let state = bytes_of(&session.state);
    if contact.touch(state).seen() < date
        && date + OFFER_LIFE_TICKS > world.time(state)
        && serving.cx.env.now - serving.players.local(slot).offer_sent_at >= REPEAT_EVERY
    {
        serving.player(slot).into_iter().for_each(|mut it| it.send_offer(date));
    }
}
