//! Giving shards away: some when this worker carries more than its share, all when it is unfit.

use surefoot_wire::Entropy;

use super::copyset::Copyset;
use super::moves::{Move, ShardSummary};
use crate::gossip::ClusterView;
use crate::map::Peer;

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

/// The shards that a worker which carries `load` should hand over, and to whom.
pub(super) fn handovers(
    view: &ClusterView,
    load: &Load,
    copyset: &Copyset,
    shards: &[ShardSummary],
    entropy: &mut Entropy,
) -> Vec<Move> {
    let here = view.me().worker.server;
    let mut takers: Vec<(Peer, u64)> =
        view.fit().iter().map(|(peer, load)| (*peer, weight(load))).collect();
    let mean = takers.iter().map(|(_, it)| it).sum::<u64>() / takers.len().max(1) as u64;
    takers.retain(|(peer, _)| {
        let is_choosy = load.condition == Condition::Fit;
        peer.worker.server != here && !(is_choosy && copyset.is_backed_off(*peer))
    });
    // A stuck disk cannot be read for a snapshot, so only a follower can take over.
    if load.condition == Condition::DiskTrouble {
        let usable = view.alive().filter(|(peer, load)| {
            load.condition == Condition::DiskOnProbation && peer.worker.server != here
        });
        takers.extend(usable.map(|(peer, load)| (peer, weight(&load))));
    }
    let mut mine = weight(load);
    let mut movable = Vec::new();
    for shard in shards {
        match shard.handover {
            Some(to) => transfer(shard.weight.into(), &mut mine, &mut takers, to),
            None => movable.push(shard),
        }
    }
    // Every moment counts for the players of a worker that cannot serve them.
    let calm = matches!(load.condition, Condition::Fit | Condition::Draining);
    let mut moves = Vec::new();
    while !calm || shards.len() - movable.len() < MAX_MOVES {
        let next = match load.condition {
            Condition::Fit => pick_surplus(view, &movable, mine, mean, &takers, entropy),
            _ => pick_any(&movable, &takers, copyset),
        };
        let Some((at, to)) = next else { break };
        let shard = movable.remove(at);
        transfer(shard.weight.into(), &mut mine, &mut takers, to);
        moves.push(Move::Leadership { shard: shard.id, to });
    }
    moves
}

fn pick_surplus(
    view: &ClusterView,
    movable: &[&ShardSummary],
    mine: u64,
    mean: u64,
    takers: &[(Peer, u64)],
    entropy: &mut Entropy,
) -> Option<(usize, Peer)> {
    // Chance alone makes loads differ by about the square root. In a nearly empty cluster that
    // is too fine: a few players' coming and going would move shards to and fro.
    let fit = view.fit();
    let sessions = fit.iter().map(|(_, load)| u64::from(load.sessions)).sum::<u64>();
    let chance = (sessions / fit.len().max(1) as u64).isqrt().max(sessions.min(FEW_SESSIONS));
    let chance = SESSION_WEIGHT * chance;
    let slack = (mean * SLACK_PERCENT / 100).max(mean.isqrt()).max(chance);
    let lightest = takers.iter().map(|(_, load)| *load).min()?;
    let uneven = mine > mean + slack || (mine > mean && lightest + 2 * slack < mean);
    if !uneven || lightest >= mean {
        return None;
    }
    // Any of the lighter half will do, so that not every donor picks the same.
    let light: Vec<_> = takers.iter().filter(|(_, it)| 2 * it <= lightest + mean).collect();
    // In a large fleet, half of all workers could rush to fill one that is idle. Each would
    // copy a shard only to be declined, so those that are not in trouble draw lots.
    let room: u64 = light.iter().map(|(_, load)| mean - load).sum();
    let surplus: u64 = fit.iter().map(|(_, load)| weight(load).saturating_sub(mean)).sum();
    if mine <= mean + slack && entropy.below(surplus) >= room {
        return None;
    }
    let (to, theirs) = *light[entropy.below(light.len() as u64) as usize];
    let ideal = (mine - mean).min(mean - theirs);
    let helpful =
        movable.iter().enumerate().filter(|(_, it)| 2 * u64::from(it.weight) <= mine - theirs);
    let (at, _) = helpful.min_by_key(|(_, shard)| {
        let miss = u64::from(shard.weight).abs_diff(ideal);
        // One that the taker follows already need not be copied.
        if shard.followers.contains(&to) { miss * 3 / 4 } else { miss }
    })?;
    Some((at, to))
}

/// A follower can take a shard at once. The load is evened out afterwards.
fn pick_any(
    movable: &[&ShardSummary],
    takers: &[(Peer, u64)],
    copyset: &Copyset,
) -> Option<(usize, Peer)> {
    let shard = movable.first()?;
    let demerits = |(peer, load): &&(Peer, u64)| {
        (!shard.followers.contains(peer), copyset.failed_at(*peer), *load)
    };
    let (to, _) = takers.iter().min_by_key(demerits)?;
    Some((0, *to))
}

/// Counts a move as made.
fn transfer(weight: u64, mine: &mut u64, takers: &mut [(Peer, u64)], to: Peer) {
    *mine = mine.saturating_sub(weight);
    takers.iter_mut().filter(|(peer, _)| *peer == to).for_each(|(_, load)| *load += weight);
}
