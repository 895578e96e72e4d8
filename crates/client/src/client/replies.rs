//! What a client does with a state: it reconciles its prediction, and sets its pace.

use bytemuck::bytes_of;
use surefoot_game::{Game, Tick, Time};
use surefoot_wire::parts::is_part;
use surefoot_wire::state::{Form, MAX_SEND_EVERY, Newest, Reply, is_compact};
use surefoot_wire::{Epoch, Rejected, TimeRate};

use crate::connection::Connection;
use crate::login::Login;
use crate::pace::expected_spare;
use crate::prediction::Prediction;
use crate::{AsPredicted, Event, slow_motion};

use super::Client;

impl<G: Game> Client<G> {
    #[inline]
    pub(super) fn handle_state(
        &mut self,
        now: Time,
        packet: &mut [u8],
        on_event: &mut impl FnMut(Event),
    ) -> Result<(), Rejected> {
        let mut joined;
        let packet = match &mut self.connection {
            Some(link) if is_part(packet) => {
                joined = link.reassembly.add(packet, &link.uplink.key)?;
                let Some(state) = &mut joined else { return Ok(()) };
                state
            }
            _ => packet,
        };
        let has_short_tag = is_compact(packet);
        let reply = self.open_reply(packet).inspect_err(|_| {
            let link = self.connection.as_mut().filter(|_| has_short_tag);
            link.into_iter().for_each(Connection::note_short_tag_failure);
        })?;
        if let Some((confirmed, _)) = self.confirmed().filter(|it| reply.account.tick < it.0)
            && self.connection.as_ref().is_some_and(|it| it.newest_reply == Newest::default())
        {
            // A connection's first state is no replay, so this cluster has never had our player.
            (self.prediction, self.follows_loss) = (None, false);
            let resumed = reply.account.tick;
            on_event(Event::ProgressLost { confirmed: Some(confirmed), resumed });
        }
        match self.confirmed().is_some_and(|(tick, _)| reply.needs_prediction_from(tick)) {
            true => self.handle_digest(now, reply, on_event),
            false => self.handle_reply(now, &reply, on_event),
        }
    }

    /// A digest that matches the prediction is as good as the whole state. After one that does not,
    /// the client asks for states, until one of them needs no correction.
    fn handle_digest(
        &mut self,
        now: Time,
        reply: Reply,
        on_event: &mut impl FnMut(Event),
    ) -> Result<(), Rejected> {
        let state = self.prediction.as_ref().and_then(|it| it.matching(&self.game, &reply));
        match (state, &mut self.connection) {
            (Some(state), _) => {
                let whole =
                    Reply { form: Form::Whole, since: None, payload: bytes_of(&state), ..reply };
                return self.handle_reply(now, &whole, on_event);
            }
            (None, Some(connection)) => connection.wants_state = true,
            _ => {}
        }
        self.handle_reply(now, &reply, on_event)
    }

    fn handle_reply(
        &mut self,
        now: Time,
        reply: &Reply,
        on_event: &mut impl FnMut(Event),
    ) -> Result<(), Rejected> {
        let can_adopt = self.prediction.as_ref().is_some_and(|it| it.can_adopt(reply));
        if !can_adopt {
            on_event(Event::Heard(reply, None));
        }
        let tick = reply.account.tick;
        let is_newest = self.connection.as_mut().is_some_and(|link| link.is_newest(now, reply));
        match &mut self.prediction {
            // An old or replayed state says nothing of how the owner is now.
            Some(prediction) if tick < prediction.confirmed_tick => return Ok(()),
            Some(prediction) if can_adopt => {
                let (confirmed, was_full) = (prediction.confirmed_tick, prediction.is_full());
                let was_paused = prediction.is_paused();
                let is_new_era = tick.era() != confirmed.era();
                let contradicts = !is_new_era && prediction.is_contradicted_by(reply);
                let reconciled = prediction.reconcile(&self.game, reply);
                let (from, state) = (confirmed, bytes_of(prediction.confirmed.state()));
                let changed = reconciled.as_ref().ok().and_then(|it| it.as_predicted);
                let as_predicted = changed.map(|changed| AsPredicted { from, state, changed });
                on_event(Event::Heard(reply, as_predicted));
                let Ok(reconciled) = reconciled else {
                    self.recover_from(reply);
                    return Err(Rejected::Malformed);
                };
                self.connection.iter_mut().for_each(|it| it.needs_whole_state = false);
                if was_paused && !prediction.is_paused() {
                    self.pace.end_pause(now, &reply.account, prediction.predicted_tick());
                }
                self.steer(now, reply, reconciled.input_made_at, was_full);
                match (reconciled.correction_mm, &mut self.connection) {
                    (Some(jump_mm), _) => self.smoothing.absorb(now, jump_mm),
                    (None, Some(connection)) => connection.wants_state = false,
                    (None, None) => {}
                }
                let is_cut_off = self.follows_loss
                    || confirmed > self.continues_from
                    || (confirmed > Tick(0) && confirmed.era() < self.last_loss);
                if (is_new_era && is_cut_off) || contradicts {
                    on_event(Event::ProgressLost { confirmed: Some(confirmed), resumed: tick });
                }
                on_event(Event::Confirmed { tick, corrected: reconciled.correction_mm.is_some() });
            }
            Some(_) if !is_newest => return Ok(()),
            Some(prediction) if prediction.is_full() => {}
            Some(prediction) => {
                self.pace.observe(&reply.account, prediction.predicted_tick(), &self.round_trip)
            }
            None if reply.since.is_none() => {
                let prediction = self.prediction.insert(Prediction::starting_from(reply)?);
                let past = self.pace.restart(now, &reply.account, &self.round_trip);
                prediction.skip(&self.game, now, past);
                if std::mem::take(&mut self.follows_loss) {
                    on_event(Event::ProgressLost { confirmed: None, resumed: tick });
                }
                on_event(Event::Confirmed { tick, corrected: false });
            }
            None => return Ok(()),
        }
        self.note_state(now, reply);
        Ok(())
    }

