//! The little that changes in a connection while its owner answers promptly, for the lab's crowds.
//!
//! Then each input leaves at once, with all that are unconfirmed, under a short header. A [`Steady`]
//! does only that, in a quarter of a client's memory, and refuses whatever might be done otherwise.
//! `testing/load/tests/play/lean.rs` holds its datagrams against a whole client's.

use surefoot_game::{TICK, Tick, Time};
use surefoot_wire::MAX_PACKET_BYTES;
use surefoot_wire::ccm::ShortTagKey;
use surefoot_wire::input::Uplink;
use surefoot_wire::lanes::{Opened, Opener, Unencrypted};
use surefoot_wire::state::{Newest, Reply};

use super::{Connection, PROBE_AFTER, RESEND, SHORT_HEADERS, compact};
use crate::pace::Pace;
use crate::repeats::COPIES;
use crate::round_trip::{ALLOWANCE_NS, RoundTrip};

/// Stands in for a client, from `Client::steady` until `Client::end_steady`.
#[derive(Clone)]
pub struct Steady {
    uplink: Uplink,
    short_tag_key: Option<ShortTagKey>,
    is_in_step: bool,
    /// The number of the last packet before the newest reply.
    answered_number: u32,
    newest_reply: Newest,
    sent_at: Time,
    heard_at: Time,
    states_heard: u32,
    /// The low byte of the newest tick in each of the last packets, oldest first.
    newest_ticks: [u8; COPIES],
    pub(crate) pace: Pace,
    pub(crate) round_trip: RoundTrip,
}

impl Connection {
    /// `None` unless the last packet and the last reply were ordinary, and nothing else is under way.
    pub fn steady(&self, pace: &Pace, round_trip: &RoundTrip) -> Option<Steady> {
        let is_steady = (self.send_at, self.probe_at)
            == (self.sent_at + RESEND, self.state_heard + PROBE_AFTER)
            && (self.answered_at == self.state_heard
                && self.is_answered()
                && self.probes_left == 0)
            && !(self.has_news || self.has_backlog || self.wants_state || self.is_reset)
            && !self.needs_whole_state
            && (self.path_response.is_none() && self.bypassed_owner().is_none())
            && self.short_headers.start <= self.uplink.sent
            && self.short_headers.end == self.answered_number + SHORT_HEADERS
            && self.repeats.is_ordinary()
            && self.repeats.input_bytes as usize * COPIES <= MAX_PACKET_BYTES / 2
            && round_trip.gap(ALLOWANCE_NS).is_zero()
            && self.uplink.sent < u32::MAX / 4;
        is_steady.then(|| Steady {
            uplink: self.uplink.clone(),
            short_tag_key: self.short_tags.key(),
            is_in_step: self.is_in_step,
            answered_number: self.answered_number,
            newest_reply: self.newest_reply,
            sent_at: self.sent_at,
            heard_at: self.state_heard,
            states_heard: 0,
            newest_ticks: [0; COPIES],
            pace: pace.clone(),
            round_trip: round_trip.clone(),
        })
    }

    /// Catches up with `steady`, whose last packet reached to the tick `predicted`.
    pub fn end_steady(&mut self, steady: &Steady, predicted: Tick) {
        let packets = ((steady.uplink.sent - self.uplink.sent) as usize).min(COPIES);
        for low_byte in &steady.newest_ticks[COPIES - packets..] {
            let newest = Tick(predicted.0 - u64::from((predicted.0 as u8).wrapping_sub(*low_byte)));
            self.repeats.omitted(steady.sent_at, (newest, 0), false);
            self.repeats.note_carried(newest, 0, 0);
        }
        (self.uplink.sent, self.newest_reply) = (steady.uplink.sent, steady.newest_reply);
        (self.sent_at, self.send_at) = (steady.sent_at, steady.sent_at + RESEND);
        (self.state_heard, self.answered_at) = (steady.heard_at, steady.heard_at);
        self.probe_at = steady.heard_at + PROBE_AFTER;
        (self.answered_number, self.is_in_step) = (steady.answered_number, steady.is_in_step);
        self.short_headers.end = steady.answered_number + SHORT_HEADERS;
        self.addresses.states_heard(steady.states_heard);
    }
}

