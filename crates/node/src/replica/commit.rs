//! How much of a shard's log is committed. It is all that serving players knows of replication.

use std::time::Duration;

use surefoot_game::Time;

use crate::state::log::LogOffset;
use crate::tuning::MAX_UNCOMMITTED;

const STUCK_AFTER: Duration = Duration::from_secs(1);
/// With the network's jitter, so long a gap between replies can make clients ask where their owner is.
const NOTICEABLE_STALL: Duration = Duration::from_millis(80);
/// The complaints that follow from one have ended within this.
const STALL_ECHOES_FOR: Duration = Duration::from_millis(500);
/// A change of leader is a stall too. A far player goes on probing for a round trip after it has heard
/// of the new one, and its probes take a while to come.
const TAKEOVER_ECHOES_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct CommitPoint {
    /// The entries before this are durable on the leader and on a follower, so they survive any
    /// one crash. The promises call that *saved*.
    pub offset: LogOffset,
    /// An offset that the log has reached, and by when it should be committed. Going by delay, and
    /// not by progress, also notices a follower that advances but falls ever further behind.
    awaited: LogOffset,
    due_at: Time,
    /// When it last moved, or had nothing to wait for.
    moved_at: Time,
    stall_echoes_until: Time,
}

impl CommitPoint {
    pub(super) fn new(now: Time, offset: LogOffset) -> CommitPoint {
        let stall_echoes_until = now + TAKEOVER_ECHOES_FOR;
        CommitPoint { offset, awaited: offset, due_at: now, moved_at: now, stall_echoes_until }
    }

    /// The log ends at `end`, and is durable on enough replicas up to `durable`. That can be less
    /// than before while the followers change, but what was committed stays so.
    #[inline]
    pub(super) fn advance(
        &mut self,
        now: Time,
        durable: LogOffset,
        end: LogOffset,
        round_trip: Duration,
    ) {
        if durable > self.offset || self.offset == end {
            self.moved_at = now;
        } else if now - self.moved_at > NOTICEABLE_STALL {
            self.stall_echoes_until = self.stall_echoes_until.max(now + STALL_ECHOES_FOR);
        }
        self.offset = self.offset.max(durable);
        if self.offset >= self.awaited {
            self.awaited = end;
            self.due_at = now + MAX_UNCOMMITTED + 2 * round_trip;
        }
        assert!(self.offset <= end, "nothing is committed beyond the end of the log");
    }

    /// Whether it has been behind for longer than a follower's replacement takes.
    pub fn is_stuck(self, now: Time) -> bool {
        self.offset < self.awaited && now - self.due_at > STUCK_AFTER
    }

    /// Whether it has lately held replies up, so that players would complain even if they reach us.
    pub fn has_just_stalled(self, now: Time) -> bool {
        now < self.stall_echoes_until
    }

    /// Whether some follower keeps up, so that replies go out.
    #[inline]
    pub fn is_advancing(self, now: Time) -> bool {
        self.offset >= self.awaited || now <= self.due_at
    }
}