    /// Sets the pace by a reply that has been adopted. `input_made_at` is `None` if the server got to
    /// its tick first.
    #[inline]
    pub(super) fn steer(
        &mut self,
        now: Time,
        reply: &Reply,
        input_made_at: Option<Time>,
        was_full: bool,
    ) {
        let Some(prediction) = &mut self.prediction else { return };
        if was_full {
            let predicted = prediction.predicted_tick();
            let spare = expected_spare(&reply.account, predicted, self.round_trip.least());
            self.pace.end_wait_for_room(now, &reply.account, spare, predicted);
        }
        match input_made_at {
            None => {
                let past = self.pace.restart(now, &reply.account, &self.round_trip);
                prediction.skip(&self.game, now, past);
            }
            // A filler may have reached such a tick sooner than our packet did.
            Some(_) if was_full || reply.account.tick <= prediction.unplayed_until => {}
            Some(made_at) => self.round_trip.measure(now, made_at),
        }
        self.pace.observe(&reply.account, prediction.predicted_tick(), &self.round_trip);
    }

    /// The owner has been heard, so the connection works.
    #[inline]
    pub(super) fn note_state(&mut self, now: Time, reply: &Reply) {
        self.round_trip.skipped_ticks = reply.account.skipped_ticks;
        if reply.account.rate.is_slow() || self.round_trip.is_in_slow_motion() {
            let (account, round_trip) = (&reply.account, self.round_trip.least());
            let predicted = self.prediction.as_ref().map(Prediction::predicted_tick);
            self.follow_rate(
                now,
                (account.rate, false),
                predicted.map(|it| expected_spare(account, it, round_trip)),
            );
        }
        if let (Some(connection), Some(prediction)) = (&mut self.connection, &self.prediction) {
            let waited = connection.owners_share(now, prediction.waited_ns(now));
            connection.state_heard(now, self.round_trip.gap(waited));
        }
        if std::mem::take(&mut self.is_prediction_suspended) {
            self.pace.resume(now);
        }
        self.drop_needless_login();
    }

    /// The owner is overloaded, and has no state to say so in.
    #[cold]
    pub(super) fn note_stall(&mut self, now: Time, rate: TimeRate, order: (Epoch, u32)) {
        if self.connection.as_mut().is_some_and(|it| it.stall_heard(now, rate, order)) {
            self.round_trip.skipped_ticks = MAX_SEND_EVERY - 1;
            self.follow_rate(now, (rate, true), None);
            if self.connection.as_ref().is_some_and(|it| !it.seems_closed(now)) {
                self.drop_needless_login();
                self.login.iter_mut().for_each(|it| it.put_off(now, slow_motion::PATIENCE));
            }
        }
    }

    #[cold]
    fn follow_rate(&mut self, now: Time, (rate, is_stalled): (TimeRate, bool), spare: Option<i32>) {
        let gap = slow_motion::draw_gap(rate, &mut self.entropy).subsec_nanos();
        self.round_trip.rate = rate;
        self.round_trip.slow_gap_ns = if rate.is_slow() || is_stalled { gap } else { 0 };
        self.connection.iter_mut().for_each(|it| it.set_rate(rate, is_stalled));
        self.pace.follow_rate(now, rate, spare);
    }

    /// A state has come on the old connection.
    #[inline]
    fn drop_needless_login(&mut self) {
        // If only the way up is cut, states tell of fillers, and a login may find a way round.
        let is_answered = self.connection.as_ref().is_none_or(Connection::is_answered);
        // One that has been refused for good will replace nothing, whatever it has sent.
        let is_harmless = |login: &Login| !login.is_committed() || login.send_at.is_none();
        if is_answered && self.login.as_deref().is_some_and(is_harmless) {
            self.drop_login();
        }
    }

    /// A reply has not given the state that it should. The states and the ticks are as they were.
    #[cold]
    fn recover_from(&mut self, reply: &Reply) {
        let Some(connection) = &mut self.connection else { return };
        match reply.form {
            // Either the prediction is wrong or the extrapolation is. A digest will tell which.
            Form::Steps if reply.digest.is_none() => connection.wants_state = true,
            // The owner's extrapolation only has the same fingerprint as ours. Ask for deltas.
            Form::Steps => {
                (self.extrapolation, connection.uplink.extrapolation) = (0, 0);
                connection.wants_state = true;
            }
            // Only a broken server sends such a delta.
            _ => connection.needs_whole_state = true,
        }
    }
}
