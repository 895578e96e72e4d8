//! How a client logs in, and logs in again beside a connection that has gone silent.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Game, Time};
use surefoot_wire::input::Uplink;
use surefoot_wire::join::{Answer, Dismissal, Refusal, StatelessReject};
use surefoot_wire::notice::Reset;
use surefoot_wire::{Rejected, Token};

use crate::connection::Connection;
use crate::login::{Login, Outcome};
use crate::rejoin::Rejoin;
use crate::{Ending, Event};

use super::Client;

impl<G: Game> Client<G> {
    pub(super) fn start_login(&mut self, now: Time) {
        let known = self.connection.as_ref().map_or(&[][..], Connection::endpoints);
        // It may be the only one within reach, and there is no time to find it a second time.
        let challenger = self.rejoin.as_ref().and_then(|it| it.challenger);
        let others = self.all_endpoints().into_iter().filter(|endpoint| !known.contains(endpoint));
        let (named, spares): (Vec<_>, _) =
            others.partition(|it| self.token.endpoints.contains(it) || Some(*it) == challenger);
        let mut endpoints = [known, &named].concat();
        endpoints.sort_by_key(|it| Some(*it) != challenger);
        let mut login = Login::new(now, endpoints, &mut self.entropy);
        login.spares = spares;
        login.follows_cookie = self.login.as_deref().is_some_and(Login::is_committed);
        login.follows_overload = self.round_trip.skipped_ticks > 0;
        login.silent_leader = self.connection.as_ref().and_then(|it| it.silent_owner(now));
        login.resumes = self.last_login.as_deref().map(|(_, stamp)| *stamp);
        self.login.iter().for_each(|old| login.continue_search(old));
        (self.login, self.rejoin) = (Some(Box::new(login)), None);
    }

    /// The token's, and then the directory's.
    fn all_endpoints(&self) -> Vec<SocketAddr> {
        let Token { endpoints, relayed, .. } = &*self.token;
        let others =
            self.directory.1.servers.iter().filter(|it| !relayed && !endpoints.contains(it));
        endpoints.iter().chain(others).copied().collect()
    }

    #[cold]
    pub(super) fn poll_rejoin(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        if self.rejoin.as_ref().is_some_and(|it| it.send_at() > now) {
            return None;
        }
        let endpoints = self.all_endpoints();
        let (login, entropy) = (*self.last_login.as_deref()?, &mut *self.entropy);
        let rejoin = self.rejoin.get_or_insert_with(|| Box::new(Rejoin::new(now, login, entropy)));
        let connection = self.connection.as_ref()?;
        rejoin.poll_transmit(
            now,
            (*self.identity, &self.token),
            (&endpoints, connection),
            entropy,
            out,
        )
    }

