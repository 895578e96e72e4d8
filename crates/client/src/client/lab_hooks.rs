//! What only the lab calls, to run thousands of clients and to cheat with some.

use surefoot_game::{DatedOffer, Game, Lead, Tick, Time, prefetch};
use surefoot_wire::Rejected;
use surefoot_wire::input::{Header, Inputs, Uplink};
use surefoot_wire::state::Reply;

use super::Client;
use crate::connection::Steady;

impl<G: Game> Client<G> {
    /// Starts to load what the next input and reply touch, beyond the client itself. It only saves
    /// time, in a program that runs thousands of clients.
    #[inline]
    pub fn prefetch(&self, lead: Lead) {
        if let Some(prediction) = &self.prediction {
            prediction.prefetch_states(lead);
        }
        self.prefetch_without_states(lead);
    }

    /// The same, while the caller keeps the states.
    #[inline]
    pub fn prefetch_without_states(&self, lead: Lead) {
        if let (Some(prediction), Lead::Far) = (&self.prediction, lead) {
            prediction.prefetch_inputs();
        }
        if let (Some(connection), Lead::Far) = (&self.connection, lead)
            && let Some(endpoint) = connection.endpoints().first()
        {
            prefetch(endpoint);
        }
    }

    /// The input as [`Client::push_input`] would send it now, with the name of the newest offer.
    #[inline(always)]
    pub fn named(&self, mut input: G::Input) -> G::Input {
        if let Some(it) = self.prediction.as_ref().filter(|_| self.game.contact().is_some()) {
            it.bodies.offers().name_newest(&*self.game, it.predicted.state(), &mut input);
        }
        input
    }

    /// [`Client::push_input`], but the input keeps whatever name it has, as a cheat's would.
    #[inline(always)]
    pub fn push_as_it_is(&mut self, now: Time, input: G::Input) -> Option<Tick> {
        self.next_input_at(now)?;
        self.prediction.as_mut()?.push(&self.game, now, input);
        self.note_input(now)
    }

    /// The offers of bodies that it holds. One that has just come stays at least until the next state.
    pub fn offers(&self) -> &[DatedOffer] {
        self.prediction.as_ref().map_or(&[], |it| it.bodies.offers().all())
    }

    /// [`Client::push_input`] for a caller that predicts by itself. The client's states are then out
    /// of date, and it must be given no datagram, until [`Client::restore_states`].
    #[inline]
    pub fn push_without_states(&mut self, now: Time, input: G::Input) -> Option<Tick> {
        self.next_input_at(now)?;
        self.prediction.as_mut()?.push_without_states(now, input);
        self.note_input(now)
    }

    /// Adopts a reply with no news of fillers, which such a caller has found to be its prediction.
    #[inline]
    pub fn confirm_without_states(&mut self, now: Time, reply: &Reply) {
        if let (Some(connection), Some(prediction)) = (&mut self.connection, &mut self.prediction) {
            connection.is_newest(now, reply);
            let was_full = prediction.is_full();
            let input_made_at = prediction.confirm_without_states(reply.account.tick);
            self.steer(now, reply, input_made_at, was_full);
            self.note_state(now, reply);
        }
    }

    /// Has the client predict for itself again, given the state of the last reply that it adopted.
    pub fn restore_states(&mut self, confirmed: &G::State) {
        self.prediction.iter_mut().for_each(|it| it.restore(&self.game, confirmed));
    }

    /// Something smaller that can play on for such a caller, if the client has nothing else to do.
    pub fn steady(&self) -> Option<Steady> {
        let only_plays = (self.login.is_none() && self.rejoin.is_none() && self.ending.is_none())
            && !self.is_prediction_suspended
            && self.prediction.as_ref()?.unplayed() == 0;
        self.connection.as_ref().filter(|_| only_plays)?.steady(&self.pace, &self.round_trip)
    }

    /// Catches up with it, given the `confirmed` tick with its input, the inputs after that, and when each was made.
    pub fn end_steady(
        &mut self,
        steady: Steady,
        (confirmed, input): (Tick, G::Input),
        inputs: impl Iterator<Item = (G::Input, Time)>,
    ) {
        if let (Some(connection), Some(prediction)) = (&mut self.connection, &mut self.prediction) {
            prediction.confirm_without_states(prediction.predicted_tick());
            (prediction.confirmed_tick, prediction.confirmed_input) = (confirmed, input);
            inputs.for_each(|(input, made_at)| prediction.push_without_states(made_at, input));
            connection.end_steady(&steady, prediction.predicted_tick());
        }
        (self.pace, self.round_trip) = (steady.pace, steady.round_trip);
    }

    /// Opens an Input that this client has just written, as the lab's cheats do to alter it. A compact
    /// one shows only its newest tick.
    pub fn open_own<'a>(&self, packet: &'a mut [u8]) -> Result<Inputs<'a>, Rejected> {
        let connection = self.connection.as_ref().ok_or(Rejected::Forged)?;
        let (uplink, confirmed) = (&connection.uplink, self.confirmed().map(|(tick, _)| tick));
        let header = Header::read(packet)?.expand(
            uplink.sent,
            confirmed.unwrap_or_default(),
            connection.route(),
        );
        let mut inputs = header.open(packet, &uplink.key, size_of::<G::Input>())?;
        uplink.options.widths.inspect(|widths| inputs.resolve(*widths, None));
        Ok(inputs)
    }

    /// The input that it has sent for the confirmed tick, unless a filler took that.
    pub fn confirmed_input(&self) -> Option<G::Input> {
        self.prediction.as_ref().map(|it| it.confirmed_input)
    }

    /// Stops building on the inputs that it has sent, and lets no reply do so. A cheat that sends others
    /// for the same ticks does not know which were applied.
    pub fn distrust_own_inputs(&mut self) {
        (self.options.predicts, self.options.widths) = (false, None);
        self.connection.iter_mut().for_each(|it| it.distrust_own_inputs());
    }

    /// The newest tick in the Input that it has just written, if another follows at once with the rest.
    pub fn continued_after(&self) -> Option<Tick> {
        self.connection.as_ref()?.repeats.continued_after()
    }

    /// Makes its next login pass for a new client's, as the lab's cheats do to get back in.
    pub fn forget_login(&mut self) {
        self.last_login = None;
    }

    /// The connection's key and counter, for encrypting packets that an honest client never would.
    /// A real cheater has these too; the lab's use them.
    pub fn uplink(&mut self) -> Option<&mut Uplink> {
        self.connection.as_mut().map(|connection| &mut connection.uplink)
    }
}
