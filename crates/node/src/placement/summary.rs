//! What placement is told of a shard.

use std::time::Duration;

use surefoot_wire::ShardId;

use crate::map::Peer;

/// A shard that this worker leads.
pub(crate) struct ShardSummary<'a> {
    pub id: ShardId,
    pub sessions: u32,
    /// How long ago this worker claimed it.
    pub led_for: Duration,
    /// Whether it had another leader before.
    pub has_moved: bool,
    /// The followers that the coordinator names.
    pub followers: &'a [Peer],
    /// The followers that earlier plans chose for it.
    pub target_followers: &'a [Peer],
    /// To whom it is being handed over, if it is.
    pub handover: Option<Peer>,
}
