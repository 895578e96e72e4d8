//! Finding the shards of which the player store has lost writes.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use surefoot_coordinator::Map;
use surefoot_node::admin::{Request, Response};
use surefoot_node::status::{Condition, ServerStatus};
use surefoot_node::store::{self, Description, Failure};
use surefoot_wire::ShardId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::{Answer, Refusal, Shared};
use crate::api::StoreLoss;
use crate::founding::check_owner;
use crate::hub::Hub;

/// Long enough for a failover.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// The store notices the end of a connection within this, unless its machine has vanished.
const DISCONNECTED_WITHIN: Duration = Duration::from_secs(2);

/// The shards of which the player store has lost writes. It changes nothing.
#[utoipa::path(get, path = "/v1/store-loss", tag = "operate", operation_id = "preview_store_loss",
    responses((status = 200, body = StoreLoss),
        (status = 409, description = "The store is empty, or another cluster's")))]
pub async fn preview(State(hub): Shared) -> Answer<Json<StoreLoss>> {
    Ok(Json(assess(&hub).await?.0))
}

/// The leaders are asked first. A store's serials only rise, so no sound shard then seems behind.
pub(super) async fn assess(hub: &Arc<Hub>) -> Answer<(StoreLoss, Description)> {
    let shards = || (0..hub.cluster.shards).map(ShardId);
    let requests: Vec<_> = shards().map(|shard| Request::LastWrite { shard }).collect();
    let answers = hub.ask(&requests, ANSWER_WITHIN).await;
    let found = with_store(hub, |hub| {
        Ok(check_owner(&hub.coordinator, hub.me.id, hub.store.describe()?, &hub.cluster))
    });
    let store = found.await?.map_err(|why| Refusal::new(StatusCode::CONFLICT, why))?;
    let (mut loss, map) = (StoreLoss::default(), hub.coordinator.read(Map::clone));
    let listed = map.store_runs.last().copied().unwrap_or_default();
    for ((shard, answer), (last, mark)) in
        shards().zip(answers).zip(store.serials.iter().zip(&store.marks))
    {
        let Ok(Response::LastWrite(after)) = answer else {
            loss.unanswered.push(shard);
            continue;
        };
        let salvaged_in = map.placements.get(&shard).map(|it| it.1.salvaged_in).unwrap_or_default();
        let probe = store::Request::probe(hub.cluster.id, shard, listed);
        let probe = store::Request { after, salvaged_in, ..probe };
        if probe.check(store.run, *last, *mark) == Err(Failure::Behind) {
            loss.behind.push(shard);
        }
    }
    Ok((loss, store))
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
