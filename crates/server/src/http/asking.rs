//! Asking the leaders about many players or shards at once.

use serde::Serialize;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_wire::ShardId;

use crate::api::{MAX_BULK, Problem};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal, partly};

/// If some shards do not answer, the failure has the others' items.
pub(super) async fn list_of_all_shards<T: Serialize>(
    hub: &Hub,
    request: fn(ShardId) -> Request,
    items: fn(Response) -> Answer<Vec<T>>,
) -> Answer<axum::response::Response> {
    let shards = || (0..hub.cluster.shards).map(ShardId);
    let outcomes = hub.ask_while_answered(&Vec::from_iter(shards().map(request))).await;
    let (mut all, mut refusal, mut lacking) = (Vec::new(), None, Problem::default());
    for (shard, outcome) in shards().zip(outcomes) {
        match outcome {
            Ok(response) => all.extend(items(response)?),
            Err(failure) => {
                refusal.get_or_insert(failure.into());
                lacking.missing_shards.push(shard);
            }
        }
    }
    Ok(partly(all, refusal, lacking))
}

pub(super) fn check_bulk(count: usize) -> Answer<()> {
    let too_many = || Refusal::bad_request(format!("one request may name {MAX_BULK} at most"));
    (count <= MAX_BULK).then_some(()).ok_or_else(too_many)
}

/// For an answer that would be wrong if any part were left out.
pub(super) async fn ask(hub: &Hub, requests: &[Request]) -> Result<Vec<Response>, Failure> {
    hub.ask_while_answered(requests).await.into_iter().collect()
}
