//! Offers of bodies at a leader: it dates and logs each, and sends it to the player's client.
//!
//! No step waits for one. An offer that cannot be taken is dropped, since the next comes in 50 ms.

use std::time::Duration;

use surefoot_game::TICK;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{
    DatedOffer, Fence, Game, MAX_BODIES, OFFER_LIFE_TICKS, Offer, OfferedBody, WorldTime,
};
use surefoot_wire::{Slot, offer};

use crate::counters::Count;
use crate::incident::Call;
use crate::serve::serving::Serving;
use crate::state::entry::Entry;
use crate::state::offers::{MOST_HELD, OfferChange};
use crate::state::session::{HEAD_START, Session};

/// The newest offer is sent this often, until an input has named it.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// A login's first state waits for an offer for this long at most.
const FIRST_OFFER_WITHIN: Duration = Duration::from_millis(300);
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
    serving.local(slot).offered_at = serving.cx.env.now;
    let (session, clock) = (serving.session(slot), serving.replica.clock_at(serving.cx.env.now));
    // Inputs that are held up keep the bodies of their own time, and a player who holds them back gains none.
    let behind = session.credit(clock).saturating_sub(HEAD_START);
    let (next_step, last) = (world.time(bytes_of(&session.state)) + 1, session.offers.all().last());
    // But a banked step that came between the end of one offer and the date of the next would have no fence.
    let covered_until = last.filter(|it| !is_shut(it)).map(|it| it.date + OFFER_LIFE_TICKS);
    let earliest = covered_until.unwrap_or_default().clamp(next_step, next_step + behind);
    let last = last.filter(|it| it.date + OFFER_LIFE_TICKS >= earliest);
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
    // The last place is kept for `Player::renew_offer`.
    let session = Some(serving.session(slot)).filter(|it| it.offers.all().len() + 1 < MOST_HELD)?;
    let dated = match session.offers.all().last() {
        // No step has gone by the login's fence, and no client has been sent it.
        Some(last) if is_shut(last) && last.date == earliest => DatedOffer { offer, ..*last },
        _ => session.offers.date(offer, earliest),
    };
    let mut bytes = Vec::with_capacity(256);
    offer::write_dated(&mut bytes, session.id, &dated);
    serving.replica.record(&Entry::Offers(slot, OfferChange::Add(&bytes)));
    Some(dated.date)
}

/// Whether it is the one that [`fence_in`] makes.
fn is_shut(dated: &DatedOffer) -> bool {
    dated.offer.fence == Some(Fence::SHUT) && dated.offer.bodies.is_empty()
}

/// Whether a login that has waited so long should wait on for its first state. A client that began to
/// predict before its first offer would run into the shut fence.
pub(super) fn awaits_first<G: Game>(session: &Session<G>, waited: Duration) -> bool {
    session.offers.all().last().is_some_and(is_shut) && waited < FIRST_OFFER_WITHIN
}

/// Holds a player in place as it logs in, until a view server has found it. With its head start it could
/// otherwise run through a guard. With no view server, nobody is solid.
pub(in crate::serve) fn fence_in<G: Game>(serving: &mut Serving<G>, slot: Slot) {
    let (env, session) = (&serving.cx.env, serving.session(slot));
    let (game, state, (fed_at, views)) = (&*env.game, &session.state, &env.view_servers);
    let is_fed = !views.is_empty() && env.now - *fed_at < TICK * OFFER_LIFE_TICKS as u32;
    if game.contact().is_none() || session.playing || !is_fed {
        return;
    }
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
    let Some(newest @ &DatedOffer { date, .. }) = session.offers.all().last() else { return };
    let state = bytes_of(&session.state);
    let seen = contact.touch(state).seen();
    // A loner's client predicts the same by any of its offers.
    let has_bodies = |it: &DatedOffer| !it.offer.bodies.is_empty();
    // Until a step has gone by the login's fence, a real offer may take its date.
    if seen < date
        && !(is_shut(newest) && date > world.time(state))
        && (has_bodies(newest) || session.offers.get(seen).is_some_and(has_bodies))
        && date + OFFER_LIFE_TICKS > world.time(state)
        && serving.cx.env.now - serving.players.local(slot).offer_sent_at >= REPEAT_EVERY
    {
        serving.player(slot).into_iter().for_each(|mut it| it.send_offer(date));
    }
}
