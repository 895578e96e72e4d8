//! Choosing followers from a small copyset of peers.
//!
//! Few peers keep datagrams full. Enough of them, evenly used, spread a dead worker's players
//! thinly. Copysets are mutual where they can be, so acks ride on the other side's log.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::{Game, Time};

use crate::context::Context;
use crate::leader::TargetPlacement;
use crate::map::Peer;
use crate::shard::Shard;
use crate::shard::progress::Progress;
use crate::status::Condition;

/// A copyset has this many servers on each side of its leader, on a ring of all of them.
const REACH: usize = 4;
/// A peer that failed us is not chosen again for this long, if there is any other.
const BACK_OFF_FOR: Duration = Duration::from_secs(5);
/// Tidying copies whole shards, so it waits while this many are changing followers.
const MAX_UNSETTLED: usize = 3;

#[derive(Default)]
pub(crate) struct Copyset {
    peers: Vec<Peer>,
    /// How many of our shards each peer follows, and of how many it is the preferred successor.
    follows: BTreeMap<Peer, u32>,
    inherits: BTreeMap<Peer, u32>,
    failed_at: BTreeMap<Peer, Time>,
}

impl Copyset {
    pub fn is_backed_off(&self, peer: Peer) -> bool {
        self.failed_at.contains_key(&peer)
    }

    pub fn failed_at(&self, peer: Peer) -> Option<Time> {
        self.failed_at.get(&peer).copied()
    }

    fn count(&mut self, followers: &[Peer], by: i32) {
        let add = |count: &mut u32| *count = count.saturating_add_signed(by);
        followers.iter().for_each(|peer| add(self.follows.entry(*peer).or_default()));
        followers
            .iter()
            .take(1)
            .for_each(|successor| add(self.inherits.entry(*successor).or_default()));
    }
}

impl<G: Game> Context<G> {
    /// Whether a stream's peer is down or stuck. If so, it is avoided for a while.
    pub fn has_failed(&mut self, progress: &Progress) -> bool {
        let failed = self.is_down(progress.to) || progress.is_stuck(self.now);
        if failed {
            self.copyset.failed_at.insert(progress.to, self.now);
        }
        failed
    }

    /// The best follower to put beside `others`, if there is any.
    pub fn recruit(&mut self, others: &[Peer]) -> Option<Peer> {
        let peer = self.best_follower(others)?;
        *self.copyset.follows.entry(peer).or_default() += 1;
        Some(peer)
    }

    fn best_follower(&self, others: &[Peer]) -> Option<Peer> {
        let taken = |peer: Peer| {
            others.iter().chain([&self.me]).any(|other| other.worker.server == peer.worker.server)
        };
        let usable = |(peer, load): &(Peer, crate::status::Load)| match load.condition {
            // Any follower is better than none, but a second can wait for a good one.
            Condition::Fit | Condition::CutOffFromPlayers | Condition::DiskOnProbation => {
                others.is_empty() || !self.copyset.is_backed_off(*peer)
            }
            Condition::Draining | Condition::Limping => others.is_empty(),
            Condition::DiskTrouble | Condition::CutOffFromPeers | Condition::Down => false,
        };
        let candidates = self.fleet.alive().filter(usable).map(|(peer, _)| peer);
        candidates.filter(|peer| !taken(*peer)).min_by_key(|peer| self.demerits(*peer, others))
    }

    /// What speaks against a follower, the weightiest first.
    fn demerits(&self, peer: Peer, others: &[Peer]) -> (Option<Time>, bool, usize, bool, u32) {
        let zone = self.fleet.zone(peer.worker.server);
        let shares_zone = |other: &&Peer| self.fleet.zone(other.worker.server) == zone;
        (
            self.copyset.failed_at(peer),
            self.fleet.condition(peer) != Condition::Fit,
            others.iter().chain([&self.me]).filter(shares_zone).count(),
            !self.copyset.peers.contains(&peer),
            self.copyset.follows.get(&peer).copied().unwrap_or(0),
        )
    }

