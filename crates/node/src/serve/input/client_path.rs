//! What a leader knows of the way to one client: its complaints, its carrier, and a change of address.

use std::time::Duration;

use surefoot_game::{RateLimiter, TICK, Tick, Time};

use crate::io::outbox::PlayerAddress;
use crate::time::interval::Interval;

/// The least time between two notices or challenges to one client. It bounds a flood's cost.
pub(crate) const NOTIFY_EVERY: Duration = Duration::from_millis(20);
/// A carrier that is no follower is told this often that its guest is still there.
pub(crate) const VOUCH_EVERY: Duration = Duration::from_millis(500);
/// Clients probe several times within this, for as long as they hear nothing.
pub(in crate::serve) const COMPLAINT_LIFE: Duration = Duration::from_millis(200);
/// The rounds of a client that has backed off, or has few frames, are up to this far apart, if one is lost.
const LONGEST_GAP_IN_COMPLAINTS: Duration = Duration::from_millis(1_300);
/// How long an original may trail its copy.
const WATCH_FOR: Duration = Duration::from_millis(250);
/// Someone who has drawn the replies away once must wait this long to try again.
const WATCH_AFTER_RETURN: Duration = Duration::from_secs(2);
/// A carried session's own share of the link to its follower is a reply of 48 bytes for each tick.
const CARRIED_SHARE_BYTES: u32 = 48;

/// What a sweep reads comes first.
#[derive(Default)]
#[repr(C)]
pub(in crate::serve) struct ClientPath {
    /// When followers began to say that this client cannot hear us, and when one last did.
    complaints: Option<(Time, Time)>,
    /// When its replies began to go through a follower, if they do.
    carried_since: Option<Time>,
    /// When they began to go through the present one.
    carrier_since: Option<Time>,
    /// Since when it has complained, however seldom, and which tick it had confirmed all that time.
    stuck: (Time, Tick),
    /// Its share of the link to that follower.
    carried_share: RateLimiter<250>,
    /// When it was last told of a burst of loss.
    burst_timer: Interval,
    /// When it was last told that time is slowed, other than by a state.
    pub stall_timer: Interval,
    /// For answers to a relayed client's Probes. A round of those comes in a clump, one by each
    /// relay, and only the client can tell which relays work. So each needs its own answer.
    probe_answers: RateLimiter<250>,
    /// When its carrier was last given its key.
    vouch_timer: Interval,
    /// When a probe that a copy had outrun was last answered.
    invite_timer: Interval,
    /// When its client last took the replies back to the direct path, by asking for that address.
    return_timer: Interval,
    validation: Option<Box<PathValidation>>,
    /// The sender and the length of the last packet from elsewhere, if it was too short to be answered.
    unanswered: Option<Box<(PlayerAddress, usize)>>,
}

/// Kept for a while after an Input has come from a new address.
struct PathValidation {
    until: Time,
    /// Where the replies went before.
    home: PlayerAddress,
    /// An Input from there with this number, or a higher one, shows that the client never left.
    number: u32,
    /// Until the first sign of life at home, or the first move. A second would make us forget the
    /// way back, and each costs an entry in the log.
    may_move: bool,
}

impl ClientPath {
    /// Forgets all but the share of the link, which a new login must not renew.
    pub fn reset(&mut self) {
        *self = ClientPath {
            carried_share: std::mem::take(&mut self.carried_share),
            ..Self::default()
        };
    }

    /// Whether a new address that has `sent` a packet of so many bytes has earned an `answer` of so many.
    /// A challenge is longer than a compact Input, so it takes two.
    pub fn pay_for_answer(&mut self, from: PlayerAddress, sent: usize, answer: usize) -> bool {
        let earlier = self.unanswered.take().filter(|it| it.0 == from).map_or(0, |it| it.1);
        let is_paid = (1..=earlier + sent).contains(&answer);
        self.unanswered = (!is_paid).then(|| Box::new((from, sent)));
        is_paid
    }

    pub fn has_complained(&self, now: Time) -> bool {
        self.complaints.is_some_and(|(_, last)| now - last < COMPLAINT_LIFE)
    }

    /// Returns for how long the client has complained and `confirmed` nothing new, through no fault
    /// of ours. Call it just before [`ClientPath::note_complaint`].
    pub fn stuck_for(&mut self, now: Time, confirmed: Tick, is_our_fault: bool) -> Duration {
        let goes_on = self.complaints.is_some_and(|it| now - it.1 < LONGEST_GAP_IN_COMPLAINTS);
        if !goes_on || is_our_fault || self.stuck.1 != confirmed {
            self.stuck = (now, confirmed);
        }
        now - self.stuck.0
    }

