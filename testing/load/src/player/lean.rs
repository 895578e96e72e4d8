//! A lean player's turn: a [`Lean`] stands in for its client's prediction and for its checker.
//!
//! The client's own connection still paces, sends, resends and probes, and the same meter times it.
//! Anything but an ordinary turn or the expected reply first makes the player a real one again.

use std::mem::offset_of;
use std::net::SocketAddr;

use surefoot_check::{Audit, Lean};
use surefoot_client::{Client, MAX_UNCONFIRMED};
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Playtest, Time, prefetch_start};
use surefoot_wire::Kind;
use surefoot_wire::lanes::{Opened, Opener};
use surefoot_wire::state::Reply;

use super::device::{Device, HITCH, Session};
use super::meter::Meter;
use super::rhythm::Rhythm;
use super::{Phase, VirtualUser};
use crate::DeviceAddress;
use crate::batch::Batch;
use crate::stage::{Books, Stage};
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

    /// Must come before anything but the methods below.
    #[inline]
    pub fn end_lean(&mut self, stage: &mut Stage<G>) {
        if self.is_lean() {
            self.device.end_lean(&mut self.sessions[self.current], stage);
        }
    }

    #[inline]
    pub fn is_lean(&self) -> bool {
        self.device.lean.is_some()
    }

    /// Starts to load as much of the virtual user as a lean player's turn touches.
    #[inline]
    pub fn prefetch_lean(&self) {
        prefetch_start(self, offset_of!(Self, device.client) + Client::<G>::SENDER_BYTES);
    }

    /// Gives a lean player's reply a place in `opener`.
    #[inline]
    pub fn expect_reply(&mut self, packet: &[u8], opener: &mut Opener, place: usize) {
        if let Some(sender) = self.device.client.as_mut().and_then(Client::sender) {
            sender.expect_reply(packet, opener, place);
        }
    }

    /// Takes a datagram, if the player is lean and it is the expected reply. Otherwise it changes nothing.
    #[inline(always)]
    pub fn receive_lean(
        &mut self,
        now: Time,
        (to, from): (DeviceAddress, &SocketAddr),
        (packet, opened): (&[u8], Option<Opened>),
        stage: &mut Stage<G>,
    ) -> Option<()> {
        let Device { lean, device_address, mtu, heard, rhythm, meter, client, .. } =
            &mut self.device;
        let (lean, client) = (lean.as_mut()?, client.as_mut()?);
        let (_, second) = *heard.as_ref().filter(|(last, _)| last == from)?;
        if to != *device_address || !mtu.carries(*from, packet) {
            return None;
        }
        let Stage { audit, books, packet: copy, .. } = stage;
        let mut player = Parts { lean, client, rhythm, meter };
        // Apart from the other, the usual reply's many constant fields cost nothing.
        match player.client.sender()?.open_usual(packet, (opened, copy), player.lean.confirmed()) {
            Some(reply) => player.adopt(now, &reply, audit, books)?,
            None => player.adopt_unusual(now, packet, audit, books)?,
        }
        let players = &mut stage.books.tally.populations[meter.population()];
        players.traffic.received(packet);
        players.states_checked += 1;
        stage.books.tally.lean_states += 1;
        if second != second_of(now) {
            self.device.locate(now, *from, &mut self.sessions[self.current], stage);
        }
        Some(())
    }

    /// Does all that is due, and returns the next deadline, if the player is lean and can stay so.
    /// Otherwise it leaves the rest of the turn to [`VirtualUser::run`].
    #[inline]
    pub fn run_lean(&mut self, now: Time, stage: &mut Stage<G>, out: &mut Batch) -> Option<Time> {
        let Device { lean, device_address, mtu, rhythm, meter, client, .. } = &mut self.device;
        let (lean, mut sender) = (lean.as_mut()?, client.as_mut()?.sender()?);
        let (next_act, local_now) = (self.timetable.next_at(), rhythm.local(now));
        if self.phase != Phase::Playing || next_act <= now || sender.needs_client(local_now) {
            return None;
        }
        let checker = &mut self.sessions[self.current].checker;
        loop {
            let (frame, local) = (rhythm.next_frame, rhythm.local(rhythm.next_frame));
            if frame <= now {
                let mut due = sender.next_input_at(local);
                if rhythm.is_overtaken(local, due) {
                    return None;
                }
                while due <= local {
                    if lean.unconfirmed().len() + 1 >= MAX_UNCONFIRMED {
                        return None;
                    }
                    let tick = lean.make_input(&mut stage.audit, checker);
                    sender.input_made(local, oldest(meter, rhythm));
                    due = sender.next_input_at(local);
                    meter.made(tick, frame, now, !(due <= local && rhythm.clumps));
                }
                rhythm.take_frame(now);
            }
            let is_last = rhythm.next_frame > now;
            while (is_last || now < frame + HITCH) && sender.has_packet_due(local_now) {
                let oldest = oldest(meter, rhythm);
                let (unconfirmed, start) = (lean.unconfirmed().map(bytes_of), out.bytes.len());
                let buffer = (&mut out.bytes, Some(&mut out.unencrypted));
                let endpoint =
                    sender.transmit(local_now, (lean.confirmed(), oldest), unconfirmed, buffer);
                let (Some(endpoint), packet) = (endpoint, &out.bytes[start..]) else { break };
                let traffic = &mut stage.books.tally.populations[meter.population()].traffic;
                let repeats =
                    if Kind::of(packet) == Ok(Kind::Input) { rhythm.repeats() } else { 0 };
                for _ in 0..1 + repeats {
                    if mtu.carries(endpoint, packet) {
                        traffic.sent(packet);
                        out.datagrams.push((*device_address, endpoint, start..out.bytes.len()));
                    } else {
                        traffic.too_large += 1;
                    }
                }
            }
            if is_last {
                let transmit = rhythm.real(sender.next_transmit_at());
                return Some(transmit.min(rhythm.next_frame).min(next_act));
            }
        }
    }
}

