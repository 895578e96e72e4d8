//! The unit of replication, and the count of its owners.

use serde::{Deserialize, Serialize};

/// One of the fixed number of groups that sessions are hashed into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

/// One leader's term over a shard. The coordinator grants each at most once.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u32);

/// A session's place among those of its shard that are in memory. It saves a lookup by ID, and
/// keeps the ID off the wire. Slots are reused; the key tells their holders apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u16);
