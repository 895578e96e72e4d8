//! The one comparison by which every tool tells that a store is an old copy.

use surefoot_wire::ShardId;

use crate::store::{Description, Serial};

/// The last writes of every kind that a store has, or that it is known to have confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastWrites {
    /// Of players, in order of shard.
    pub serials: Vec<Serial>,
    /// Of facts.
    pub facts_position: u64,
}

/// What a store has lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LostWrites {
    /// Writes of these shards' players.
    pub shards: Vec<ShardId>,
    /// Changes of facts.
    pub facts: bool,
}

impl LastWrites {
    /// Those that `store` has.
    pub fn of(store: &Description) -> LastWrites {
        LastWrites { serials: store.serials.clone(), facts_position: store.facts_position }
    }

    /// What a store with these writes lacks of the `confirmed` ones.
    pub fn lack(&self, confirmed: &LastWrites) -> LostWrites {
        let LastWrites { serials, facts_position } = confirmed;
        let shards = (0..=u16::MAX).zip(serials);
        let behind = shards.filter(|&(shard, it)| self.serials.get(usize::from(shard)) < Some(it));
        LostWrites {
            shards: behind.map(|(shard, _)| ShardId(shard)).collect(),
            facts: self.facts_position < *facts_position,
        }
    }
}
