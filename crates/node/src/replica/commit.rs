//! How much of a shard's log is committed. It is all that serving players knows of replication.

use std::time::Duration;

use surefoot_game::Time;

use crate::state::log::LogOffset;

/// If nothing has been committed for this long, inputs are left with the clients, who resend them.
const MAX_UNCOMMITTED: Duration = Duration::from_millis(150);

#[derive(Clone, Copy)]
pub(crate) struct CommitPoint {
    /// The entries before this are durable on the leader and on a follower, so they survive any
    /// one crash. The promises call that *saved*.
    pub offset: LogOffset,
    /// When the offset last rose, or had nowhere to rise to.
    advanced_at: Time,
}

impl CommitPoint {
    pub(super) fn new(now: Time, offset: LogOffset) -> CommitPoint {
        CommitPoint { offset, advanced_at: now }
    }

    /// The log ends at `end`, and is durable on enough replicas up to `durable`. That can be less
    /// than before while the followers change, but what was committed stays so.
    #[inline]
    pub(super) fn advance(&mut self, now: Time, durable: LogOffset, end: LogOffset) {
        if durable > self.offset || self.offset == end {
            *self = CommitPoint::new(now, durable.max(self.offset));
        }
        assert!(self.offset <= end, "nothing is committed beyond the end of the log");
    }

    /// Whether some follower keeps up, so that replies go out.
    #[inline]
    pub fn is_advancing(self, now: Time) -> bool {
        now - self.advanced_at <= MAX_UNCOMMITTED
    }
}
