//! Giving shards away: some when this worker carries more than its share, all when it is unfit.

use surefoot_game::Game;

use super::copyset::Copyset;
use crate::context::Context;
use crate::map::Peer;
use crate::shard::Shard;
use crate::status::{Condition, Load};

/// Each move delays a few inputs, so differences within this many percent are left alone.
const SLACK_PERCENT: u64 = 7;
/// Nor is it worth a move to even out this many sessions.
const FEW_SESSIONS: u64 = 3;
/// How many of a fit or draining worker's shards may be on their way at once.
const MAX_MOVES: usize = 8;

/// A shard weighs 1, so that an empty cluster is spread out too. A session weighs far more, or
/// a small crowd could sit on a few servers while the others held only empty shards.
const SESSION_WEIGHT: u64 = 16;

fn weight(load: &Load) -> u64 {
    SESSION_WEIGHT * u64::from(load.sessions) + u64::from(load.shards)
}

/// Donor and taker must weigh alike, or the taker would decline each offer and get another.
pub(crate) fn shard_weight(sessions: u32) -> u32 {
    SESSION_WEIGHT as u32 * sessions + 1
}

impl<G: Game> Context<G> {
    pub fn balance(&mut self, shards: &mut [Shard<G>]) {
        let mut takers: Vec<(Peer, u64)> =
            self.fleet.fit().iter().map(|(peer, load)| (*peer, weight(load))).collect();
        let mean = takers.iter().map(|(_, it)| it).sum::<u64>() / takers.len().max(1) as u64;
        takers.retain(|(peer, _)| {
            let is_choosy = self.load.condition == Condition::Fit;
            peer.worker.server != self.me.worker.server
                && !(is_choosy && self.copyset.is_backed_off(*peer))
        });
        // A stuck disk cannot be read for a snapshot, so only a follower can take over.
        if self.load.condition == Condition::DiskTrouble {
            let usable = self.fleet.alive().filter(|(peer, load)| {
                load.condition == Condition::DiskOnProbation
                    && peer.worker.server != self.me.worker.server
            });
            takers.extend(usable.map(|(peer, load)| (peer, weight(&load))));
        }
        let mut mine = weight(&self.load);
        let mut moves = 0;
        for shard in shards.iter() {
            if let Some(handover) = shard.leader().and_then(|it| it.target.handover.as_ref()) {
                transfer(shard.weight().into(), &mut mine, &mut takers, handover.peer);
                moves += 1;
            }
        }
        // Every moment counts for the players of a worker that cannot serve them.
        let calm = matches!(self.load.condition, Condition::Fit | Condition::Draining);
        while moves < if calm { MAX_MOVES } else { usize::MAX } {
            let next = match self.load.condition {
                Condition::Fit => self.pick_surplus(shards, mine, mean, &takers),
                _ => pick_any(shards, &takers, &self.copyset),
            };
            let Some((at, to)) = next else { break };
            transfer(shards[at].weight().into(), &mut mine, &mut takers, to);
            shards[at].leader_mut().into_iter().for_each(|leader| leader.target.hand_over_to(to));
            moves += 1;
        }
    }

    fn pick_surplus(
        &mut self,
        shards: &[Shard<G>],
        mine: u64,
        mean: u64,
        takers: &[(Peer, u64)],
    ) -> Option<(usize, Peer)> {
        // Chance alone makes loads differ by about the square root. In a nearly empty cluster that
        // is too fine: a few players' coming and going would move shards to and fro.
        let fit = self.fleet.fit();
        let sessions = fit.iter().map(|(_, load)| u64::from(load.sessions)).sum::<u64>();
        let chance = (sessions / fit.len().max(1) as u64).isqrt().max(sessions.min(FEW_SESSIONS));
        let chance = SESSION_WEIGHT * chance;
        let slack = (mean * SLACK_PERCENT / 100).max(mean.isqrt()).max(chance);
        let lightest = takers.iter().map(|(_, load)| *load).min()?;
        let uneven = mine > mean + slack || mine > mean && lightest + 2 * slack < mean;
        if !uneven || lightest >= mean {
            return None;
        }
        // Any of the lighter half will do, so that not every donor picks the same.
        let light: Vec<_> = takers.iter().filter(|(_, it)| 2 * it <= lightest + mean).collect();
        // In a large fleet, half of all workers could rush to fill one that is idle. Each would
        // copy a shard only to be declined, so those that are not in trouble draw lots.
        let room: u64 = light.iter().map(|(_, load)| mean - load).sum();
        let surplus: u64 = fit.iter().map(|(_, load)| weight(load).saturating_sub(mean)).sum();
        if mine <= mean + slack && self.entropy.below(surplus) >= room {
            return None;
        }
        let (to, theirs) = *light[self.entropy.below(light.len() as u64) as usize];
        let ideal = (mine - mean).min(mean - theirs);
        let helps =
            |(_, shard): &(usize, &Shard<G>)| 2 * u64::from(shard.weight()) <= mine - theirs;
        let (at, _) = movable(shards).filter(helps).min_by_key(|(_, shard)| {
            let miss = u64::from(shard.weight()).abs_diff(ideal);
            // One that the taker follows already need not be copied.
            if follows(shard, to) { miss * 3 / 4 } else { miss }
        })?;
        Some((at, to))
    }
}

/// A follower can take a shard at once. The load is evened out afterwards.
fn pick_any<G: Game>(
    shards: &[Shard<G>],
    takers: &[(Peer, u64)],
    copyset: &Copyset,
) -> Option<(usize, Peer)> {
    let (at, shard) = movable(shards).next()?;
    let demerits =
        |(peer, load): &&(Peer, u64)| (!follows(shard, *peer), copyset.failed_at(*peer), *load);
    let (to, _) = takers.iter().min_by_key(demerits)?;
    Some((at, *to))
}

fn movable<G: Game>(shards: &[Shard<G>]) -> impl Iterator<Item = (usize, &Shard<G>)> {
    let stays = |shard: &Shard<G>| shard.leader().is_some_and(|it| it.target.handover.is_none());
    shards.iter().enumerate().filter(move |(_, shard)| stays(shard))
}

fn follows<G: Game>(shard: &Shard<G>, peer: Peer) -> bool {
    shard.placement.active.as_ref().is_some_and(|replica_set| replica_set.followers.contains(&peer))
}

/// Counts a move as made.
fn transfer(weight: u64, mine: &mut u64, takers: &mut [(Peer, u64)], to: Peer) {
    *mine = mine.saturating_sub(weight);
    takers.iter_mut().filter(|(peer, _)| *peer == to).for_each(|(_, load)| *load += weight);
}
