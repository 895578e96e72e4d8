//! A client without its prediction, for the lab's lean players, which keep their own inputs and states.
//!
//! Each method does what the client's own does while it only plays, by the same connection and pace.

use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Game, Tick, Time};
use surefoot_wire::Entropy;
use surefoot_wire::lanes::{Opened, Opener, Unencrypted};
use surefoot_wire::state::Reply;

use super::Client;
use crate::connection::Connection;
use crate::pace::Pace;
use crate::round_trip::RoundTrip;

/// Once one has been used, the client's prediction is out of date, and the client must be asked
/// nothing about it until [`Client::restore_prediction`].
///
/// `oldest` is always when the oldest unconfirmed input was made.
pub struct Sender<'a> {
    connection: &'a mut Connection,
    pace: &'a mut Pace,
    round_trip: &'a mut RoundTrip,
    entropy: &'a mut Entropy,
}

impl<G: Game> Client<G> {
    /// How many of a client's first bytes its [`Sender`] touches.
    pub const SENDER_BYTES: usize = std::mem::offset_of!(Self, game);

    /// Whether it has nothing to do that a [`Sender`] cannot.
    pub fn only_plays(&self) -> bool {
        (self.login.is_none() && self.rejoin.is_none() && self.ending.is_none())
            && (self.connection.is_some() && !self.is_prediction_suspended)
            && self.prediction.as_ref().is_some_and(|it| it.unplayed() == 0 && !it.is_full())
    }

    /// For a client that [only plays](Client::only_plays).
    #[inline]
    pub fn sender(&mut self) -> Option<Sender<'_>> {
        let Client { connection, pace, round_trip, entropy, .. } = self;
        Some(Sender { connection: connection.as_mut()?, pace, round_trip, entropy })
    }

    /// Has the client predict for itself again, given the last state that its [`Sender`] confirmed,
    /// and the later inputs with the times at which they were made.
    pub fn restore_prediction(
        &mut self,
        confirmed: (Tick, &G::State),
        inputs: impl IntoIterator<Item = (G::Input, Time)>,
    ) {
        if let Some(prediction) = &mut self.prediction {
            prediction.restart(confirmed);
            inputs.into_iter().for_each(|(input, at)| prediction.push(&self.game, at, input));
        }
    }
}

impl Sender<'_> {
    /// Whether the silence has been so long that the whole client must look for another way.
    #[inline]
    pub fn needs_client(&self, now: Time) -> bool {
        let it = &self.connection;
        it.is_worn_out() || it.seems_closed(now) || it.needs_carrier(now)
    }

    /// See [`Client::next_input_at`]. The caller keeps below [`crate::MAX_UNCONFIRMED`].
    #[inline]
    pub fn next_input_at(&self, now: Time) -> Time {
        self.pace.next(now)
    }

    /// See [`Client::push_input`].
    #[inline]
    pub fn input_made(&mut self, now: Time, oldest: Option<Time>) {
        self.pace.input_made(now);
        self.connection.input_made(now, self.gap(now, oldest));
    }

    /// See [`Client::next_transmit_at`].
    #[inline]
    pub fn next_transmit_at(&self) -> Time {
        self.connection.next_deadline()
    }

    /// Whether to call [`Sender::transmit`].
    #[inline]
    pub fn has_packet_due(&self, now: Time) -> bool {
        self.connection.has_packet_due(now)
    }

    /// See [`Client::poll_transmit`]. It may leave the packet for `unencrypted` to encrypt.
    #[inline]
    pub fn transmit<'a>(
        &mut self,
        now: Time,
        (confirmed, oldest): (Tick, Option<Time>),
        inputs: impl ExactSizeIterator<Item = &'a [u8]>,
        out: (&mut Vec<u8>, Option<&mut Unencrypted>),
    ) -> Option<SocketAddr> {
        let gap = self.gap(now, oldest);
        self.connection.poll_transmit(now, Some(confirmed), (0, inputs), gap, self.entropy, out)
    }

    /// Gives a datagram a place in `opener`, if it is a State with a short header.
    #[inline]
    pub fn expect_reply(&self, packet: &[u8], opener: &mut Opener, place: usize) {
        let Connection { uplink, newest_reply, .. } = &*self.connection;
        Reply::add_to(opener, place, packet, &uplink.key, newest_reply);
    }

    /// See [`Reply::open_usual`].
    #[inline(always)]
    pub fn open_usual<'a>(
        &self,
        packet: &[u8],
        opened: (Option<Opened<'a>>, &'a mut Vec<u8>),
        since: Tick,
    ) -> Option<Reply<'a>> {
        let Connection { uplink, newest_reply, .. } = &*self.connection;
        Reply::open_usual(packet, opened, (&uplink.key, newest_reply), since)
    }

    /// Adopts a reply that is just what was predicted. Its newest input was made at `made_at`.
    #[inline(always)]
    pub fn confirm(
        &mut self,
        now: Time,
        (reply, made_at): (&Reply, Time),
        (predicted, oldest): (Tick, Option<Time>),
    ) {
        self.connection.is_newest(now, reply);
        self.round_trip.measure(now, made_at);
        self.pace.observe(&reply.account, predicted, self.round_trip);
        self.round_trip.skipped_ticks = reply.account.skipped_ticks;
        self.connection.state_heard(now, self.gap(now, oldest));
    }

    #[inline(always)]
    fn gap(&self, now: Time, oldest: Option<Time>) -> Duration {
        let waited_ns = oldest.map_or(0, |at| now.nanos_since(at));
        self.round_trip.gap(self.connection.owners_share(now, waited_ns))
    }
}
