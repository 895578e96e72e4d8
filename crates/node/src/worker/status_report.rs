//! Putting the map and the gossip together into a status for people.

use std::collections::BTreeSet;

use surefoot_game::Game;
use surefoot_wire::ShardId;

use crate::gossip::ClusterView;
use crate::map::{Peer, Placement, ReplicaSet};
use crate::rank::Rank;
use crate::shard::Shard;
use crate::status::{Condition, Exposure, Load, ServerStatus, ShardHealth, ShardStatus, Status};

/// A copy of all that a status is made from. In a large fleet the making takes milliseconds, so
/// another thread than the worker's can do it.
#[derive(Clone)]
pub struct StatusSource {
    view: ClusterView,
    /// Each shard's placement, and whether this worker is taking it over with proof.
    shards: Vec<(ShardId, Placement, bool)>,
}

impl StatusSource {
    pub(crate) fn copy<G: Game>(view: &ClusterView, shards: &[Shard<G>]) -> StatusSource {
        let shards =
            shards.iter().map(|it| (it.core.id, it.core.placement.clone(), it.has_proof()));
        StatusSource { view: view.clone(), shards: shards.collect() }
    }

    /// The whole cluster, as the worker saw it.
    pub fn status(&self) -> Status {
        status(&self.view, &self.shards)
    }
}

fn status(view: &ClusterView, shards: &[(ShardId, Placement, bool)]) -> Status {
    let servers = view.unretired().map(|member| {
        let mut reports = member.peers().map(|(peer, _)| (view.load(peer), view.round(peer)));
        // The workers of a server that has left are down.
        let reports = member.workers.iter().map(|_| reports.next().unwrap_or_default());
        let (loads, rounds) = reports.unzip();
        ServerStatus { member: member.clone(), loads, rounds }
    });
    let lacks_zones = view.is_zoned() && view.working_zones() < 3;
    let spare_servers = view.spare_servers();
    let shards = shards.iter().map(|&(id, ref placement, has_proof)| {
        let replica_set = placement.active.as_ref();
        let unserved = match has_proof {
            true => Some(ShardHealth::Moving),
            false => unserved(view, id, placement),
        };
        let served_by = replica_set.filter(|_| unserved.is_none());
        let survived = served_by.map_or(0, |it| crashes_survived(view, it).min(spare_servers));
        let exposure = served_by.and_then(|it| exposure(view, it, lacks_zones, survived));
        let served = exposure.map_or(ShardHealth::Protected, |_| ShardHealth::Unprotected);
        ShardStatus {
            id,
            epoch: replica_set.map(|replica_set| replica_set.epoch).unwrap_or_default(),
            era: placement.era,
            leader: replica_set.map(|replica_set| replica_set.leader.worker),
            followers: replica_set
                .iter()
                .flat_map(|it| &it.followers)
                .map(|it| it.worker)
                .collect(),
            health: unserved.unwrap_or(served),
            exposure,
            crashes_survived: survived as u8,
        }
    });
    Status { servers: servers.collect(), shards: shards.collect() }
}

/// How a shard is, unless it is served.
fn unserved(view: &ClusterView, shard: ShardId, placement: &Placement) -> Option<ShardHealth> {
    let Some(replica_set) = placement.active.as_ref().filter(|_| !placement.is_salvaging()) else {
        return Some(ShardHealth::Moving);
    };
    let is_up = |peer: &Peer| trouble(view, *peer).is_none();
    if !replica_set.survives(|peer| !is_up(&peer)) {
        let troubles = replica_set.members().filter_map(|peer| {
            let role = if peer == replica_set.leader { "leader" } else { "follower" };
            Some(format!("{role} {} {}", peer.worker, trouble(view, peer)?))
        });
        return Some(ShardHealth::Stalled(troubles.collect::<Vec<_>>().join("; ")));
    }
    let is_served = is_up(&replica_set.leader)
        && placement.claim.is_none()
        && !view.is_unserved(shard, replica_set.leader);
    (!is_served).then_some(ShardHealth::Moving)
}

