//! Piecing failovers together from changes to the shard map, for the status and the log.
//!
//! The map does not say why a shard moved, so that is taken from its heir's gossip. A failover whose
//! heir is lost too, before it has told anybody, is missed.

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

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// So many rounds of a worker's gossip may have been on their way when it took a shard over.
const ROUNDS_UNDER_WAY: u64 = 6;

/// What a worker says of itself, and the round of its gossip that told of it.
type News = (Load, u64);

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

async fn judge(hub: Arc<Hub>, mut moves: Vec<Move>) {
    let before = look(&hub).await;
    while !moves.is_empty() {
        tokio::time::sleep(LOOK_EVERY).await;
        let servers = look(&hub).await;
        let is_told =
            |moved: &mut Move| is_final(news(&before, moved.to), news(&servers, moved.to));
        for moved in moves.extract_if(.., is_told) {
            let (heir, _) = news(&servers, moved.to);
            if heir.lost_leaders.holds(moved.from.worker.server) {
                let took_ms = (moved.done_at - moved.claimed_at).as_millis() as u64;
                let paused_ms = took_ms.max(heir.takeover_pause_ms.into());
                hub.failovers.add(moved, paused_ms, first_date(&hub).await);
            }
        }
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

/// Whether an heir has spoken since its takeover, or is not going to.
fn is_final((_, before): News, (load, round): News) -> bool {
    round > before + ROUNDS_UNDER_WAY || load.condition == Condition::Down
}

fn news(servers: &[ServerStatus], peer: Peer) -> News {
    let index = usize::from(peer.worker.index);
    let server = servers.iter().find(|it| it.member.id == peer.worker.server);
    let server = server.filter(|it| it.member.incarnation == peer.incarnation);
    server.and_then(|it| Some((*it.loads.get(index)?, *it.rounds.get(index)?))).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_is_not_judged_by_gossip_that_may_be_older() {
        let fit = Load { condition: Condition::Fit, ..Load::default() };
        assert!(!is_final((fit, 50), (fit, 52)));
        assert!(is_final((fit, 50), (fit, 63)));
        assert!(is_final((fit, 50), (Load::default(), 52)));
    }
}
