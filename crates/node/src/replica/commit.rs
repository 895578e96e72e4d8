//! How much of a shard's log is committed. It is all that serving players knows of replication.

use std::time::Duration;

use surefoot_game::Time;

use crate::state::log::LogOffset;
use crate::tuning::MAX_UNCOMMITTED;

const STUCK_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct CommitPoint {
    /// The entries before this are durable on the leader and on enough voters, so they survive
    /// a crash. The promises call that *saved*.
    pub offset: LogOffset,
    /// An offset that the log has reached, and by when it should be committed. Going by delay, and
    /// not by progress, also notices a follower that advances but falls ever further behind.
    awaited: LogOffset,
    due_at: Time,
}

impl CommitPoint {
    pub(super) fn new(now: Time, offset: LogOffset) -> CommitPoint {
        CommitPoint { offset, awaited: offset, due_at: now }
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

    /// Whether enough followers keep up, so that replies go out.
    #[inline]
    pub fn is_advancing(self, now: Time) -> bool {
        self.offset >= self.awaited || now <= self.due_at
    }
}