/// What a reply changes of a lean player.
struct Parts<'a, G: Playtest> {
    lean: &'a mut Lean<G>,
    client: &'a mut Client<G>,
    rhythm: &'a Rhythm,
    meter: &'a mut Meter,
}

impl<G: Playtest> Parts<'_, G> {
    /// Takes the reply, if it is the expected one.
    #[inline(always)]
    fn adopt(
        &mut self,
        now: Time,
        reply: &Reply,
        audit: &mut Audit<G>,
        books: &mut Books,
    ) -> Option<()> {
        let Parts { lean, client, rhythm, meter } = self;
        let (confirmed, sent_at) = (lean.confirmed(), |nth| meter.unsettled(nth).map(|it| it.1));
        let (newest, _) =
            meter.unsettled(reply.account.tick.0.checked_sub(confirmed.0 + 1)? as usize)?;
        let mut sender = client.sender()?;
        lean.accepts(audit, now, reply, (0..).map_while(sent_at)).then_some(())?;
        meter.heard_expected(now, reply.account.tick, books);
        let waiting = (lean.predicted(), oldest(meter, rhythm));
        sender.confirm(rhythm.local(now), (reply, rhythm.local(newest)), waiting);
        Some(())
    }

    /// The same for a datagram that may be a State with a long header.
    #[cold]
    #[inline(never)]
    fn adopt_unusual(
        mut self,
        now: Time,
        packet: &[u8],
        audit: &mut Audit<G>,
        books: &mut Books,
    ) -> Option<()> {
        let mut copy = (Kind::of(packet) == Ok(Kind::State)).then(|| packet.to_vec())?;
        let reply = self.client.open_reply(&mut copy).ok()?;
        self.adopt(now, &reply, audit, books)
    }
}

/// When the oldest unconfirmed input was made, by the player's clock.
#[inline(always)]
fn oldest(meter: &Meter, rhythm: &Rhythm) -> Option<Time> {
    meter.unsettled(0).map(|(scheduled, _)| rhythm.local(scheduled))
}

impl<G: Playtest> Device<G> {
    /// Makes the player lean, if it may be, and the datagram that its client has just taken was the
    /// last of enough plain replies.
    #[inline]
    pub(super) fn consider_lean(
        &mut self,
        now: Time,
        was_plain_reply: bool,
        session: &mut Session<G>,
        stage: &mut Stage<G>,
    ) {
        let (Some(count), Some(client)) = (&mut self.plain_replies, &self.client) else { return };
        *count = if was_plain_reply { *count % PLAIN_REPLIES + 1 } else { 0 };
        let unconfirmed = || Some(client.predicted()?.0.since(client.confirmed()?.0) as usize);
        // The check of views needs every saved state, and a wiretap each packet as it is written.
        if *count == PLAIN_REPLIES
            && (session.page.is_none() && !stage.wiretap.listens())
            && self.silent_until.max(self.down_until) <= now.min(self.rhythm.next_frame)
            && (client.only_plays() && unconfirmed() == Some(self.meter.all_unsettled().count()))
        {
            let client = (self.client_id, client);
            self.lean = session.checker.begin_lean(&mut stage.audit, client, &self.bot);
        }
    }

    #[cold]
    fn end_lean(&mut self, session: &mut Session<G>, stage: &mut Stage<G>) {
        let (Some(lean), Some(client)) = (self.lean.take(), &mut self.client) else { return };
        let made_at = self.meter.all_unsettled().map(|(scheduled, _)| self.rhythm.local(scheduled));
        let inputs = Vec::from_iter(lean.unconfirmed().copied().zip(made_at));
        let heard_at = self.meter.progress_at().unwrap_or_default();
        let sent_at = self.meter.all_unsettled().map(|(_, sent)| sent);
        self.bot = session.checker.end_lean(&mut stage.audit, (lean, heard_at), sent_at);
        let confirmed = session.checker.saved().expect("a lean player has had a state");
        client.restore_prediction(confirmed, inputs);
    }
}
