//! All that an ordinary input touches beside the replicated session: what its client has said,
//! and what it has been told.

use std::time::Duration;

use surefoot_game::{Tick, Time};
use surefoot_wire::ccm::ShortTagKey;
use surefoot_wire::dialect::Dialect;
use surefoot_wire::digest::StateDigest;
use surefoot_wire::input::{Header, Report, SILENCE_PACKETS};
use surefoot_wire::state::{MAX_COMPACT_LAG, MAX_REPLAYED_STEPS, Mark, Payload};

use super::unconfirmed::Unconfirmed;
use crate::io::replay_window::ReplayWindow;
use crate::settings::Replies;
use crate::time::interval::Interval;

/// A client that is further behind than this many ticks is sent long headers, in case the reason
/// is that it cannot expand the short ones.
const MAX_SHORT_LAG: u64 = 64;

/// Step codes for a client that predicts have a digest once in so many ticks. While earlier replies are
/// on their way it is more often, since a client that has missed one must wait for a digest.
const DIGEST_EVERY: u64 = 16;
const DIGEST_EVERY_IN_FLIGHT: u64 = 4;

/// A packet that brings no step is answered at most this often, in case a reply was lost.
pub(in crate::serve) const REPEAT_REPLY_EVERY: Duration = Duration::from_millis(30);

/// The order of the fields keeps the small ones together, at the start of a cache line.
#[repr(C)]
pub(in crate::serve) struct HotSession {
    heard_at: Time,
    reply_timer: Interval,
    /// What the client last said that it holds.
    confirmed: Option<Tick>,
    /// The session's tick when this leader, or this connection, began, or when it last had news of the
    /// world. A client that holds a later state has had it from here, and so can expand a short header.
    first_tick: Tick,
    /// The tick of the last reply. Only a reply for a later one may take its tick for its nonce.
    replied_tick: Tick,
    packets_sent: u32,
    replay_window: ReplayWindow,
    /// Whether the client has sent us anything but probes, which it sends to every replica.
    knows_leader: bool,
    /// The route that its last long header named. See [`Report`].
    route: Option<u8>,
    /// Whether its last packet asked for states in place of digests.
    wants_state: bool,
    /// How many of its packets were probes or did not arrive, since it last confirmed a new state.
    unanswered: u8,
    /// Whether it gets no state until the lease is renewed.
    awaits_lease: bool,
    /// Whether it is among the [`Answers`](super::answers::Answers) that are yet to be made.
    pub awaits_answer: bool,
    /// Whether its last packet confirmed no more than the one before, as after a lost reply.
    is_stuck: bool,
    pub dialect: Dialect,
    unconfirmed: Unconfirmed,
}

impl HotSession {
    pub fn new(now: Time, tick: Tick) -> HotSession {
        HotSession {
            heard_at: now,
            reply_timer: Interval::default(),
            confirmed: None,
            first_tick: tick,
            replied_tick: tick,
            packets_sent: 0,
            replay_window: ReplayWindow::default(),
            knows_leader: false,
            route: None,
            wants_state: false,
            unanswered: 0,
            awaits_lease: false,
            awaits_answer: false,
            is_stuck: false,
            dialect: Dialect::default(),
            unconfirmed: Unconfirmed::Untracked,
        }
    }

    /// For fetching it ahead.
    #[inline(always)]
    pub fn peek_unconfirmed(&self) -> &Unconfirmed {
        &self.unconfirmed
    }