    /// Redraws the copyset, and moves a few shards' followers towards an even use of it.
    pub fn tend_copyset(&mut self, shards: &mut [Shard<G>]) {
        let now = self.now;
        self.copyset.failed_at.retain(|_, failed_at| now - *failed_at < BACK_OFF_FOR);
        self.copyset.peers = self.draw_copyset();
        self.copyset.follows.clear();
        self.copyset.inherits.clear();
        let mut unsettled = 0;
        for shard in shards.iter() {
            let (Some(leader), Some(replica_set)) = (shard.leader(), &shard.placement.active)
            else {
                continue;
            };
            self.copyset.count(&leader.target.followers, 1);
            unsettled += usize::from(replica_set.followers != leader.target.followers);
        }
        for target in shards.iter_mut().filter_map(Shard::leader_mut).map(|it| &mut it.target) {
            let is_unfit = |peer: &Peer| self.fleet.condition(*peer) != Condition::Fit;
            let allowed = MAX_UNSETTLED * if target.followers.iter().any(is_unfit) { 4 } else { 1 };
            if unsettled < allowed && target.handover.is_none() {
                self.copyset.count(&target.followers, -1);
                unsettled += usize::from(self.improve(target));
                self.copyset.count(&target.followers, 1);
            }
        }
    }

    /// Makes one change that is strictly for the better, so that tidying comes to an end.
    fn improve(&self, target: &mut TargetPlacement) -> bool {
        let is_fit = |peer| self.fleet.condition(peer) == Condition::Fit;
        for at in (0..target.followers.len()).rev() {
            let mut others = target.followers.clone();
            let present = others.remove(at);
            let best = self.best_follower(&others);
            // With nobody to take its place, it could never finish draining.
            if best.is_none()
                && self.fleet.condition(present) == Condition::Draining
                && others.iter().any(|other| is_fit(*other))
            {
                target.followers = others;
                return true;
            }
            if let Some(best) = best
                && self.demerits(best, &others) < self.demerits(present, &others)
                && !self.copyset.is_backed_off(best)
                // One that failed us lately, but is fit, is still better than one that is leaving.
                && (is_fit(best) || !is_fit(present))
            {
                target.followers[at] = best;
                return true;
            }
        }
        let inherits = |peer: &Peer| self.copyset.inherits.get(peer).copied().unwrap_or(0);
        let swap = matches!(&target.followers[..], [successor, next] if inherits(next) < inherits(successor));
        if swap {
            target.followers.swap(0, 1);
        }
        swap
    }

    fn draw_copyset(&self) -> Vec<Peer> {
        let me = self.me.worker;
        // The ring takes a server from each zone in turn, so every stretch of it has them all.
        let mut ranks: BTreeMap<&str, usize> = BTreeMap::new();
        let mut ring = Vec::new();
        for member in self.fleet.members() {
            let index = usize::from(me.index) % member.workers.len().max(1);
            let Some((peer, _)) = member.peers().nth(index) else { continue };
            if member.id == me.server || self.fleet.condition(peer) == Condition::Fit {
                let rank = ranks.entry(&member.zone).and_modify(|rank| *rank += 1).or_default();
                ring.push((*rank, &member.zone, peer));
            }
        }
        ring.sort();
        let (len, half) = (ring.len(), ring.len().min(self.settings.neighbours.into()) / 2);
        let Some(mine) = ring.iter().position(|(.., peer)| peer.worker.server == me.server) else {
            return Vec::new();
        };
        // Each of a server's workers reaches a different stretch, so its death spreads widely.
        let steps = (0..REACH.min(half)).map(|k| 1 + (usize::from(me.index) * REACH + k) % half);
        steps.flat_map(|step| [mine + step, mine + len - step]).map(|at| ring[at % len].2).collect()
    }
}
