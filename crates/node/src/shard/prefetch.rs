//! Fetching a shard's memory ahead of its turn.
//!
//! The sessions of one pass push nearly all else out of the cache. A shard's parts lie behind one
//! another's pointers, so left to itself it would wait for each in turn.

use surefoot_game::{Game, prefetch, prefetch_start};

use super::{Role, Shard};
use crate::replica::core::ShardCore;
use crate::replica::local::Replica;
use crate::serve::players::Players;

/// How many pointers lie between the shard and what is fetched. Each depth needs the one before it.
#[derive(Clone, Copy)]
pub(crate) enum Depth {
    Shard,
    Parts,
    Buffers,
}

impl<G: Game> Shard<G> {
    /// The two halves of what a leader has of its players.
    #[inline(always)]
    pub fn led(&self) -> Option<(&Players, &Replica<G>)> {
        Some((&self.leading()?.players, self.core.replica.as_deref()?))
    }

    #[inline(always)]
    fn prefetch_core(&self, bytes: usize) {
        prefetch_start(self, std::mem::offset_of!(Self, core) + bytes);
    }

    /// For [`Shard::end_pass`].
    #[inline(always)]
    pub fn prefetch_end_of_pass(&self, depth: Depth) {
        match (depth, self.led()) {
            (Depth::Shard, _) => self.prefetch_core(ShardCore::<G>::LEADERS_BYTES),
            (Depth::Parts, _) => match (&self.role, self.core.replica.as_deref()) {
                (Role::Follower(follower), Some(replica)) => {
                    follower.prefetch();
                    prefetch_start(replica, Replica::<G>::LOG_BYTES);
                }
                (Role::Leader(leading), Some(replica)) => {
                    prefetch(&leading.leader);
                    prefetch_start(&leading.players, Players::HOT_BYTES);
                    prefetch_start(replica, Replica::<G>::HOT_BYTES);
                    self.core.prefetch_progress();
                    self.core.named_followers().first().inspect(|it| prefetch_start(*it, 1));
                }
                _ => {}
            },
            (Depth::Buffers, Some((players, replica))) => {
                replica.prefetch_ends();
                players.prefetch_pending();
            }
            (_, None) => {}
        }
    }

    /// For an append or an ack.
    #[inline(always)]
    pub fn prefetch_message(&self, depth: Depth) {
        match (depth, &self.role, self.core.replica.as_deref()) {
            (Depth::Shard, ..) => self.prefetch_core(ShardCore::<G>::FOLLOWERS_BYTES),
            (Depth::Parts, Role::Leader(_), Some(replica)) => {
                self.core.prefetch_progress();
                prefetch_start(&replica.log, 1);
            }
            (Depth::Parts, _, Some(replica)) => prefetch_start(replica, Replica::<G>::HOT_BYTES),
            (Depth::Buffers, Role::Follower(_), Some(replica)) => {
                replica.prefetch_ends();
                replica.sessions.prefetch_backlog();
            }
            _ => {}
        }
    }
}