    /// The client has given a sign of life that no replay could.
    #[inline]
    pub fn hear(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// The time since the last sign of life, or else since the session came into memory.
    pub fn silence(&self, now: Time) -> Duration {
        now - self.heard_at
    }

    #[inline]
    pub fn route(&self) -> Option<u8> {
        self.route
    }

    /// Whether its client last said that it holds a state which this session can have had.
    pub fn has_state(&self) -> bool {
        self.confirmed.is_some()
    }

    pub fn knows_leader(&self) -> bool {
        self.knows_leader
    }

    /// Takes the header of an authentic packet that is not a replay.
    #[inline]
    pub fn note_header(&mut self, header: Header, report: &Report, missed: u32) {
        self.replay_window.advance(missed);
        if header.short.is_none() {
            self.route = Some(report.route);
        }
        if !header.probe {
            self.knows_leader = true;
        }
    }

    /// Whether the packet that is so far `behind` the highest number has yet to arrive.
    pub fn awaits_overtaken(&self, behind: u32) -> bool {
        self.replay_window.awaits(behind)
    }

    pub fn note_overtaken_opened(&mut self, behind: u32) {
        self.replay_window.note_overtaken(behind);
        // It was counted as missing, and shuffled trains must not pass for a silence.
        self.unanswered = self.unanswered.saturating_sub(1);
    }

    /// Takes an authentic packet, which came after `missed` that did not. Returns whether so many
    /// have now gone unanswered that the client must begin to wait for the lease.
    #[inline(always)]
    pub fn count_unanswered(&mut self, header: Header, report: &Report, missed: u32) -> bool {
        let unanswered =
            missed.saturating_add(u32::from(self.unanswered) + u32::from(header.probe));
        let is_silence = unanswered >= SILENCE_PACKETS;
        let is_answered = !header.probe && report.confirmed > self.confirmed;
        self.unanswered = match !self.awaits_lease && (is_silence || is_answered) {
            true => 0,
            false => unanswered.min(SILENCE_PACKETS) as u8,
        };
        is_silence && !self.awaits_lease
    }

    /// The newest tick that its client has said that it holds.
    pub fn confirmed(&self) -> Tick {
        self.confirmed.unwrap_or_default()
    }

    #[inline]
    pub fn awaits_lease(&self) -> bool {
        self.awaits_lease
    }

    /// Returns whether it waited before.
    pub fn set_awaits_lease(&mut self, awaits_lease: bool) -> bool {
        std::mem::replace(&mut self.awaits_lease, awaits_lease)
    }

    /// Notes what the client says that it holds, which must not be later than the session's `tick`,
    /// and whether it can decode steps, if it has said.
    #[inline(always)]
    pub fn note_report(&mut self, report: &Report, decodes_steps: Option<bool>, tick: Tick) {
        self.is_stuck = report.confirmed <= self.confirmed;
        (self.confirmed, self.wants_state) = (report.confirmed, report.wants_state);
        if let Some(decodes_steps) = decodes_steps {
            self.unconfirmed.track(decodes_steps, tick);
        }
        if let Some(confirmed) = self.confirmed {
            self.unconfirmed.confirm(confirmed, tick);
        }
    }

    /// No client can have predicted the state at `tick`, so none is sent a digest until it holds that.
    #[inline]
    pub fn note_unpredictable(&mut self, tick: Tick) {
        self.first_tick = tick;
    }

    /// The changes that the client has yet to confirm, to which each step adds.
    #[inline]
    pub fn unconfirmed(&mut self) -> &mut Unconfirmed {
        &mut self.unconfirmed
    }

    /// The number for the next packet's nonce. If they run out, the client hears nothing more
    /// and logs in again.
    #[inline]
    pub fn next_packet_number(&mut self) -> Option<u32> {
        self.packets_sent = self.packets_sent.checked_add(1)?;
        Some(self.packets_sent)
    }

    /// Spaces out the answers to the client's packets.
    #[inline]
    pub fn reply_timer(&mut self) -> &mut Interval {
        &mut self.reply_timer
    }

    /// Whether the state at `tick` is news to the client, or may be sent again by now.
    pub fn may_tell(&self, now: Time, tick: Tick) -> bool {
        self.replied_tick < tick || self.reply_timer.is_due(now, REPEAT_REPLY_EVERY)
    }

    #[inline]
    pub fn replied_tick(&self) -> Tick {
        self.replied_tick
    }

    /// Whether a reply for `tick` may have a short header.
    #[inline]
    pub fn can_expand(&self, tick: Tick) -> bool {
        let is_in_step = |it: Tick| it > self.first_tick && tick.since(it) <= MAX_SHORT_LAG;
        self.replied_tick < tick && self.confirmed.is_some_and(is_in_step)
    }

    /// The key with which a reply for `tick` may be compact, if it may have a short header.
    #[inline(always)]
    pub fn short_tag_key(&self, tick: Tick) -> Option<&ShortTagKey> {
        self.dialect.short_tag_key().filter(|_| tick.since(self.confirmed()) <= MAX_COMPACT_LAG)
    }

    /// Whether step codes up to `tick` need a digest, although its client should have predicted them.
    #[inline(always)]
    fn is_digest_due(&self, tick: Tick) -> bool {
        let is_in_flight = self.confirmed() < self.replied_tick;
        let every = if is_in_flight { DIGEST_EVERY_IN_FLIGHT } else { DIGEST_EVERY };
        let is_in_same_span = (1..every).contains(&(tick.0 ^ self.replied_tick.0));
        !is_in_same_span || self.is_stuck || !self.dialect.predicts()
    }

    /// The step codes since the last reply, if its client needs no others to reach `tick`, and whether
    /// it is due a digest with them.
    #[inline(always)]
    pub fn new_steps(&self, tick: Tick) -> Option<(&[u8], bool)> {
        let follows = !self.wants_state && self.confirmed() <= self.replied_tick;
        match self.unconfirmed.news(self.replied_tick)? {
            Payload::Steps(codes) if follows => Some((codes, self.is_digest_due(tick))),
            _ => None,
        }
    }

    /// How a reply describes the state at `tick`, which has these unconfirmed `marks`. `news` is room for
    /// what the last reply lacked.
    #[inline(always)]
    pub fn payload<'a>(
        &'a self,
        replies: Replies,
        (tick, digest, marks): (Tick, StateDigest, &[Mark]),
        news: &'a mut Option<Payload<'a>>,
    ) -> Payload<'a> {
        let Some(since) = self.confirmed else { return Payload::Whole };
        // A client cannot know what an earlier connection has done.
        if (marks.is_empty() || can_replay(marks, tick.since(since)))
            && self.holds_first_tick()
            && !self.wants_state
        {
            // A mark says all that there is to say of fillers.
            let has_new_fillers = marks.iter().any(|it| it.last() > self.replied_tick);
            if replies == Replies::Digest || has_new_fillers && replies != Replies::Whole {
                return Payload::Digest(digest, None);
            }
            if replies == Replies::Delta
                && marks.is_empty()
                && let Some((codes, false)) = self.new_steps(tick)
            {
                return Payload::Steps(codes);
            }
            // Repeating the replies that are on their way would make each grow with the round trip.
            if since < self.replied_tick && replies != Replies::Whole {
                return self.payload_after_last(replies, (tick, digest), news);
            }
        }
        match self.unconfirmed.payload(since) {
            // Two extrapolations can have one fingerprint.
            steps @ Payload::Steps(_) => Payload::Digest(digest, Some(news.insert(steps))),
            other => other,
        }
    }

    /// The same for a client that will hold the last reply's state, or else can make it.
    #[inline(always)]
    pub fn payload_after_last<'a>(
        &'a self,
        replies: Replies,
        (tick, digest): (Tick, StateDigest),
        news: &'a mut Option<Payload<'a>>,
    ) -> Payload<'a> {
        if self.replied_tick < tick && (replies != Replies::Digest || self.wants_state) {
            *news = self.unconfirmed.news(self.replied_tick);
        }
        Payload::Digest(digest, news.as_ref())
    }

    /// Whether its client holds a state of this connection, with the latest news of the world.
    #[inline(always)]
    pub fn holds_first_tick(&self) -> bool {
        self.confirmed >= Some(self.first_tick)
    }

    pub fn wants_state(&self) -> bool {
        self.wants_state
    }

    /// A reply for `tick` will leave, so the next need not repeat it.
    #[inline]
    pub fn note_reply(&mut self, tick: Tick) {
        self.replied_tick = tick;
        self.unconfirmed.note_reply();
    }
}

/// Whether a client can make so many `steps` by itself. It knows what a filler does, but not a command.
#[cold]
fn can_replay(marks: &[Mark], steps: u64) -> bool {
    steps <= MAX_REPLAYED_STEPS && marks.iter().all(|it| matches!(it, Mark::Fillers { .. }))
}
