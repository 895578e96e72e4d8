//! How far the log of facts is confirmed. Shard 0 keeps that, so a store that has lost a change shows.

use serde::{Deserialize, Serialize};
use surefoot_game::Era;
use surefoot_wire::ShardId;

use crate::store::Run;

/// The shard whose log has the [`FactsHead`].
pub const FACTS_SHARD: ShardId = ShardId(0);

/// Where one copy of the log of facts ends. As in Raft, a copy with a later tip has every confirmed
/// change that one with an earlier tip has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tip {
    /// That of its last change, or 0 if an earlier build made that.
    pub term: u64,
    /// The revision of that change.
    pub position: u64,
}

/// What shard 0 knows of the log of facts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactsHead {
    /// See [`Placement::salvaged_in`](crate::map::Placement::salvaged_in).
    pub salvaged_in: Era,
    /// Only changes of this term can be confirmed. It is 0 while `confirmed` may be too low: at first,
    /// and after a salvage.
    pub term: u64,
    /// The one run of the store in which changes of that term are made.
    pub run: Run,
    /// A store whose tip is earlier has lost confirmed changes.
    pub confirmed: Tip,
}

/// Sets the term and the run, and raises the confirmed tip, unless another term has begun meanwhile.
/// The default one changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactsOffer {
    /// The term that its sender last heard of.
    pub in_term: u64,
    /// What the head is to become.
    pub head: FactsHead,
}

impl FactsHead {
    /// What this head becomes, in a shard that was last salvaged in that era.
    #[must_use]
    pub fn after(mut self, salvaged_in: Era, FactsOffer { in_term, head }: FactsOffer) -> Self {
        if self.salvaged_in < salvaged_in {
            self = FactsHead { salvaged_in, confirmed: self.confirmed, ..FactsHead::default() };
        }
        match (head.salvaged_in, in_term) == (self.salvaged_in, self.term) && head.term > 0 {
            true => FactsHead { confirmed: self.confirmed.max(head.confirmed), ..head },
            false => self,
        }
    }
}
