//! From a fault's `target` to servers.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use surefoot_load::scenario::{Partner, Target};
use surefoot_node::map::{ServerId, WorkerId};
use surefoot_node::status::ShardStatus;
use surefoot_server::api::ClusterStatus;
use surefoot_wire::ShardId;

use crate::rig::{Life, Rig, Server};

/// Whom a fault hit, and how things stood.
#[derive(Clone)]
pub struct Struck {
    pub servers: Vec<ServerId>,
    /// The etcd member that it hit as well.
    pub etcd_member: Option<u8>,
    pub shards_before: Vec<ShardStatus>,
}

/// Picks the servers. `earlier` is the fault that `target` refers to, if any.
pub fn aim(
    target: &Target,
    earlier: Option<&Struck>,
    rig: &Rig,
    status: &ClusterStatus,
    random: &mut impl Rng,
) -> Result<Struck> {
    let earlier = || earlier.context("the fault that it refers to hit nobody");
    let present = || rig.servers.iter().filter(|server| server.is_present());
    let mut etcd_member = None;
    let one = match target {
        Target::Same(_) => {
            return Ok(Struck { shards_before: status.shards.clone(), ..earlier()?.clone() });
        }
        Target::All | Target::Beyond(_) => {
            let kept = if let Target::Beyond(kept) = target { *kept } else { 0 };
            ensure!(kept < rig.servers.len(), "there are only {} servers", rig.servers.len());
            let servers = rig.servers[kept..].iter().map(|server| server.config.id).collect();
            return Ok(Struck { servers, etcd_member, shards_before: status.shards.clone() });
        }
        Target::Busiest => best(rig, &[], |id| sessions(status, id)),
        // None is drawn twice until all have been, so a list of these is a rolling restart.
        Target::Random => {
            let fewest = present().map(|server| server.faults_suffered).min();
            let due: Vec<_> = present().filter(|it| Some(it.faults_suffered) == fewest).collect();
            due.choose(random).map(|server| server.config.id)
        }
        Target::Coordinator => {
            etcd_member = rig.etcd.as_ref().and_then(|etcd| etcd.leader());
            let member = etcd_member.context("etcd has no leader")?;
            let beside = rig.servers.get(usize::from(member) - 1);
            let servers = beside.iter().map(|server| server.config.id).collect();
            return Ok(Struck { servers, etcd_member, shards_before: status.shards.clone() });
        }
        Target::Zone => {
            let member = rig.store.as_ref().context("there is no store")?.aim()? as u8 + 1;
            rig.etcd.as_ref().context("there is no etcd")?.lead_from(member)?;
            let is_inside =
                |id: &ServerId| rig.sandbox.zone_of(id.0 as u8) == rig.sandbox.zone_of(member);
            let servers = rig.servers.iter().map(|it| it.config.id).filter(is_inside).collect();
            let shards_before = status.shards.clone();
            return Ok(Struck { servers, etcd_member: Some(member), shards_before });
        }
        Target::Heir(_) => heir(earlier()?, rig, status),
        Target::Peer(_) => closest_peer_with_players(earlier()?, rig, status),
        Target::Relay | Target::View | Target::Store => None,
    };
    let servers = vec![one.context("no server is left to aim at")?];
    Ok(Struck { servers, etcd_member, shards_before: status.shards.clone() })
}

/// Adds the server that is such a `partner` of the one struck in the most shards.
pub fn add_partner(struck: &mut Struck, partner: Partner, rig: &Rig) -> Result<()> {
    let is_struck = |worker: &WorkerId| struck.servers.contains(&worker.server);
    let partners = Vec::from_iter(struck.shards_before.iter().flat_map(|shard| {
        let (followers, leads) = (&shard.followers[..], shard.leader.iter().any(is_struck));
        match partner {
            Partner::Successor if leads => followers.first_chunk::<1>().map_or(&[][..], |it| it),
            Partner::LastFollower if leads => followers.last_chunk::<1>().map_or(&[][..], |it| it),
            Partner::FellowFollower if followers.iter().any(is_struck) => followers,
            _ => &[],
        }
    }));
    let count = |id| partners.iter().filter(|it| it.server == id).count();
    let second = best(rig, &struck.servers, count).filter(|id| count(*id) > 0);
    struck.servers.push(second.context("the target has no such partner")?);
    Ok(())
}

/// The shards that had two followers among those struck.
pub fn lost_two_followers(struck: &Struck) -> Vec<ShardId> {
    let lost = |shard: &ShardStatus| {
        shard.followers.iter().filter(|it| struck.servers.contains(&it.server)).count()
    };
    struck.shards_before.iter().filter(|it| lost(it) >= 2).map(|it| it.id).collect()
}

/// The server that shared the most shards with those struck.
pub fn closest_peer(struck: &Struck, rig: &Rig) -> Option<ServerId> {
    best(rig, &struck.servers, |id| shards_shared(struck, id))
}

/// On a busy machine the closest peer may have stepped aside since, and no player would feel a fault there.
fn closest_peer_with_players(
    struck: &Struck,
    rig: &Rig,
    status: &ClusterStatus,
) -> Option<ServerId> {
    best(rig, &struck.servers, |id| {
        let shared = shards_shared(struck, id);
        (shared > 0 && sessions(status, id) > 0, shared)
    })
}

fn shards_shared(struck: &Struck, id: ServerId) -> usize {
    let theirs = |shard: &&ShardStatus| replica_set(shard).any(|it| struck.servers.contains(&it));
    struck.shards_before.iter().filter(theirs).flat_map(replica_set).filter(|it| *it == id).count()
}

fn sessions(status: &ClusterStatus, id: ServerId) -> usize {
    let seen = status.servers.iter().filter(|server| server.member.id == id);
    seen.flat_map(|server| &server.loads).map(|load| load.sessions as usize).sum()
}

/// The servers that hold a shard, its leader first.
pub fn replica_set(shard: &ShardStatus) -> impl Iterator<Item = ServerId> {
    shard.leader.iter().chain(&shard.followers).map(|worker| worker.server)
}

/// The server that has taken, or is next in line for, the most shards of those struck.
fn heir(struck: &Struck, rig: &Rig, status: &ClusterStatus) -> Option<ServerId> {
    let is_struck = |id: &ServerId| struck.servers.contains(id);
    let pairs = struck.shards_before.iter().zip(&status.shards);
    let theirs = pairs.filter(|(before, _)| before.leader.is_some_and(|it| is_struck(&it.server)));
    let heirs: Vec<_> =
        theirs.filter_map(|(_, now)| replica_set(now).find(|id| !is_struck(id))).collect();
    best(rig, &struck.servers, |id| heirs.iter().filter(|heir| **heir == id).count())
}

/// The server with the highest score. One that is in trouble already is a last resort.
fn best<S: Ord>(rig: &Rig, except: &[ServerId], score: impl Fn(ServerId) -> S) -> Option<ServerId> {
    let eligible = |it: &&Server| it.life != Life::Down && !except.contains(&it.config.id);
    let rank = |it: &&Server| (it.is_present(), score(it.config.id), Reverse(it.config.id));
    rig.servers.iter().filter(eligible).max_by_key(rank).map(|server| server.config.id)
}
