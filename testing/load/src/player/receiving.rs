//! From the wire to a device's client, its checker and its meter.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_client::{Client, Ending, Event, Refusal};
use surefoot_game::{Playtest, Time};
use surefoot_wire::notice::Notice;
use surefoot_wire::parts::is_part;
use surefoot_wire::state::Form;
use surefoot_wire::{Key, Kind};

use super::device::{Answered, Device, Purpose, Session};
use crate::link::Way;
use crate::scenario::Behaviour;
use crate::stage::{RECOVERY, Stage, overlapping};
use crate::tally::second_of;

/// T5: whoever was online within this is never refused to keep a reserve.
const RETURNING_WITHIN: Duration = Duration::from_secs(60);

impl<G: Playtest> Device<G> {
    /// A datagram is at the real socket.
    #[inline]
    pub fn receive(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &mut [u8],
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) {
        stage.books.tally.populations[self.meter.population()].traffic.received(packet);
        if now < self.down_until || !self.fits(from, packet, stage) {
            return;
        }
        if self.deliver_to_lean(now, from, packet, session, stage) {
            return;
        }
        let Some(link) = &mut self.link else {
            return self.deliver(now, from, packet, session, stage);
        };
        let exits = link.enter(now, Way::Down, from, packet);
        self.joining.iter_mut().for_each(|joining| joining.passed(now, Way::Down, exits));
        let key = self.client.as_mut().and_then(Client::uplink).map(|uplink| uplink.key);
        let joined = key.filter(|_| is_part(packet)).map(|key| link.reassembly.add(packet, &key));
        let packet = match joined {
            None => packet,
            Some(Ok(Some(state))) => &mut { state },
            Some(_) => return,
        };
        if Kind::of(packet) == Ok(Kind::State)
            && let Some(Ok(reply)) = self.client.as_ref().map(|client| client.open_reply(packet))
        {
            self.meter.answered(now, reply.account.tick);
        }
    }

    /// A datagram has crossed the emulated link, if there is one.
    #[inline]
    pub(super) fn deliver(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &mut [u8],
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) {
        if self.cheat.is_some() && self.refuses_to_hear(packet) {
            return;
        }
        let Some(client) = &mut self.client else { return };
        if let Some(heard) = self.joining.as_mut().and_then(|it| it.heard.as_mut()) {
            heard.note(now, packet);
        }
        let (meter, id) = (&mut self.meter, self.client_id);
        let was_playing = self.joining.is_none();
        let checked_before = stage.audit.findings().states_checked;
        let (mut adopted, mut was_corrected, mut refusal) = (false, false, None);
        let (mut is_plain, confirmed) = (false, client.confirmed().map(|(tick, _)| tick));
        // A packet that does not open is an old connection's, or a stray.
        _ = client.handle_datagram(self.rhythm.local(now), from, packet, |event| {
            session.checker.client_event(&mut stage.audit, now, id, from, &event);
            // Each connection numbers its Parts afresh.
            if let (Event::Joined, Some(link)) = (&event, &mut self.link) {
                link.reassembly = Default::default();
            }
            match event {
                // The inputs that it answers wait for a later state, as their client does.
                Event::Heard(reply, _) if confirmed.is_some_and(|it| reply.is_useless_from(it)) => {
                }
                Event::Heard(reply, as_predicted) => {
                    meter.heard(now, reply, &mut stage.books);
                    is_plain = as_predicted.is_some()
                        && reply.form == Form::Steps
                        && reply.marks.is_empty();
                }
                Event::Confirmed { corrected, .. } => {
                    (adopted, was_corrected) = (true, corrected);
                    // Once play has ended no input is made, so fillers are bound to come.
                    if corrected && now < stage.scenario.duration().into() {
                        meter.corrected(now, &mut stage.books);
                    }
                }
                Event::ProgressLost { .. } => {
                    stage.books.tally.populations[meter.population()].progress_lost += 1;
                }
                Event::Refused { why, .. } => refusal = Some(why),
                Event::Ended(Ending::Quarantined) => self.is_quarantined = true,
                Event::Joined if was_playing => meter.logged_out(now, &mut stage.books),
                Event::Joined | Event::Ended(_) => {}
            }
        });
        if let Some((tick, _)) = client.predicted() {
            session.checker.predicted(&mut stage.audit, id, tick);
        }
        if stage.game.contact().is_some() && !adopted {
            session.checker.offers_held(&mut stage.audit, client.offers());
        }
        if let Some(page) = session.page.as_ref().filter(|_| adopted) {
            page.note_saved(now, &*stage.game, (id, &*client), was_corrected);
        }
        let checked = stage.audit.findings().states_checked - checked_before;
        stage.books.tally.populations[meter.population()].states_checked += checked;
        if adopted && self.heard != Some((from, second_of(now))) {
            self.locate(now, from, session, stage);
        }
        if adopted && self.joining.is_some() {
            self.admitted(now, session, stage);
        }
        if let Some(why) = refusal {
            self.refused(now, why, session, stage);
        }
        self.consider_lean(is_plain, session, stage);
    }

