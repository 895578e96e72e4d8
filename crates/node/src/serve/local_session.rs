//! What a leader knows of a session beyond what is replicated: chiefly, which bytes of the state
//! its client may lack.

use surefoot_game::{Lead, Tick, Time, prefetch, prefetch_blocks};
use surefoot_wire::delta::Changes;

use crate::interval::Interval;
use crate::outbox::PlayerAddress;
use crate::state::log::LogOffset;

#[repr(C)]
pub(super) struct LocalSession {
    pub heard_at: Time,

    pub reply_timer: Interval,
    /// What the client last said that it holds.
    confirmed: Option<Tick>,
    packets_sent: u32,
    pub strikes: u32,
    /// Whether the client has sent us anything but probes, which it sends to every replica.
    pub knows_leader: bool,
    /// `older` has the changes from `older_since` to `newer_since`, and `newer` those after.
    /// The older are dropped once the client is past them, so a delta spans two round trips at
    /// most, and one tick on a quick link.
    older_since: Tick,
    newer_since: Tick,
    pub newer: Changes,
    older: Changes,
    /// When a follower last said that this client cannot hear us.
    pub complained_at: Option<Time>,
    /// The session's tick at the last sweep.
    pub swept_tick: Tick,
    /// The log offset by which the session's last change, other than a step, was made.
    pub changed_until: LogOffset,
    pub validation: Option<Box<PathValidation>>,
}

/// Kept for a while after an Input has come from a new address.
pub(super) struct PathValidation {
    pub until: Time,
    /// Where the replies went before.
    pub home: PlayerAddress,
    /// An Input from there with this number, or a higher one, shows that the client never left.
    pub number: u32,
    /// Until the first sign of life at home, or the first move. A second would make us forget the
    /// way back, and each costs an entry in the log.
    pub may_move: bool,
}

impl LocalSession {
    pub fn new(now: Time, tick: Tick, log_end: LogOffset) -> LocalSession {
        LocalSession {
            heard_at: now,
            reply_timer: Interval::default(),
            confirmed: None,
            packets_sent: 0,
            strikes: 0,
            knows_leader: false,
            older_since: tick,
            newer_since: tick,
            newer: Changes::default(),
            older: Changes::default(),
            complained_at: None,
            swept_tick: tick,
            changed_until: log_end,
            validation: None,
        }
    }

    /// What an input touches. On a long link, a delta reads more of `state` than the step does.
    #[inline]
    pub fn prefetch(&self, state: &[u8], lead: Lead) {
        match lead {
            Lead::Far => prefetch(self),
            Lead::Near => prefetch_blocks(state, self.older.blocks() | self.newer.blocks()),
        }
    }

    /// The client holds `confirmed`, and the session is at `tick`.
    #[inline]
    pub fn confirm(&mut self, confirmed: Option<Tick>, tick: Tick) {
        self.confirmed = confirmed;
        if confirmed == Some(tick) {
            self.older.clear();
            self.older_since = tick;
        } else if confirmed >= Some(self.newer_since) {
            self.older.clone_from(&self.newer);
            self.older_since = self.newer_since;
        } else {
            return;
        }
        self.newer.clear();
        self.newer_since = tick;
    }

    /// What to build a delta from, if the client has a state that it would fit.
    #[inline]
    pub fn delta(&self) -> Option<(Tick, [&Changes; 2])> {
        let fits = self.confirmed >= Some(self.older_since);
        fits.then_some((self.older_since, [&self.older, &self.newer]))
    }

    /// The number for the next packet's nonce. If they run out, the client hears nothing more
    /// and logs in again.
    #[inline]
    pub fn next_packet_number(&mut self) -> Option<u32> {
        self.packets_sent = self.packets_sent.checked_add(1)?;
        Some(self.packets_sent)
    }
}