/// A member that could not take part in a takeover counts as one that has crashed already.
fn crashes_survived(view: &ClusterView, replica_set: &ReplicaSet) -> usize {
    let is_lost = |peer: Peer| {
        let load = view.load(peer);
        trouble(view, peer).is_some()
            || load.condition == Condition::DiskTrouble
            || load.lacks_coordinator
            || is_apart_from_earlier(view, &replica_set.followers, peer)
    };
    if misses_spares(view, replica_set) { 0 } else { replica_set.crashes_survived(is_lost) }
}

fn is_apart_from_earlier(view: &ClusterView, followers: &[Peer], peer: Peer) -> bool {
    let at = followers.iter().position(|it| *it == peer).unwrap_or(0);
    followers[..at].iter().any(|earlier| view.are_apart(*earlier, peer))
}

/// Whether a survivor would need another server, and hears none of those that it could use.
fn misses_spares(view: &ClusterView, replica_set: &ReplicaSet) -> bool {
    let is_cut_off = |peer: Peer| view.spares(replica_set).all(|it| view.are_apart(peer, it));
    view.needs_spare(replica_set)
        && view.spares(replica_set).next().is_some()
        && replica_set.members().any(is_cut_off)
}

/// Why a shard that is served would survive less than it should. It would survive so many `crashes`.
fn exposure(
    view: &ClusterView,
    replica_set: &ReplicaSet,
    lacks_zones: bool,
    crashes: usize,
) -> Option<Exposure> {
    let ReplicaSet { leader, followers, .. } = replica_set;
    // Servers differ in this during a rolling restart, and only the leader's setting has any effect.
    let wanted = usize::from(view.load(*leader).followers);
    let loads = || replica_set.members().map(|peer| view.load(peer));
    let is_third_server = |(peer, load): (Peer, Load)| {
        load.as_follower() > Rank::Unable
            && replica_set.members().all(|it| it.worker.server != peer.worker.server)
    };
    let has_third_server = followers.len() > 1 || view.alive().any(is_third_server);
    let zone = |peer: Peer| view.zone(peer.worker.server);
    let hears_spare = |peer: Peer| view.spares(replica_set).any(|it| !view.are_apart(peer, it));
    let followers_afar = || followers.iter().filter(|it| zone(**it) != zone(*leader)).count();
    // Those that seem to be down count, since they may only be cut off, and outlive this zone.
    let servers_afar = || view.members().filter(|it| it.zone != zone(*leader));
    let could_have_three_voters = || {
        let fit = view.fit().iter().map(|(peer, _)| peer.worker.server);
        let far =
            BTreeSet::from_iter(fit.filter(|it| !view.share_domain(*it, leader.worker.server)));
        wanted > 2 && far.len() >= 2 && view.fit_servers() > 3
    };
    if followers.iter().any(|peer| trouble(view, *peer).is_some())
        || (view.is_zoned() && !replica_set.survives(|peer| zone(peer) == zone(*leader)))
        || followers.len() < wanted.min(view.fit_servers().saturating_sub(1))
        || (!replica_set.learners.is_empty() && could_have_three_voters())
    {
        Some(Exposure::FollowerMissing)
    } else if loads().any(|load| load.condition == Condition::DiskTrouble) {
        Some(Exposure::DiskTrouble)
    } else if followers.len() < wanted || !has_third_server {
        Some(Exposure::TooFewServers)
    } else if loads().any(|load| load.lacks_coordinator) {
        Some(Exposure::NoCoordinator)
    } else if followers.iter().any(|it| is_apart_from_earlier(view, followers, *it)) {
        Some(Exposure::FollowersApart)
    } else if lacks_zones {
        Some(Exposure::TooFewZones)
    } else if view.needs_spare(replica_set) && !replica_set.members().all(hears_spare) {
        Some(Exposure::SpareApart)
    } else if view.has_two_zones() && followers_afar() < servers_afar().take(wanted.min(2)).count()
    {
        Some(Exposure::OneZone)
    } else if wanted > 2 && crashes < 2 {
        Some(Exposure::TooFewServers)
    } else {
        None
    }
}

fn trouble(view: &ClusterView, peer: Peer) -> Option<&'static str> {
    let latest = view.latest(peer.worker).unwrap_or(peer);
    match view.condition(latest) {
        Condition::Down => Some("is down"),
        Condition::CutOffFromPeers => Some("hears no other server"),
        _ if latest != peer => Some("has restarted, and its disk alone is no proof"),
        _ => None,
    }
}
