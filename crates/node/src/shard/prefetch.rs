//! Fetching a shard's memory ahead of its turn.
//!
//! The sessions of one pass push nearly all else out of the cache. A shard's parts lie behind one
//! another's pointers, so left to itself it would wait for each in turn.

use surefoot_game::{Game, prefetch};

use super::{Role, Shard};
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

    /// For [`Shard::end_pass`].
    #[inline(always)]
    pub fn prefetch_end_of_pass(&self, depth: Depth) {
        match (depth, self.led()) {
            (Depth::Shard, _) => prefetch(self),
            (Depth::Parts, _) => {
                self.core.replica.as_deref().inspect(|it| prefetch(*it));
                match &self.role {
                    Role::Follower(follower) => prefetch(&**follower),
                    Role::Candidate(_) => {}
                    Role::Leader(leading) => {
                        prefetch(&**leading);
                        self.core.prefetch_progress();
                        prefetch(self.core.named_followers());
                    }
                }
            }
            (Depth::Buffers, Some((players, replica))) => {
                replica.prefetch_ends();
                players.prefetch_pending();
            }
            (Depth::Buffers, None) => {
                self.core.replica.iter().for_each(|it| it.prefetch_unwritten())
            }
        }
    }

    /// For an append or an ack.
    #[inline(always)]
    pub fn prefetch_message(&self, depth: Depth) {
        match (depth, &self.role, self.core.replica.as_deref()) {
            (Depth::Shard, ..) => prefetch(self),
            (Depth::Parts, Role::Leader(_), Some(replica)) => {
                self.core.prefetch_progress();
                prefetch(&replica.log);
            }
            (Depth::Parts, _, Some(replica)) => prefetch(replica),
            (Depth::Buffers, Role::Follower(_), Some(replica)) => {
                replica.prefetch_ends();
                replica.sessions.prefetch_backlog();
            }
            _ => {}
        }
    }
}
