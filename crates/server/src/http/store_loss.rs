//! Finding the shards of which the player store has lost writes.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use surefoot_node::admin::{Request, Response};
use surefoot_node::store::Description;
use surefoot_wire::ShardId;
use tokio::task::spawn_blocking;

use super::{Answer, Refusal, Shared};
use crate::api::StoreLoss;
use crate::founding::check_owner;
use crate::hub::Hub;

/// Long enough for a failover.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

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
    let found = with_store(hub, |hub| hub.store.describe()).await?;
    let store =
        check_owner(found, &hub.cluster).map_err(|why| Refusal::new(StatusCode::CONFLICT, why))?;
    let mut loss = StoreLoss::default();
    for ((shard, answer), serial) in shards().zip(answers).zip(&store.serials) {
        match answer {
            Response::LastWrite(relied_on) if *serial < relied_on => loss.behind.push(shard),
            Response::LastWrite(_) => {}
            _ => loss.unanswered.push(shard),
        }
    }
    Ok((loss, store))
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
