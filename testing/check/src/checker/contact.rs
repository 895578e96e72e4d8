//! C1: whether a player's steps went by the offers that they should have, and whether those were true.

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{DatedOffer, OfferedBody, Offers, Playtest, Tick, WorldTime};
use surefoot_wire::codec::Reader;
use surefoot_wire::{Rejected, offer};

use super::Checker;
use crate::bodies::are_marked;
use crate::record::Entry;
use crate::search::same;
use crate::violation::{Objection, Verdict, broken};
use crate::{Audit, Promise};

/// An owner forces an offer after so many ticks of further offers, and no sooner.
const LEEWAY_TICKS: u64 = 40;
/// Offers that are no further apart than this count in full towards that.
const STEADY_GAP_TICKS: u64 = 10;

impl<G: Playtest> Checker<G> {
    /// The offers that a client holds after a datagram. It must be told of each before the client drops it.
    #[inline]
    pub fn offers_held(&mut self, audit: &mut Audit<G>, offers: &[DatedOffer]) {
        for offer in offers {
            if self.chain.history.heard().offers().get(offer.date).is_none() {
                self.offer_heard(audit, offer.clone());
            }
        }
    }

    #[cold]
    pub(crate) fn offer_heard(&mut self, audit: &mut Audit<G>, dated: DatedOffer) {
        let (session, head) = (self.session, self.chain.tick);
        audit.note(Some(session), || {
            let mut bytes = Vec::new();
            offer::write_dated(&mut bytes, session, &dated);
            Entry::Offer { offer: bytes }
        });
        audit.judge(session, head, self.check_offer(&dated));
        let date = dated.date;
        self.chain.history.hear(dated);
        for (tick, why, verdict) in self.chain.explain_again(&audit.game, date) {
            audit.reopen(why, self.profile.honest);
            self.conclude(audit, tick, verdict);
        }
        if let Err((tick, objection)) = self.review_steps(&audit.game) {
            audit.judge(session, tick, Err(objection));
        }
    }

    fn check_offer(&self, dated: &DatedOffer) -> Verdict {
        let DatedOffer { date, forces, ref offer, .. } = *dated;
        if offer.bodies.iter().any(|it| it.session == self.session) {
            return broken(Promise::C1, "a player was offered its own body");
        } else if forces > WorldTime(0) && forces + LEEWAY_TICKS > date {
            return broken(Promise::C1, format!("the offer of {date:?} forces one too soon"));
        }
        Ok(())
    }

    /// A step is first replayed by as little as explains it. Once the next offer has shown which was the latest,
    /// this makes the step again with that, as the owner must have.
    fn review_steps(&mut self, game: &G) -> Result<(), (Tick, Objection)> {
        let Some((contact, world)) = game.contact().zip(game.surroundings()) else { return Ok(()) };
        let (chain, seen_in) =
            (&mut self.chain, |it: &G::State| contact.touch(bytes_of(it)).seen());
        let history = &chain.history;
        let (tick, state) =
            &mut **chain.reviewed.get_or_insert_with(|| Box::new((chain.tick, chain.state)));
        let newest = history.heard().offers().all().last().map(|it| it.date);
        while *tick < chain.tick && Some(world.time(bytes_of(state)) + 1) < newest {
            let Some((options, is_certain)) = history.step_for(*tick + 1) else {
                (*tick, *state) = (chain.tick, chain.state);
                break;
            };
            options.prepare(game, state);
            let input = options.payloads.first().copied().unwrap_or_else(|| game.filler(state));
            let (mut owners, seen_before) = (*state, seen_in(state));
            options.bodies.step(game, state, &input);
            *tick = *tick + 1;
            let (time, seen) = (world.time(bytes_of(state)), seen_in(state));
            let Some(latest) = history.heard().surely_latest(time).filter(|_| is_certain) else {
                continue;
            };
            let fault = if seen < seen_before && seen_before < time {
                "has gone back to an earlier offer"
            } else if overdue(history.heard().offers(), latest)
                .is_some_and(|it| seen < it.date && it.is_valid_at(time))
            {
                "has put off an offer for too long"
            } else if let Some(all) = history.heard().chain_back(latest, seen_before) {
                all.step(game, &mut owners, &input);
                if same::<G>(&owners, state) { continue } else { "has left out the latest offer" }
            } else {
                continue;
            };
            return broken(Promise::C1, format!("the step for {time:?} {fault}"))
                .map_err(|it| (*tick, it));
        }
        Ok(())
    }

    /// Judges a body of this player's that another was offered. Returns whether it could, as
    /// [`Checker::rewind_shown`] does.
    pub fn body_offered(&mut self, audit: &mut Audit<G>, offered: &OfferedBody) -> bool {
        let game = audit.game.clone();
        let fits = |it: &G::State| {
            (game.position(it), game.body(it)) == (offered.position_mm, Some(offered.body))
        };
        let Some((tick, is_found)) = self.find_at(&game, offered.time, &fits) else { return false };
        if !is_found {
            let detail = format!("{offered:?} was offered, which no replay gives");
            audit.judge(self.session, tick, broken(Promise::C1, detail));
        }
        true
    }

    /// Takes what leaders have written of the session, if the way from the head to `state` has a mark.
    /// It also does so if it has been told of steps ahead, which a takeover may have undone since.
    #[inline(always)]
    pub(super) fn fetch_marked_steps(&mut self, audit: &mut Audit<G>, state: &G::State) {
        let (game, head) = (&*audit.game, self.chain.tick);
        if game.contact().is_some()
            && (are_marked(game, &self.chain.state, state)
                || self.chain.history.told.after(head).next().is_some())
            && let Some(steps) = audit.marked_steps.as_ref().map(|it| it.take(self.session))
        {
            self.marked_steps_told(audit, steps).expect("they have been read once");
        }
    }

    #[cold]
    pub(crate) fn marked_steps_told(
        &mut self,
        audit: &mut Audit<G>,
        steps: Vec<u8>,
    ) -> Result<(), Rejected> {
        let mut reader = Reader::new(&steps);
        while !reader.is_empty() {
            let (_, epoch, tick, offers) = offer::read_marked_step(&mut reader)?;
            self.chain.history.told.insert((epoch, tick), &offers);
        }
        if !steps.is_empty() {
            audit.note(Some(self.session), || Entry::MarkedSteps { steps });
        }
        Ok(())
    }
}

/// The offer that a step must have seen once `latest` is due, if the ones between them came steadily.
fn overdue<'a>(heard: &'a Offers, latest: &'a DatedOffer) -> Option<&'a DatedOffer> {
    let earlier = |later: &&DatedOffer| {
        heard.get(later.follows).filter(|it| it.date + STEADY_GAP_TICKS >= later.date)
    };
    std::iter::successors(Some(latest), earlier).find(|it| it.date + LEEWAY_TICKS <= latest.date)
}
