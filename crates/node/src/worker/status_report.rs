//! Putting the map and the gossip together into a status for people.

use surefoot_game::Game;
use surefoot_wire::ShardId;

use crate::gossip::ClusterView;
use crate::map::{Peer, Placement, ReplicaSet};
use crate::rank::Rank;
use crate::shard::Shard;
use crate::status::{Condition, Exposure, Load, ServerStatus, ShardHealth, ShardStatus, Status};

pub(crate) fn status<G: Game>(view: &ClusterView, shards: &[Shard<G>]) -> Status {
    let servers = view.members().map(|member| ServerStatus {
        member: member.clone(),
        loads: member.peers().map(|(peer, _)| view.load(peer)).collect(),
        rounds: member.peers().map(|(peer, _)| view.round(peer)).collect(),
    });
    let lacks_zones = view.is_zoned() && view.working_zones() < 3;
    let shards = shards.iter().map(|shard| {
        let placement = &shard.core.placement;
        let replica_set = placement.active.as_ref();
        let unserved = match shard.has_proof() {
            true => Some(ShardHealth::Moving),
            false => unserved(view, shard.core.id, placement),
        };
        let exposure = replica_set
            .filter(|_| unserved.is_none())
            .and_then(|it| exposure(view, it, lacks_zones));
        let served = exposure.map_or(ShardHealth::Protected, |_| ShardHealth::Unprotected);
        ShardStatus {
            id: shard.core.id,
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

/// Why one failure could stop a shard that is served.
fn exposure(view: &ClusterView, replica_set: &ReplicaSet, lacks_zones: bool) -> Option<Exposure> {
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
    if followers.iter().any(|peer| trouble(view, *peer).is_some())
        || (view.is_zoned() && !replica_set.survives(|peer| zone(peer) == zone(*leader)))
        || followers.len() < wanted.min(view.fit_servers().saturating_sub(1))
    {
        Some(Exposure::FollowerMissing)
    } else if loads().any(|load| load.condition == Condition::DiskTrouble) {
        Some(Exposure::DiskTrouble)
    } else if followers.len() < wanted || !has_third_server {
        Some(Exposure::TooFewServers)
    } else if loads().any(|load| load.lacks_coordinator) {
        Some(Exposure::NoCoordinator)
    } else if matches!(followers[..], [first, second] if view.are_apart(first, second)) {
        Some(Exposure::FollowersApart)
    } else if lacks_zones {
        Some(Exposure::TooFewZones)
    } else if view.needs_spare(replica_set) && !replica_set.members().all(hears_spare) {
        Some(Exposure::SpareApart)
    } else if view.has_two_zones() && followers_afar() < servers_afar().take(wanted).count() {
        Some(Exposure::OneZone)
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