impl Steady {
    /// The most inputs that may be unconfirmed.
    pub const MOST_WAITING: usize = COPIES;

    /// When the client would resend or probe. The caller must end this by then, or send new inputs.
    #[inline]
    pub fn deadline(&self) -> Time {
        (self.sent_at + RESEND).min(self.heard_at + PROBE_AFTER)
    }

    /// Whether a packet would be an ordinary one, given when its oldest and newest inputs are made.
    #[inline]
    pub fn can_send(&self, now: Time, (oldest, newest): (Time, Time)) -> bool {
        now < self.heard_at + PROBE_AFTER
            && self.sent_at <= newest + TICK / 2
            && now.nanos_since(oldest) <= ALLOWANCE_NS
            && !self.round_trip.is_queued()
            && self.uplink.sent < self.answered_number + SHORT_HEADERS
    }

    /// When the next input is, or was, due.
    #[inline]
    pub fn next_input_at(&self, now: Time) -> Time {
        self.pace.next(now)
    }

    /// Takes all the inputs that are due as made, and says how many, unless they are more than `most`.
    #[inline]
    pub fn make_inputs(&mut self, now: Time, most: usize) -> Option<usize> {
        let mut pace = self.pace.clone();
        for count in 0..most + 1 {
            if pace.next(now) > now {
                self.pace = pace;
                return Some(count);
            }
            pace.input_made(now);
        }
        None
    }

    /// Appends a packet with all the `inputs` after the `confirmed` one, for `unencrypted` to encrypt.
    #[inline(always)]
    pub fn transmit<'a>(
        &mut self,
        now: Time,
        (confirmed, previous): (Tick, &[u8]),
        inputs: impl Iterator<Item = &'a [u8]> + Clone,
        out: &mut Vec<u8>,
        unencrypted: &mut Unencrypted,
    ) {
        let (uplink, rows) = (&mut self.uplink, (previous, inputs.clone()));
        let compact = self
            .is_in_step
            .then(|| uplink.write_compact((confirmed, 0), rows, out, Some(unencrypted)));
        let short = || uplink.write_short_among(confirmed, 0, inputs, out, Some(unencrypted));
        let count = compact.flatten().unwrap_or_else(short);
        let newest = (confirmed.0 as u8).wrapping_add(count);
        let older = self.newest_ticks;
        self.newest_ticks = std::array::from_fn(|nth| *older.get(nth + 1).unwrap_or(&newest));
        self.sent_at = now;
    }

    /// Gives a datagram a place in `opener`, if it is a State with a short header.
    #[inline]
    pub fn expect_reply(&self, packet: &[u8], opener: &mut Opener, place: usize) {
        Reply::add_to(opener, place, packet, &self.uplink.key, &self.newest_reply);
    }

    /// See [`Reply::open_usual`]. A reply that asks the client to slow down is not usual.
    #[inline(always)]
    pub fn open_usual<'a>(
        &self,
        packet: &[u8],
        opened: (Option<Opened<'a>>, &'a mut Vec<u8>),
    ) -> Option<Reply<'a>> {
        let keys = (&self.uplink.key, self.short_tag_key.as_ref());
        let reply = Reply::open_usual(packet, opened, keys, &self.newest_reply)?;
        (reply.account.skipped_ticks == 0 && reply.as_newest() > self.newest_reply).then_some(reply)
    }

    /// Whether a reply would be a prompt one, if the oldest input that it leaves unconfirmed was made
    /// at `oldest`.
    #[inline]
    pub fn can_hear(&self, now: Time, oldest: Time) -> bool {
        now.nanos_since(oldest) <= ALLOWANCE_NS
    }

    /// Adopts such a reply, which is just what was predicted. Its newest input was made at `made_at`.
    #[inline(always)]
    pub fn confirm(&mut self, now: Time, (reply, made_at): (&Reply, Time), predicted: Tick) {
        (self.newest_reply, self.heard_at) = (reply.as_newest(), now);
        (self.answered_number, self.is_in_step) = (self.uplink.sent, compact::is_in_step(reply));
        self.states_heard += 1;
        self.round_trip.measure(now, made_at);
        self.pace.observe(&reply.account, predicted, &self.round_trip);
    }
}
