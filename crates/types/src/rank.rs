//! The one ranking of workers, by which shards and replicas are given out.
//!
//! A trouble may be everybody's, as in an outage of the coordinator or the store. So a chooser takes
//! the best rank that it can get, and does not insist on [`Rank::Good`].

use crate::status::{Condition, Load, StoreHealth};

/// How well a worker would do in a role, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It cannot keep a log or talk to its peers, or an operator has been told that it can be stopped.
    Unable,
    /// It is being drained.
    Leaving,
    /// It has stepped aside, for a trouble that may go on.
    Aside,
    /// It has stepped aside, but is known to work again.
    LastResort,
    /// It is fit, but lacks the coordinator, and so can claim no shard for now.
    Blind,
    /// It is fit and can claim, but would keep some players waiting.
    Hampered,
    /// Nothing speaks against it.
    Good,
}

impl Load {
    /// Its rank as the next leader of a shard.
    pub fn as_leader(&self) -> Rank {
        // Every field is named, so that a new one must be judged here.
        let Load {
            condition,
            lacks_coordinator,
            lacks_date,
            lacks_facts,
            store,
            is_patching,
            is_losing,
            // These become a condition, if they are this worker's alone.
            outvoted: _,
            has_slow_disk: _,
            // Balance weighs these.
            sessions: _,
            shards: _,
            session_limit: _,
            capacity: _,
            lateness: _,
            on_time_limit: _,
            shard_limit: _,
            has_shed: _,
            is_spare: _,
            busy_percent: _,
            level: _,
            calm: _,
            is_in_use: _,
            // Only operators are told these.
            punctuality: _,
            lacks_room: _,
            takeover_pause_ms: _,
            lost_leaders: _,
            // These are no troubles.
            has_long_passes: _,
            is_drained: _,
            is_saving: _,
            unsaved: _,
            events: _,
            lease_quorum: _,
            departures: _,
            followers: _,
        } = *self;
        let lacks_store = !store.is_reached() || store == StoreHealth::NotSaving;
        match self.as_follower() {
            Rank::Aside if condition == Condition::DiskOnProbation => Rank::LastResort,
            Rank::Good if lacks_coordinator => Rank::Blind,
            Rank::Good if lacks_store || lacks_date || lacks_facts => Rank::Hampered,
            Rank::Good if is_patching || is_losing => Rank::Hampered,
            rank => rank,
        }
    }

    /// Its rank as a follower, which needs neither the coordinator nor the store.
    pub fn as_follower(&self) -> Rank {
        match self.condition {
            condition if self.is_drained || !condition.can_replicate() => Rank::Unable,
            Condition::Draining => Rank::Leaving,
            Condition::Fit => Rank::Good,
            _ => Rank::Aside,
        }
    }
}
