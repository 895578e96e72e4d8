//! When a player is lean: a [`Lean`] then stands in for its client's states and for its checker.
//!
//! The real client still logs in, paces, sends, resends and probes, and the same meter times it.
//! Anything but an ordinary input or the expected reply first makes the player a real one again.
//! While its replies are prompt, a lean player is also [steady](super::steady), which is cheaper still.

use std::net::SocketAddr;

#[cfg(doc)]
use surefoot_check::Lean;
use surefoot_game::{Playtest, TICK, Tick, Time};
use surefoot_wire::Kind;
use surefoot_wire::notice::Notice;
use surefoot_wire::state::Form;

use super::VirtualUser;
use super::device::{Device, Session};
use super::meter::Meter;
use crate::stage::Stage;
use crate::tally::second_of;

/// A player becomes lean after so many replies in a row that it could have checked as a lean one.
/// Each change costs as much as several inputs, so it must be rare on any link.
const PLAIN_REPLIES: u8 = 8;

/// The share of the honest players on clean links that are lean. The rest are always real clients,
/// which alone try the client's decoder and its prediction, so they are at least a tenth.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "f64")]
pub struct LeanShare(f64);

impl LeanShare {
    /// From 0 to 0.9.
    pub fn get(self) -> f64 {
        self.0
    }

    /// Whether this place in a population is lean. Any first few places have no more than their share.
    pub(crate) fn includes(self, place: u32) -> bool {
        let among = |places: u32| (f64::from(places) * self.0) as u32;
        among(place + 1) > among(place)
    }
}

impl TryFrom<f64> for LeanShare {
    type Error = &'static str;

    fn try_from(share: f64) -> Result<Self, Self::Error> {
        let why = "the lean share must be from 0 to 0.9, so that a tenth stay real clients";
        (0.0..=0.9).contains(&share).then_some(LeanShare(share)).ok_or(why)
    }
}

impl std::str::FromStr for LeanShare {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().unwrap_or(f64::NAN).try_into()
    }
}

impl<G: Playtest> VirtualUser<G> {
    /// Lets its players be lean, if they are honest, on a clean link, and within `share`.
    pub fn allow_lean(&mut self, share: LeanShare) {
        let Device { link, cheat, .. } = &self.device;
        let is_allowed = link.is_none() && cheat.is_none() && share.includes(self.place);
        self.device.plain_replies = is_allowed.then_some(0);
    }

    /// Writes its first player's script, if that may be lean. Call it before its first turn.
    pub fn rehearse(&self, stage: &mut Stage<G>) {
        if self.device.plain_replies.is_some() {
            let (earlier, ours) = stage.ids.split_at(self.device.meter.population());
            let session = ours[0].pick(self.place, 0, earlier, &stage.fleet);
            let plays_for = Time::from(stage.scenario.duration()) - self.timetable.next_at();
            let steps = plays_for.div_duration_f64(TICK) as u64;
            stage.audit.rehearse(session, &self.device.bot, steps);
        }
    }

    /// Must come before anything but a turn or a datagram.
    #[inline]
    pub fn end_lean(&mut self, stage: &mut Stage<G>) {
        if self.device.lean.is_some() {
            self.device.end_lean(&mut self.sessions[self.current], stage);
        }
    }
}

impl<G: Playtest> Device<G> {
    /// Takes a datagram if the player is lean and it is the expected reply. Otherwise the player is
    /// left a real one, unless the client needs no state for the datagram.
    #[inline]
    pub(super) fn deliver_to_lean(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &mut [u8],
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) -> bool {
        let (Some(lean), Some(client)) = (&mut self.lean, &mut self.client) else { return false };
        // A packet is opened in place, and the client may have to open it again.
        packet.clone_into(&mut stage.packet);
        let (local, confirmed, epoch) = (self.rhythm.local(now), lean.confirmed(), lean.epoch());
        if let Some(heard) = self.heard
            && Kind::of(packet) == Ok(Kind::State)
            && let Ok(reply) = &mut client.open_reply(&mut stage.packet)
            && (heard.0 == from || reply.epoch > epoch)
            && lean.accepts_any(&mut stage.audit, now, reply, sent_at(&self.meter))
        {
            if reply.epoch > epoch {
                session.checker.note_lean_takeover(from, reply.account.tick);
            }
            if lean.confirmed() > confirmed {
                client.confirm_without_states(local, reply);
            } else {
                // A client looks at no state for a reply that it cannot adopt.
                _ = client.handle_datagram(local, from, packet, |_| {});
            }
            if reply.needs_prediction_from(confirmed) {
                reply.form = Form::Digest;
            }
            if !reply.is_useless_from(confirmed) {
                self.meter.heard(now, reply, &mut stage.books);
            }
            stage.books.tally.populations[self.meter.population()].states_checked += 1;
            stage.books.tally.lean_states += 1;
            if self.lean.as_ref().is_some_and(|it| it.confirmed() > confirmed)
                && heard != (from, second_of(now))
            {
                self.locate(now, from, session, stage);
            }
            return true;
        }
        // A crash or a stall brings one of these to a whole crowd at once.
        let needs_no_state = match Kind::of(packet) {
            Ok(Kind::Notice) => matches!(
                self.key().map(|key| Notice::open(&mut stage.packet, &key)),
                Some(Ok(Notice::Route(_) | Notice::Burst | Notice::Moved(..)))
            ),
            kind => matches!(kind, Ok(Kind::PathChallenge | Kind::Directory)),
        };
        if !needs_no_state {
            self.end_lean(session, stage);
        }
        false
    }

    /// Makes the player lean, if it may be, and the datagram that its client has just taken was the
    /// last of enough plain replies.
    #[inline]
    pub(super) fn consider_lean(
        &mut self,
        was_plain_reply: bool,
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) {
        let (Some(count), Some(client)) = (&mut self.plain_replies, &self.client) else { return };
        *count = if was_plain_reply { *count % PLAIN_REPLIES + 1 } else { 0 };
        // The check of views needs every saved state.
        if *count == PLAIN_REPLIES && session.page.is_none() {
            let client = (self.client_id, client);
            self.lean = session.checker.begin_lean(&mut stage.audit, client, &self.bot);
        }
    }

    /// Has the bot make one input, if the player is lean. Returns its tick.
    #[inline]
    pub(super) fn make_lean_input(
        &mut self,
        local: Time,
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) -> Option<Tick> {
        let lean = self.lean.as_mut()?;
        lean.make_input(&mut stage.audit, || &mut session.checker);
        let input = *lean.unconfirmed().next_back()?;
        let tick = self.client.as_mut().and_then(|it| it.push_without_states(local, input));
        Some(tick.expect("the client had asked for an input"))
    }

    #[cold]
    fn end_lean(&mut self, session: &mut Session<G>, stage: &mut Stage<G>) {
        if let (Some(lean), Some(client)) = (self.lean.take(), &mut self.client) {
            let heard_at = self.meter.progress_at().unwrap_or_default();
            self.bot =
                session.checker.end_lean(&mut stage.audit, (lean, heard_at), sent_at(&self.meter));
            client
                .restore_states(session.checker.saved().expect("a lean player has had a state").1);
        }
    }
}

fn sent_at(meter: &Meter) -> impl Fn(Tick) -> Time {
    |tick| meter.sent_at(tick).expect("the meter waits for all that a lean player does")
}
