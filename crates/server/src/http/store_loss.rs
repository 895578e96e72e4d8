//! Finding what the player store has lost writes of, and whether it bars an operator's word.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use surefoot_coordinator::Map;
use surefoot_node::admin::{Request, Response};
use surefoot_node::status::{Condition, ServerStatus, StoreHealth};
use surefoot_node::store::writes::LastWrites;
use surefoot_node::store::{self, Description, Failure, Serial};
use surefoot_wire::ShardId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::caller::{Facts, Shared};
use crate::api::{StoreLoss, StoreStatus};
use crate::facts;
use crate::founding::check_owner;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

/// Long enough for a failover.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// The store notices the end of a connection within this, unless its machine has vanished.
const DISCONNECTED_WITHIN: Duration = Duration::from_secs(2);

/// The shards of which the player store has lost writes, and whether it has lost facts. It changes nothing.
#[utoipa::path(get, path = "/v1/store-loss", tag = "operate", operation_id = "preview_store_loss",
    responses((status = 200, body = StoreLoss),
        (status = 409, description = "The store is empty, or another cluster's")))]
pub async fn preview(State(hub): Shared, Extension(service): Facts) -> Answer<Json<StoreLoss>> {
    Ok(Json(assess(&hub, &service).await?.0))
}

/// The servers are asked first. A store's writes only go forward, so no sound one then seems behind.
pub(super) async fn assess(
    hub: &Arc<Hub>,
    service: &facts::Handle,
) -> Answer<(StoreLoss, Description)> {
    let shards = || (0..hub.cluster.shards).map(ShardId);
    let requests: Vec<_> = shards().map(|shard| Request::LastWrite { shard }).collect();
    let (answers, (facts_position, facts_trouble)) =
        tokio::join!(hub.ask(&requests, ANSWER_WITHIN), known_of_facts(service));
    let found = with_store(hub, |hub| {
        Ok(check_owner(&hub.coordinator, hub.me.id, hub.store.describe_saved()?, &hub.cluster))
    });
    let store = found.await?.map_err(|why| Refusal::new(StatusCode::CONFLICT, why))?;
    let (mut serials, mut unanswered) = (Vec::new(), Vec::new());
    for (shard, answer) in shards().zip(answers) {
        serials.push(match answer {
            Ok(Response::LastWrite(serial)) => serial,
            _ => {
                unanswered.push(shard);
                Serial::default()
            }
        });
    }
    let lost = LastWrites::of(&store).lack(&LastWrites { serials, facts_position });
    let map = hub.coordinator.read(Map::clone);
    let behind = shards().filter(|it| {
        lost.shards.binary_search(it).is_ok()
            || (unanswered.binary_search(it).is_err() && cannot_tell(&map, &store, *it))
    });
    let behind = behind.collect();
    Ok((StoreLoss { behind, unanswered, lacks_facts: lost.facts, facts_trouble }, store))
}

/// Whether a shard was salvaged, and so may have forgotten a write that the store lacks.
fn cannot_tell(map: &Map, store: &Description, shard: ShardId) -> bool {
    let (listed, at) = (map.store_runs.last().copied().unwrap_or_default(), usize::from(shard.0));
    let salvaged_in = map.placements.get(&shard).map(|it| it.1.salvaged_in).unwrap_or_default();
    let probe =
        store::Request { salvaged_in, ..store::Request::probe(store.cluster.id, shard, listed) };
    probe.check(store.run, store.serials[at], store.marks[at]) == Err(Failure::Behind)
}

/// How far the log of facts is confirmed, and why this server does not serve them, if it does not.
async fn known_of_facts(service: &facts::Handle) -> (u64, Option<String>) {
    let Ok(facts) = service.get() else { return (0, None) };
    let trouble = facts.check_store().await.err().map(|it| it.1);
    (facts.head().confirmed.position, trouble)
}

/// A new era logs a shard's players out, and without the store they could not log in again. A
/// store that has just come back gets a moment to be noticed.
pub(super) async fn refuse_unless_store_is_ready(hub: &Hub) -> Answer<()> {
    let refusal = |why: &str| Refusal::unavailable(format!("nothing was done: {why}"));
    let deadline = Instant::now() + ANSWER_WITHIN;
    loop {
        // The workers take most of a second to miss it.
        let store = hub.store.clone();
        let found = spawn_blocking(move || store.describe()).await.map_err(Refusal::unavailable)?;
        let found = found.map_err(|why| refusal(&why.to_string()))?;
        let listed = hub.coordinator.read(|map| map.store_runs.last().map(|it| it.run));
        let unlisted = (found.map(|it| it.run) != listed).then_some(StoreHealth::Unlisted);
        let status = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
        match StoreStatus::worst_for_leaders(&status.servers)
            .max(unlisted.unwrap_or_default())
            .advice()
        {
            None => return Ok(()),
            Some(advice) if Instant::now() > deadline => return Err(refusal(advice)),
            Some(_) => sleep(ANSWER_WITHIN / 30).await,
        }
    }
}

/// Refuses the word that absent servers have stopped, if the store shows that some have not. They
/// may be those of the cluster that this one is a clone of, whose players a new era here would take.
pub(super) async fn refuse_if_absent_hold_store(hub: &Arc<Hub>) -> Answer<()> {
    let deadline = Instant::now() + DISCONNECTED_WITHIN;
    // A store that is away shows nothing, and must not keep the shards stalled.
    while let Ok(holders) = with_store(hub, |hub| hub.store.count_readers(hub.cluster.id)).await {
        let status = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
        let is_up = |it: &&ServerStatus| it.loads.iter().any(|it| it.condition != Condition::Down);
        let up = status.servers.iter().filter(is_up).count();
        if holders <= up as u64 {
            break;
        } else if Instant::now() > deadline {
            let why = format!(
                "nothing was done: {holders} servers hold the player store, and only {up} are up \
                 here, so the others have not stopped. If this cluster is a copy of another, correct \
                 `store.url`. A machine that has just vanished counts for about 10 s more"
            );
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        }
        sleep(DISCONNECTED_WITHIN / 10).await;
    }
    Ok(())
}

/// Makes a call to the store, which blocks.
pub(super) async fn with_store<T: Send + 'static>(
    hub: &Arc<Hub>,
    call: impl FnOnce(&Hub) -> Result<T, surefoot_store::Error> + Send + 'static,
) -> Answer<T> {
    let hub = hub.clone();
    let outcome = spawn_blocking(move || call(&hub)).await.map_err(Refusal::unavailable)?;
    outcome.map_err(Refusal::unavailable)
}
