//! Faults of a whole zone: which packets they drop, and what Z1 asks of the shards meanwhile.

use std::time::Duration;

use surefoot_load::scenario::{self, Fault};
use surefoot_node::map::ServerId;
use surefoot_node::status::{ShardHealth, ShardStatus};
use surefoot_server::api::ClusterStatus;

use super::protection::is_spread;
use crate::rig::{Cut, End, Rig, Zone};

/// Away, and once more to even the load out.
const MOST_MOVES: u32 = 2;
const EVEN_WITHIN: Duration = Duration::from_secs(30);

/// The HTTP API stays reachable, as it would on a management network.
pub fn partition(drop: scenario::Cut, zone: Zone) -> Vec<Cut> {
    let (inside, others) = (End::Zone(zone), End::ZonesBut(zone));
    let both_ways = |to| vec![Cut::Packets(inside, to), Cut::Packets(to, inside)];
    let clients = vec![Cut::Datagrams(inside, End::Clients), Cut::Datagrams(End::Clients, inside)];
    match drop {
        scenario::Cut::Everything => [both_ways(others), clients].concat(),
        scenario::Cut::ClusterBothWays => both_ways(others),
        scenario::Cut::TargetToCluster => vec![Cut::Packets(inside, others)],
        scenario::Cut::ClusterToTarget => vec![Cut::Packets(others, inside)],
        scenario::Cut::TargetToClients => vec![clients[0]],
        scenario::Cut::ClientsToTarget => vec![clients[1]],
        scenario::Cut::OneLinkBothWays => {
            both_ways(End::Zone(Zone(if zone.0 == 1 { 2 } else { 1 })))
        }
    }
}

/// Follows the shards from the moment that a fault strikes a zone.
pub struct ZoneWatch {
    id: String,
    returns_at: Duration,
    /// Each shard that the zone led: as it was last seen, and how often it has moved while the fault lasted.
    shards: Vec<(ShardStatus, u32)>,
    /// How long after the zone's return all was even and protected.
    even_after: Option<Duration>,
    watched_until: Duration,
}

impl ZoneWatch {
    pub fn new(fault: &Fault, servers: &[ServerId], status: &ClusterStatus) -> ZoneWatch {
        let led = status
            .shards
            .iter()
            .filter(|it| it.leader.is_some_and(|it| servers.contains(&it.server)));
        ZoneWatch {
            id: fault.id.clone(),
            returns_at: fault.lasts().map_or(Duration::MAX, |lasts| fault.at() + lasts),
            shards: led.map(|shard| (shard.clone(), 0)).collect(),
            even_after: None,
            watched_until: Duration::ZERO,
        }
    }

    pub fn observe(&mut self, now: Duration, rig: &Rig, status: &ClusterStatus) {
        self.watched_until = now;
        let Some(since_return) = now.checked_sub(self.returns_at) else {
            for (last, moves) in &mut self.shards {
                // Successive looks may be at different servers, of which one may lag.
                if let Some(seen) =
                    status.shards.get(usize::from(last.id.0)).filter(|it| it.epoch > last.epoch)
                {
                    *moves += u32::from(seen.leader != last.leader);
                    last.clone_from(seen);
                }
            }
            return;
        };
        let mut loads = status.servers.iter().flat_map(|server| &server.loads);
        let share = status.shards.len() / loads.clone().count().max(1);
        if status.shards.iter().all(|shard| shard.health == ShardHealth::Protected)
            && is_spread(rig, status)
            && loads.all(|load| usize::from(load.shards) >= share * 3 / 4)
        {
            self.even_after.get_or_insert(since_return);
        }
    }

    /// Whether each demand held, and what was found.
    pub fn verdicts(&self) -> Vec<(bool, String)> {
        let (id, most) = (&self.id, self.shards.iter().map(|it| it.1).max().unwrap_or(0));
        let moves = format!(
            "the zone's shards moved up to {most} times during `{id}` (at most {MOST_MOVES})"
        );
        let waited = self.watched_until.saturating_sub(self.returns_at);
        let evenness = match self.even_after {
            Some(after) => Some((after <= EVEN_WITHIN, format!("{after:.1?} after"))),
            None => (waited > EVEN_WITHIN).then(|| (false, "at no time after".into())),
        };
        let say = |(held, when)| {
            (held, format!("even and protected {when} `{id}` ended (within {EVEN_WITHIN:?})"))
        };
        [(most <= MOST_MOVES, moves)].into_iter().chain(evenness.map(say)).collect()
    }
}
