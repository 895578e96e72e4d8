//! S11 across a handover that no fault has caused.
//!
//! The checker of a client's record cannot tell whether an owner was in trouble, so it allows the longest
//! grace and forgives each change of owner. The simulator knows, and reads every online player's tick.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surefoot_game::{Playtest, SessionId, TICK, Tick, Time};
use surefoot_node::admin::Request;
use surefoot_node::map::Placement;
use surefoot_wire::ShardId;

use crate::fault::Fault;
use crate::world::World;

/// The head start and the grace of half a second, with a handover's own pause and a sweep.
const LONGEST_LAG: Duration = Duration::from_millis(950);
/// A handover that takes longer is an outage, after which clients get a second to find their owner.
const BRISK: Duration = Duration::from_millis(150);
/// Each read is compared with those of this long before it.
const COMPARED_FOR: Duration = Duration::from_secs(2);
/// A player who was not seen for this long may have rested meanwhile.
const UNSEEN_FOR: Duration = Duration::from_millis(350);

#[derive(Default)]
pub(crate) struct Handovers {
    claimed_at: BTreeMap<ShardId, Time>,
    excused_until: BTreeMap<ShardId, Time>,
    /// Each online player's recent ticks, and when each was known.
    seen: BTreeMap<ShardId, BTreeMap<SessionId, VecDeque<(Time, Tick)>>>,
}

impl<G: Playtest> World<G> {
    /// Called at each inspection.
    pub fn glance_at_online_players(&mut self) {
        let is_planned = |it: &Fault| matches!(it, Fault::Add | Fault::Drain);
        // The crash that may follow the first fault is not among the plan's faults.
        let is_faultless = self.plan.faults.iter().all(is_planned) && !self.plan.then_crash;
        if self.plan.story != crate::Story::Within || !is_faultless {
            return;
        }
        for shard in self.coordinator.shards() {
            let region = [(); 3].map(|()| i64::MIN..=i64::MAX);
            self.ask(shard, Request::Glance { shard, region }, None);
        }
    }

    /// Takes a write to the map that has just landed.
    pub fn time_handover(&mut self, shard: ShardId, before: &Placement) {
        let Handovers { claimed_at, excused_until, .. } = &mut self.handovers;
        if self.coordinator.placement(shard).claim.is_some() {
            claimed_at.entry(shard).or_insert(self.now);
        } else if let Some(at) = claimed_at.remove(&shard)
            && (self.now - at > BRISK || before.active.is_none())
        {
            excused_until.insert(shard, self.now + COMPARED_FOR);
        }
    }

    /// Takes a read of a shard's online players that began at `asked_at`.
    pub fn judge_online_ticks(
        &mut self,
        (shard, asked_at): (ShardId, Time),
        players: impl Iterator<Item = (SessionId, Tick)>,
    ) -> Result<(), String> {
        let (now, Handovers { claimed_at, excused_until, seen }) = (self.now, &mut self.handovers);
        let is_excused = claimed_at.get(&shard).is_some_and(|it| now - *it > BRISK)
            || excused_until.get(&shard).is_some_and(|it| now < *it);
        let mut earlier = seen.remove(&shard).unwrap_or_default();
        for (session, tick) in players.filter(|_| !is_excused) {
            let reads = earlier.remove(&session);
            let is_unbroken = |it: &VecDeque<(Time, Tick)>| {
                it.back().is_some_and(|(at, _)| now - *at < UNSEEN_FOR)
            };
            let mut reads = reads.filter(is_unbroken).unwrap_or_default();
            reads.retain(|(at, _)| now - *at < COMPARED_FOR);
            for &(at, then) in reads.iter().filter(|(at, _)| *at < asked_at) {
                let lag = (asked_at - at).saturating_sub(TICK * tick.since(then) as u32);
                if lag > LONGEST_LAG {
                    return Err(format!("{session:?} fell {lag:.3?} behind, with no fault"));
                }
            }
            reads.push_back((now, tick));
            seen.entry(shard).or_default().insert(session, reads);
        }
        Ok(())
    }
}
