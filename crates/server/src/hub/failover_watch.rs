//! Piecing failovers together from changes to the shard map, for the status and the log.
//!
//! The map does not say why a shard moved, so we ask how its old leader is. One that is back
//! within about a second is missed here; `surefoot_failovers_total` counts those too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surefoot_coordinator::Record;
use surefoot_node::map::{Incarnation, Peer, Placement, ReplicaSet, ServerId};
use surefoot_node::status::{Condition, Load, ServerStatus};
use surefoot_wire::ShardId;
use tokio::sync::mpsc::unbounded_channel;

use super::failovers::Move;
use crate::hub::Hub;

/// Gossip takes this long to agree that a silent worker is down, and longer on a busy machine.
const JUDGE_AFTER: Duration = Duration::from_millis(1_300);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// So many rounds of a dead worker's gossip may still have been on their way.
const ROUNDS_UNDER_WAY: u64 = 6;

/// A worker's condition, and the round of its gossip that told of it.
type News = (Condition, u64);

/// Enough of the map as it was to tell what a change means.
#[derive(Default)]
struct History {
    incarnations: BTreeMap<ServerId, Incarnation>,
    /// Each shard's replica set, and when the shard was claimed from it.
    replica_sets: BTreeMap<ShardId, (ReplicaSet, Option<Instant>)>,
}

impl History {
    fn update(&mut self, now: Instant, record: Record) -> Option<Move> {
        if let Record::Member(member) = &record {
            self.incarnations.insert(member.id, member.incarnation);
        }
        let Record::Placement(shard, _, Placement { active: Some(replica_set), claim, .. }) =
            record
        else {
            return None;
        };
        let leader = replica_set.leader;
        let before = self.replica_sets.remove(&shard);
        let claimed_at = before.as_ref().and_then(|(_, claimed)| *claimed).unwrap_or(now);
        self.replica_sets.insert(shard, (replica_set, claim.map(|_| claimed_at)));
        let (old, _) = before.filter(|(old, _)| old.leader != leader)?;
        // A replica set of which nobody is left was restarted, with the whole cluster.
        let remains = |it: Peer| self.incarnations.get(&it.worker.server) == Some(&it.incarnation);
        let moved = Move { from: old.leader, to: leader, claimed_at, done_at: now };
        old.members().any(remains).then_some(moved)
    }
}

/// Runs for as long as the server does.
pub async fn track(hub: Arc<Hub>) {
    let (sender, mut moves) = unbounded_channel();
    let mut history = History::default();
    hub.coordinator.subscribe(move |record| {
        history.update(Instant::now(), record).map(|moved| sender.send(moved));
    });
    let mut batch = Vec::new();
    while moves.recv_many(&mut batch, usize::MAX).await > 0 {
        tokio::spawn(judge(hub.clone(), std::mem::take(&mut batch)));
    }
}

/// What is known at once may be older than the move: a server that has just started, and handed a
/// shard over for balance, still seems unfit. So the first look only excuses the servers that are
/// draining, which may be gone by the second.
async fn judge(hub: Arc<Hub>, mut moves: Vec<Move>) {
    let before = look(&hub).await;
    moves.retain(|moved| news(&before, moved.from).0 != Condition::Draining);
    tokio::time::sleep(JUDGE_AFTER).await;
    while !moves.is_empty() {
        let servers = look(&hub).await;
        let verdict = |moved: &Move| failed(news(&before, moved.from), news(&servers, moved.from));
        for moved in moves.extract_if(.., |moved| verdict(moved).is_some()) {
            if verdict(&moved) == Some(true) {
                let pause = load_of(&servers, moved.to).map_or(0, |(it, _)| it.takeover_pause_ms);
                let took_ms = (moved.done_at - moved.claimed_at).as_millis() as u64;
                hub.failovers.add(moved, took_ms.max(pause.into()), first_date(&hub).await);
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// A failover is listed only once the servers have agreed on a date, since one machine's clock may be wrong.
async fn first_date(hub: &Hub) -> u64 {
    loop {
        if let Some(unix_ms) = hub.await_last_unix_ms().await {
            return unix_ms;
        }
    }
}

async fn look(hub: &Hub) -> Arc<[ServerStatus]> {
    loop {
        match hub.recent_servers().await {
            Some(servers) => return servers,
            None => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}

/// Whether an old leader had failed. That it seems fit means nothing until it is heard of again.
fn failed((_, before): News, (condition, round): News) -> Option<bool> {
    match condition {
        Condition::Fit => (round > before + ROUNDS_UNDER_WAY).then_some(false),
        other => Some(other != Condition::Draining),
    }
}

fn news(servers: &[ServerStatus], leader: Peer) -> News {
    // A process that has left was drained, though its last report is gone.
    let has_left = |ServerStatus { member, .. }: &ServerStatus| {
        member.departures.has_left
            && (member.id, member.incarnation.0) == (leader.worker.server, leader.incarnation.0 + 1)
    };
    let gone = if servers.iter().any(has_left) { Condition::Draining } else { Condition::Down };
    load_of(servers, leader).map_or((gone, 0), |(load, round)| (load.condition, round))
}

fn load_of(servers: &[ServerStatus], leader: Peer) -> Option<(&Load, u64)> {
    let index = usize::from(leader.worker.index);
    let server = servers.iter().find(|it| it.member.id == leader.worker.server);
    let server = server.filter(|it| it.member.incarnation == leader.incarnation);
    server.and_then(|it| Some((it.loads.get(index)?, *it.rounds.get(index)?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_gossip_is_slow_to_give_up_is_not_taken_for_one_that_handed_over() {
        let before = (Condition::Fit, 50);
        assert_eq!(failed(before, (Condition::Fit, 52)), None);
        assert_eq!(failed(before, (Condition::Down, 52)), Some(true));
        assert_eq!(failed(before, (Condition::Fit, 63)), Some(false));
    }
}