    pub(super) fn key(&mut self) -> Option<Key> {
        self.client.as_mut().and_then(Client::uplink).map(|uplink| uplink.key)
    }

    /// One of two clients plays on when it is told that the other has replaced it.
    fn refuses_to_hear(&mut self, packet: &[u8]) -> bool {
        if self.cheat.as_ref().is_none_or(|cheat| cheat.behaviour != Behaviour::TwoClients) {
            return false;
        }
        self.client.iter_mut().for_each(Client::forget_login);
        let is_replaced = |key| Notice::open(&mut packet.to_vec(), &key) == Ok(Notice::Replaced);
        Kind::of(packet) == Ok(Kind::Notice) && self.key().is_some_and(is_replaced)
    }

    /// Notes which server answers, and counts the session there once a second.
    pub(super) fn locate(
        &mut self,
        now: Time,
        from: SocketAddr,
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) {
        session.played_at = Some(now);
        let last_second = self.heard.replace((from, second_of(now))).map(|(_, second)| second);
        self.meter.served.locate((last_second, second_of(now)), from, session.id, stage);
    }

    fn admitted(&mut self, now: Time, session: &mut Session<G>, stage: &mut Stage<G>) {
        self.count_join(now, Answered::WithState, stage);
        if self.joining.take().is_some_and(|joining| joining.purpose == Purpose::ReadBack) {
            return;
        }
        let is_first = !std::mem::replace(&mut session.has_joined, true);
        let players = &mut stage.books.tally.populations[self.meter.population()];
        players.sessions_joined += u64::from(is_first);
        self.rhythm.start(now);
        self.meter.start(now, session.id);
        for strike in overlapping(&stage.books.strikes, now, now) {
            let is_hit =
                self.meter.served.server.is_some_and(|server| strike.servers.contains(&server));
            if is_hit && now < strike.at + RECOVERY {
                self.meter.struck(strike, true);
            }
        }
    }

    fn refused(&mut self, now: Time, why: Refusal, session: &mut Session<G>, stage: &mut Stage<G>) {
        // The read-back brings back everybody who has ever played, which may be many times the room.
        let is_read_back = self.joining.as_ref().is_some_and(|it| it.purpose == Purpose::ReadBack);
        // A cap on sessions is no reserve, and holds for everyone.
        if why == Refusal::Full
            && !is_read_back
            && session.played_at.take().is_some_and(|at| now - at < RETURNING_WITHIN)
        {
            let joins = &mut stage.books.tally.populations[self.meter.population()].joins;
            joins.refused_returning += u64::from(stage.scenario.seats.is_none());
            // A client that logs in again by itself has no login of the harness's to be judged by.
            joins.refused += u64::from(self.joining.is_none());
        }
        let is_short = stage.books.throttles(now, now).any(|it| it.leaves_no_room);
        let offered = stage.scenario.offered_by(now - Time(0), &stage.sizes);
        let has_room = !is_short && stage.fleet.surely_has_room_for(offered);
        let deserved = why == Refusal::Full && !has_room;
        self.count_join(now, Answered::WithRefusal { deserved }, stage);
        self.joining.iter_mut().for_each(|joining| joining.was_refused = true);
    }
}
