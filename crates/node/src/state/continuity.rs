//! For which of a worker's incarnations its replica can answer.

use serde::{Deserialize, Serialize};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use crate::map::Incarnation;

/// From which incarnation on a replica has every entry that its worker acked. Earlier ones may have
/// acked more than their disk kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Continuity {
    /// By the word of its disk. That may be an old disk, put back by mistake.
    pub claimed_since: Incarnation,
    /// For certain: each of those incarnations but the running one sealed the disk as it ended.
    pub proven_since: Incarnation,
}

impl Continuity {
    /// For a worker that has no replica.
    pub const NONE: Continuity = Continuity::since(Incarnation(u32::MAX));

    /// For a replica that `incarnation` has made, or been sent.
    pub const fn since(incarnation: Incarnation) -> Continuity {
        Continuity { claimed_since: incarnation, proven_since: incarnation }
    }

    /// Whether `incarnation` read the replica from a disk that only claims to have kept it all.
    pub fn is_unsealed_at(self, incarnation: Incarnation) -> bool {
        self.claimed_since < incarnation && self.proven_since == incarnation
    }

    pub fn write(self, out: &mut Vec<u8>) {
        out.put_varint(self.claimed_since.0);
        out.put_varint(self.proven_since.0);
    }

    pub fn read(reader: &mut Reader) -> Result<Continuity, Rejected> {
        let claimed_since = Incarnation(reader.varint()?);
        Ok(Continuity { claimed_since, proven_since: Incarnation(reader.varint()?) })
    }
}