    pub(super) fn handle_join_answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &mut [u8],
        on_event: &mut impl FnMut(Event),
    ) -> Result<(), Rejected> {
        let (echo, answer) = Answer::open(packet, &self.token.key)?;
        if let (Some(rejoin), Some(connection)) = (&mut self.rejoin, &mut self.connection)
            && rejoin.attempt == echo.attempt
        {
            rejoin.handle(now, echo, answer, connection);
            return Ok(());
        }
        let awaited = self.login.as_mut().filter(|login| login.attempt == echo.attempt);
        if let Some(login) = awaited
            && login.is_news(echo.sent_ms, &answer)
        {
            if let (Answer::Challenge { .. }, Some(old)) = (&answer, &mut self.connection)
                && !login.is_committed()
                && old.is_vouched_for(now, from)
            {
                self.drop_login();
                return Ok(());
            }
            login.measure(now, echo.sent_ms);
            let outcome = login.handle(now, from, &self.token, answer);
            let is_welcome = matches!(outcome, Outcome::Welcomed { .. });
            let mut early = std::mem::take(&mut login.early_packets);
            self.handle_outcome(now, from, outcome, on_event);
            for packet in early.iter_mut().filter(|it| is_welcome && !it.is_empty()) {
                _ = self.handle_state(now, packet, on_event);
            }
        }
        Ok(())
    }

    /// A refusal must not outlast the login that it was for.
    #[cold]
    pub(super) fn drop_login(&mut self) {
        (self.login, self.refusal) = (None, None);
    }

    pub(super) fn handle_stateless_reject(
        &mut self,
        now: Time,
        from: SocketAddr,
        StatelessReject { attempt, why }: StatelessReject,
        on_event: &mut impl FnMut(Event),
    ) {
        // It is not encrypted, so it may delay the next request, once, but never end a login.
        let plausible =
            !matches!(why, Refusal::Expired | Refusal::Superseded | Refusal::Quarantined);
        let awaited = |login: &Login| login.attempt == attempt && login.unanswered;
        if plausible && self.login.as_deref().is_some_and(awaited) {
            let outcome = Outcome::Refused(why, Duration::ZERO);
            self.handle_outcome(now, from, outcome, on_event);
        }
    }

    fn handle_outcome(
        &mut self,
        now: Time,
        from: SocketAddr,
        outcome: Outcome,
        on_event: &mut impl FnMut(Event),
    ) {
        match (outcome, &mut self.login) {
            (
                Outcome::Welcomed {
                    uplink,
                    route,
                    stamp,
                    follows_loss,
                    address,
                    continues_from,
                    last_loss,
                },
                Some(login),
            ) => {
                self.last_login = Some(Box::new((login.attempt, stamp)));
                (self.follows_loss, self.continues_from) = (follows_loss, continues_from);
                (self.last_loss, self.directory.0) = (last_loss, Default::default());
                self.round_trip.of_handshake = login.round_trip;
                let relays = self.token.relayed.then(|| self.token.endpoints.clone());
                let uplink =
                    Uplink { extrapolation: self.extrapolation, options: self.options, ..uplink };
                let mut connection =
                    Connection::new(now, uplink, (route, address), relays, login.round_trip);
                connection.welcomed_by(from);
                if let Some(old) = &self.connection {
                    connection.addresses = old.addresses.after_login(address);
                }
                connection.repeats.input_bytes = size_of::<G::Input>() as u64;
                connection.repeats.is_slowed = self.round_trip.skipped_ticks > 0;
                connection.set_rate(self.round_trip.rate, self.round_trip.is_in_slow_motion());
                self.connection = Some(connection);
                self.drop_login();
                on_event(Event::Joined);
            }
            (Outcome::Dismissed(Dismissal::Replaced), _) => self.end(Ending::Replaced, on_event),
            (Outcome::Dismissed(Dismissal::Kicked), _) => self.end(Ending::Kicked, on_event),
            // If it tried again, it would resend the failing input as soon as it was released.
            (Outcome::Refused(Refusal::Quarantined, _), _) => {
                self.end(Ending::Quarantined, on_event)
            }
            (Outcome::Refused(why, asked), Some(login)) => {
                let retry_after = login.refused(now, why, asked, &mut self.entropy);
                self.refusal = Some(why);
                on_event(Event::Refused { why, retry_after });
            }
            _ => {}
        }
    }

    /// The servers may be gone before a login could be refused, so the notice stands for that refusal.
    pub(super) fn await_patch(&mut self, now: Time, on_event: &mut impl FnMut(Event)) {
        if self.login.is_none() {
            self.start_login(now);
        }
        (self.refusal, self.is_prediction_suspended) = (Some(Refusal::Patching), true);
        let login = self.login.as_mut().expect("it was just started");
        let retry_after = login.refused(now, Refusal::Patching, Duration::ZERO, &mut self.entropy);
        on_event(Event::Refused { why: Refusal::Patching, retry_after });
    }

    /// The old connection runs on beside the login, so a forged reset ends nothing.
    pub(super) fn handle_reset(&mut self, now: Time, from: SocketAddr, reset: Reset) {
        if self.connection.as_mut().is_some_and(|connection| connection.reset_heard(now, reset)) {
            if self.login.is_none() {
                self.start_login(now);
            }
            if let Some(login) = &mut self.login {
                login.hurry(now, from);
            }
            self.is_prediction_suspended = true;
        }
    }
}