    /// Returns for how long the complaints have gone on since the last that `is_our_fault`.
    pub fn note_complaint(&mut self, now: Time, is_our_fault: bool) -> Duration {
        let goes_on = self.has_complained(now) && !is_our_fault;
        let first = self.complaints.filter(|_| goes_on).map_or(now, |it| it.0);
        self.complaints = Some((first, now));
        now - first
    }

    /// The replies go to `address` from now on. A change of carrier does not end a detour.
    pub fn note_address(&mut self, now: Time, address: PlayerAddress) {
        self.carried_since = address.carrier.map(|_| self.carried_since.unwrap_or(now));
        self.carrier_since = address.carrier.map(|_| now);
    }

    /// For how long its replies have gone through a follower, if they do.
    pub fn carried_for(&self, now: Time) -> Option<Duration> {
        self.carried_since.map(|since| now - since)
    }

    /// For how long they have gone through the present one.
    fn with_carrier_for(&self, now: Time) -> Option<Duration> {
        self.carrier_since.map(|since| now - since)
    }

    /// Whether its own share has room for a carried reply of so many bytes, which then counts as sent.
    pub fn take_carried_share(&mut self, now: Time, bytes: u32) -> bool {
        self.carried_share.take(now, TICK * bytes / CARRIED_SHARE_BYTES)
    }

    pub fn is_vouch_due(&self, now: Time) -> bool {
        self.carried_since.is_some() && self.vouch_timer.is_due(now, VOUCH_EVERY)
    }

    pub fn note_vouch(&mut self, now: Time) {
        self.vouch_timer = Interval::since(now);
    }

    /// Whether it may be told of a burst of loss now, which then counts as done.
    pub fn take_burst_notice(&mut self, now: Time) -> bool {
        self.burst_timer.fire(now, NOTIFY_EVERY)
    }

    /// The same for the answer to a Probe that came by another relay than the replies take.
    pub fn take_probe_answer(&mut self, now: Time) -> bool {
        self.probe_answers.take(now, NOTIFY_EVERY)
    }

    /// The same for the answer to a Probe that a copy has outrun.
    pub fn take_invitation(&mut self, now: Time) -> bool {
        self.invite_timer.fire(now, NOTIFY_EVERY)
    }

    /// Where the replies went before a recent Input came from elsewhere.
    pub fn watched_home(&self, now: Time) -> Option<PlayerAddress> {
        self.validation.as_ref().filter(|it| now < it.until).map(|it| it.home)
    }

    /// Input `number` has come from elsewhere than `home`, perhaps with the answer to our challenge.
    /// Returns whether the replies are to follow it.
    pub fn note_stray(
        &mut self,
        now: Time,
        home: PlayerAddress,
        number: u32,
        has_answered: bool,
    ) -> bool {
        let until = now + WATCH_FOR;
        self.validation.take_if(|validation| validation.until <= now);
        let validation = self.validation.get_or_insert_with(|| {
            Box::new(PathValidation { until, home, number, may_move: true })
        });
        let moves = has_answered && validation.may_move;
        if moves {
            **validation = PathValidation { until, home, number, may_move: false };
        }
        moves
    }

    /// Input `number` has come from the watched home, and the replies go to `present`. Returns whether
    /// they are to go back, since the client never left.
    pub fn note_life_at_home(&mut self, now: Time, present: PlayerAddress, number: u32) -> bool {
        let Some(validation) = self.validation.as_mut().filter(|it| number >= it.number) else {
            return false;
        };
        let (home, is_away) = (validation.home, present != validation.home);
        let until =
            validation.until.max(now + if is_away { WATCH_AFTER_RETURN } else { WATCH_FOR });
        **validation =
            PathValidation { until, home, number: number.saturating_add(1), may_move: false };
        is_away
    }

    /// Whether the client has lately taken the replies back to the direct path.
    pub fn has_just_returned(&self, now: Time) -> bool {
        !self.return_timer.is_due(now, WATCH_AFTER_RETURN)
    }

    /// Whether the answer to an invitation may move the replies. It may be a late copy, so it counts
    /// only while the client is asking for help. And each move costs an entry in the log.
    pub fn may_follow_invitation(&self, now: Time) -> bool {
        self.has_complained(now) && self.with_carrier_for(now).is_none_or(|it| it >= WATCH_FOR)
    }

    /// Input `number` has answered an invitation to `home`, and the replies go there.
    pub fn follow_invitation(&mut self, now: Time, home: PlayerAddress, number: u32) {
        // The wait of a stranger who has drawn the replies away still stands.
        let mut until = self.validation.as_ref().map_or(now, |it| it.until).max(now + WATCH_FOR);
        if home.carrier.is_none() {
            self.return_timer = Interval::since(now);
            until = until.max(now + WATCH_AFTER_RETURN);
        }
        let number = number.saturating_add(1);
        self.validation = Some(Box::new(PathValidation { until, home, number, may_move: false }));
    }
}
