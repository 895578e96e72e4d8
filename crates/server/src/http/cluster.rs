//! The routes about servers and shards, for operators.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use surefoot_coordinator::Map;
use surefoot_game::Era;
use surefoot_node::map::{Cluster, Proposal, ServerId};
use surefoot_node::status::{Condition, ShardHealth, ShardStatus};
use surefoot_wire::ShardId;
use tokio::time::{Instant, sleep};

use super::{Answer, Refusal, Shared};
use crate::api::{AcceptLoss, ClusterStatus, LossAccepted, Readiness, ReadinessCheck};
use crate::hub::Hub;
use crate::route::PATIENCE;
use crate::unix_ms;

/// Whether every worker's loop is turning.
#[utoipa::path(get, path = "/healthz", tag = "health", security(()), responses(
    (status = 200, description = "It is"), (status = 503, description = "Restart the server")))]
pub async fn healthz(State(hub): Shared) -> Answer<&'static str> {
    hub.reports().await.map(|_| "ok\n").ok_or_else(Refusal::worker_is_silent)
}

/// Whether every worker is fit to take shards and players, and no shard is stalled.
///
/// Every server reports the same stall. A load balancer should therefore ask with
/// `exclude=shards`, or one stalled shard would cut the backend off from all the others.
#[utoipa::path(get, path = "/readyz", tag = "health", security(()), params(Readiness), responses(
    (status = 200, description = "It is"), (status = 503, description = "It is not, and why")))]
pub async fn readyz(State(hub): Shared, Query(asked): Query<Readiness>) -> Answer<&'static str> {
    if asked.exclude != Some(ReadinessCheck::Shards) {
        let status = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
        if let Some(stall) = crate::stalls::headline(&status.shards) {
            return Err(Refusal::unavailable(stall));
        }
    }
    let reports = hub.reports().await.ok_or_else(Refusal::worker_is_silent)?;
    let draining = hub.draining.load(Relaxed).then_some(Condition::Draining);
    let mut conditions = reports.iter().map(|report| report.load.condition).chain(draining);
    match conditions.find(|&condition| condition != Condition::Fit) {
        Some(condition) => Err(Refusal::unavailable(format!("a worker is {condition:?}"))),
        None => Ok("ok\n"),
    }
}

/// Every server and shard, and recent failovers.
#[utoipa::path(get, path = "/v1/status", tag = "operate",
    responses((status = 200, body = ClusterStatus)))]
pub async fn status(State(hub): Shared) -> Answer<Json<ClusterStatus>> {
    let seen = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
    Ok(Json(ClusterStatus {
        game: hub.rules.name().into(),
        game_version: hub.cluster.game.version,
        identity: hub.cluster.game,
        state_bytes: hub.rules.state_bytes(),
        world_seed: hub.cluster.world_seed,
        seen_by: hub.me.id,
        coordinator_reachable: hub.coordinator.is_reachable(),
        servers: seen.servers,
        shards: seen.shards,
        failovers: hub.failovers.recent(),
    }))
}

/// What was fixed when the cluster was created, with the key that maps sessions to shards.
#[utoipa::path(get, path = "/v1/cluster", tag = "operate",
    responses((status = 200, body = Object)))]
pub async fn constants(State(hub): Shared) -> Json<Cluster> {
    Json(hub.cluster.clone())
}

/// Tell a server to hand over its shards, and to take no more until it restarts.
#[utoipa::path(post, path = "/v1/servers/{id}/drain", tag = "operate", params(("id" = u16, Path)),
    responses((status = 202, description = "It has begun"),
        (status = 404, description = "There is no such server")))]
pub async fn drain(State(hub): Shared, Path(id): Path<u16>) -> Answer<StatusCode> {
    if ServerId(id) == hub.me.id {
        hub.drain();
        return Ok(StatusCode::ACCEPTED);
    }
    let call = hub.call(reqwest::Method::POST, ServerId(id), &format!("/v1/servers/{id}/drain"));
    let call = call.ok_or_else(|| Refusal::not_found(format!("there is no server {id}")))?;
    match call.timeout(Duration::from_secs(2)).send().await.and_then(|it| it.error_for_status()) {
        Ok(_) => Ok(StatusCode::ACCEPTED),
        Err(error) => Err(Refusal::unavailable(format!("server {id} does not answer: {error}"))),
    }
}

/// Move shards to a new era, with whatever copy of each can be found.
///
/// Saved progress may be lost, and the shards' clients are told so. It returns once the shards
/// are served again.
#[utoipa::path(post, path = "/v1/accept-loss", tag = "operate", request_body = AcceptLoss,
    responses((status = 200, body = LossAccepted)))]
pub async fn accept_loss(
    State(hub): Shared,
    Json(which): Json<AcceptLoss>,
) -> Answer<Json<LossAccepted>> {
    let deadline = Instant::now() + PATIENCE;
    let mut old_eras = BTreeMap::new();
    for shard in chosen(&hub, which).await? {
        old_eras.insert(shard.id, shard.era);
    }
    tracing::warn!(shards = old_eras.len(), ?which, "an operator is accepting a loss");
    loop {
        // Versions first: a shard that recovers after it was judged must fail its compare.
        let map = hub.coordinator.read(Map::clone);
        let still_chosen = chosen(&hub, which).await?;
        let mut waiting = 0;
        old_eras.retain(|&shard, &mut old_era| {
            let at = still_chosen.binary_search_by_key(&shard, |it| it.id).ok();
            let progress = advance(&hub, &map, shard, old_era, at.map(|at| &still_chosen[at]));
            waiting += usize::from(progress == Progress::Waiting);
            progress != Progress::Recovered
        });
        if waiting == 0 {
            return Ok(Json(LossAccepted { shards: old_eras.into_keys().collect() }));
        } else if Instant::now() > deadline {
            let why = "the coordinator and at least two servers must be up";
            return Err(Refusal::unavailable(format!(
                "{waiting} shards are not served yet: {why}"
            )));
        }
        sleep(Duration::from_millis(100)).await;
    }
}

#[derive(PartialEq)]
enum Progress {
    Waiting,
    Served,
    /// It found its proof in time, and loses nothing.
    Recovered,
}

async fn chosen(hub: &Hub, which: AcceptLoss) -> Answer<Vec<ShardStatus>> {
    let mut shards = hub.status().await.ok_or_else(Refusal::worker_is_silent)?.shards;
    shards.retain(|it| which == AcceptLoss::All || matches!(it.health, ShardHealth::Stalled(_)));
    Ok(shards)
}

fn advance(
    hub: &Hub,
    map: &Map,
    shard: ShardId,
    old_era: Era,
    chosen: Option<&ShardStatus>,
) -> Progress {
    let (expected, placement) = map.placements.get(&shard).cloned().unwrap_or_default();
    if placement.era > old_era {
        return if placement.loss_accepted { Progress::Waiting } else { Progress::Served };
    }
    let epoch = placement.active.as_ref().map(|replica_set| replica_set.epoch).unwrap_or_default();
    match chosen {
        None if placement.claim.is_none() => return Progress::Recovered,
        // The worker that judged it may have been a step behind the map.
        Some(judged) if judged.epoch == epoch => {
            let placement = placement.with_loss_accepted(unix_ms() / 1_000);
            hub.coordinator.propose(&Proposal { shard, expected, placement });
        }
        _ => {}
    }
    Progress::Waiting
}
