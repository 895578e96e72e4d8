//! Whether one peer still answers.
//!
//! Each datagram carries the sender's time and echoes the latest that it has heard, which measures
//! the round trip. A link is up while new echoes keep arriving, however old they are by then: a
//! slow peer is not a silent one, but one that can send and not receive is as down as a dead one.

use std::time::Duration;

use surefoot_game::Time;

use super::datagram::{ASKS_ECHO, Echo, Preamble};
use super::rtt::RttEstimator;
use crate::tuning::{LAGGING_ROUND_TRIP, MOST_EXTRA_PATIENCE};

/// A link is watched for this long after the last call of [`FailureDetector::watch`].
const WATCH_FOR: Duration = Duration::from_millis(200);
/// A link that is checked gets a heartbeat once it has brought no echo for this long.
const CHECK_AFTER: Duration = Duration::from_millis(300);
/// It has failed its check if several of those have brought none.
const CHECK_PATIENCE: Duration = Duration::from_millis(600);
/// An echo that is older than this is no measure of the round trip.
const OLDEST_ECHO: Duration = Duration::from_secs(1);
/// Echoes that have waited out a freeze all come at once, so late ones must keep coming for this long.
const LAG_SHOWS_WITHIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct FailureDetector {
    /// The latest time of theirs that we have heard, and when.
    their_time: Option<(u32, Time)>,
    /// The latest time of ours that they have echoed.
    our_time: Option<u32>,
    owes_echo: bool,
    rtt: RttEstimator,
    /// The last round trip that was measured.
    pub latest_round_trip: Duration,
    /// When a datagram left that has yet to be echoed, and the longest round trip of this interval. An echo
    /// names only the newest datagram, so it alone would not show that a link has held earlier ones up.
    unechoed_at: Option<Time>,
    longest_round_trip: Option<Duration>,
    /// Since when every round trip has been too long to play by, and whether that has lasted.
    late_since: Option<Time>,
    pub lags: bool,
    /// Whether its present silence has been reported.
    is_suspected: bool,
    /// Silence is counted from here: the arrival of the latest echo, or else the start of the watch.
    trusted_at: Time,
    /// When the latest echo would have come, had the peer not held it.
    pub reached_at: Time,
    watched_since: Time,
    watched_until: Option<Time>,
    /// When a check began that no echo has ended yet, and whether its next heartbeat is due.
    checked_since: Option<Time>,
    is_check_due: bool,
}

impl FailureDetector {
    pub fn new(now: Time) -> FailureDetector {
        FailureDetector { trusted_at: now, watched_since: now, ..FailureDetector::default() }
    }

    pub fn rtt(&self) -> RttEstimator {
        self.rtt
    }

    /// See [`RttEstimator::note_loss`].
    pub fn note_loss(&mut self) {
        self.rtt.note_loss();
    }

    /// Starts heartbeats, or keeps them going for a while longer.
    pub fn watch(&mut self, now: Time) {
        if !self.is_watched(now) {
            (self.trusted_at, self.watched_since) = (now, now);
        }
        self.watched_until = Some(now + WATCH_FOR);
    }

    #[inline]
    pub fn is_watched(&self, now: Time) -> bool {
        self.watched_until.is_some_and(|until| now < until)
    }

    /// When the present watch began, or else the last one.
    pub fn watched_since(&self) -> Time {
        self.watched_since
    }

    /// Opens a check, unless an echo has come lately.
    pub fn check(&mut self, now: Time) {
        if now - self.trusted_at > CHECK_AFTER {
            self.checked_since.get_or_insert(now);
        }
    }

    /// Has an open check send one more heartbeat, and returns whether the peer has failed it. The
    /// check of a peer that is not up is closed.
    pub fn repeat_check(&mut self, now: Time, is_up: impl FnOnce() -> bool) -> bool {
        self.checked_since.take_if(|_| !is_up());
        self.is_check_due = self.checked_since.is_some();
        self.checked_since.is_some_and(|since| now - since > CHECK_PATIENCE)
    }

    /// Whether it is watched, and has brought no echo for `patience` and a round trip.
    pub fn is_silent(&self, now: Time, patience: Duration) -> bool {
        let patience = patience + self.rtt.smoothed().min(MOST_EXTRA_PATIENCE);
        self.is_watched(now) && now - self.trusted_at > patience
    }

    /// Whether it has fallen silent since the last call.
    pub fn take_new_silence(&mut self, now: Time, patience: Duration) -> bool {
        let is_silent = self.is_silent(now, patience);
        !std::mem::replace(&mut self.is_suspected, is_silent) && is_silent
    }

    /// This worker did not run for `gap`, which says nothing about the peer.
    pub fn excuse(&mut self, now: Time, gap: Duration) {
        self.trusted_at = now.min(self.trusted_at + gap);
        self.checked_since = self.checked_since.map(|since| now.min(since + gap));
        self.watched_until = self.watched_until.map(|until| until + gap);
    }

    /// Whether even a datagram with no message should ask for an echo.
    #[inline]
    pub fn wants_echo(&self, now: Time) -> bool {
        self.is_check_due || self.is_watched(now)
    }

    /// Whether it has nothing to send or to report until it is next watched, checked or heard.
    #[inline]
    pub fn is_idle(&self, now: Time) -> bool {
        !(self.wants_echo(now) || self.owes_echo || self.is_suspected)
            && self.checked_since.is_none()
    }

    #[inline]
    pub fn owes_echo(&self) -> bool {
        self.owes_echo
    }

    /// For a datagram that leaves now.
    #[inline]
    pub fn echo(&self, now: Time) -> Option<Echo> {
        self.their_time
            .map(|(time, heard_at)| Echo { time, held: (now - heard_at).min(OLDEST_ECHO) })
    }

    #[inline]
    pub fn note_sent(&mut self, now: Time) {
        self.unechoed_at.get_or_insert(now);
        (self.owes_echo, self.is_check_due) = (false, false);
    }

    /// By how much the longest round trip since the last call exceeded the least ever, if the peer was heard.
    pub fn take_hold_up(&mut self) -> Option<Duration> {
        Some(self.longest_round_trip.take()?.saturating_sub(self.rtt.least()))
    }

    /// For a new echo, returns how long it spent in queues.
    #[inline]
    pub fn hear(&mut self, now: Time, preamble: &Preamble) -> Option<Duration> {
        self.their_time = Some((preamble.time, now));
        self.owes_echo |= preamble.flags & ASKS_ECHO != 0;
        let Echo { time, held } = preamble.echo?;
        self.unechoed_at.take_if(|at| time.wrapping_sub(at.micros() as u32) as i32 >= 0);
        self.longest_round_trip = self.longest_round_trip.max(self.unechoed_at.map(|at| now - at));
        if self.our_time.replace(time) == Some(time) || held >= OLDEST_ECHO {
            return None;
        }
        (self.trusted_at, self.checked_since) = (self.trusted_at.max(now), None);
        self.reached_at = Time(now.0.saturating_sub(held.as_nanos() as u64));
        let age = Duration::from_micros((now.micros() as u32).wrapping_sub(time).into());
        self.latest_round_trip = age.saturating_sub(held).min(OLDEST_ECHO);
        self.longest_round_trip = self.longest_round_trip.max(Some(self.latest_round_trip));
        let is_late = self.latest_round_trip > LAGGING_ROUND_TRIP;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        self.lags = self.late_since.is_some_and(|since| now - since > LAG_SHOWS_WITHIN);
        Some(self.rtt.measure(now, self.latest_round_trip))
    }
}
