//! The routes about servers and shards, for operators.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use futures::future::join_all;
use surefoot_api::protocol::NOT_AFTER;
use surefoot_coordinator::Stage;
use surefoot_net::LinkState;
use surefoot_node::map::{Cluster, ServerId, WorkerId};
use surefoot_node::status::{Condition, ShardHealth, ShardStatus, Status};

use super::caller::{Facts, Shared};
use crate::api::{ClusterStatus, Readiness, ReadinessCheck, StatusQuery, StoreStatus};
use crate::hub::problem::{Answer, Refusal};
use crate::hub::{Hub, deadline};

const ANSWERS_WITHIN: Duration = Duration::from_millis(300);
/// Gossip has called a silent server down by this long after it failed to answer.
const CALLED_DOWN_WITHIN: Duration = Duration::from_millis(2_000);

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
        if let Some(stall) = crate::hub::stalls::headline(&status.shards, &status.servers) {
            return Err(Refusal::unavailable(stall));
        }
        let mut loads = status.servers.iter().flat_map(|it| &it.loads);
        if loads.any(|it| it.lacks_facts && it.shards > 0 && it.condition != Condition::Down) {
            return Err(Refusal::unavailable("shards wait for the world's facts: see the status"));
        }
    }
    let reports = hub.reports().await.ok_or_else(Refusal::worker_is_silent)?;
    if let Some(link) =
        reports.iter().find_map(|it| it.players.link.filter(|it| *it != LinkState::Up))
    {
        return Err(Refusal::unavailable(format!("the direct path is down: {}", link.describe())));
    }
    let draining = hub.draining.load(Relaxed).then_some(Condition::Draining);
    let mut conditions = reports.iter().map(|report| report.load.condition).chain(draining);
    // The first server of a mended build may have other rules, and a rolling update must go on.
    match conditions.find(|it| !matches!(it, Condition::Fit | Condition::OtherRules)) {
        Some(condition) => Err(Refusal::unavailable(format!("a worker is {condition:?}"))),
        None => Ok("ok\n"),
    }
}

/// Every server and shard, and recent failovers.
#[utoipa::path(get, path = "/v1/status", tag = "operate", params(StatusQuery),
    responses((status = 200, body = ClusterStatus)))]
pub async fn status(
    State(hub): Shared,
    Extension(service): Facts,
    Query(asked): Query<StatusQuery>,
) -> Answer<Json<ClusterStatus>> {
    if asked.fresh {
        await_news_of_silent_servers(&hub).await.ok_or_else(Refusal::worker_is_silent)?;
    }
    let seen = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
    let reports = hub.reports().await.ok_or_else(Refusal::worker_is_silent)?;
    let ids = seen.servers.iter().map(|it| it.member.id);
    let builds = ids.filter_map(|id| Some((id, hub.coordinator.build_of(id)?))).collect();
    let record = hub.coordinator.cluster_record();
    Ok(Json(ClusterStatus {
        patches: hub.patches,
        patching: record.is_some_and(|it| *it.stage() != Stage::Open),
        builds,
        game: hub.rules.name().into(),
        game_version: hub.cluster.game.version,
        identity: hub.cluster.game,
        state_bytes: hub.rules.state_bytes(),
        has_facts: hub.rules.facts().is_some(),
        world_seed: hub.cluster.world_seed,
        seen_by: hub.me.id,
        coordinator_reachable: hub.coordinator.is_reachable(),
        coordinator_trouble: hub.coordinator.trouble(),
        coordinator_in_doubt: hub.coordinator.doubt().is_some(),
        store: StoreStatus::new(hub.store.is_embedded(), &seen.servers, service.trouble()),
        servers: seen.servers,
        shards: seen.shards,
        relays: hub.relay_contacts(&reports),
        views: hub.view_contacts(),
        failovers: hub.failovers.recent(),
    }))
}

/// Gossip takes over a second to miss a server, and shards are called protected meanwhile.
async fn await_news_of_silent_servers(hub: &Hub) -> Option<()> {
    let relied_on = |status: Status| {
        let protects = status.shards.iter().any(|it| it.health == ShardHealth::Protected);
        let servers = status.servers.into_iter().filter(move |_| protects);
        let up = servers.filter(|it| it.loads.iter().any(|it| it.condition != Condition::Down));
        up.map(|it| it.member.id).filter(|it| *it != hub.me.id)
    };
    let if_silent = |server| async move {
        let call = hub.call(reqwest::Method::GET, server, "/healthz")?.timeout(ANSWERS_WITHIN);
        call.send().await.and_then(|it| it.error_for_status()).is_err().then_some(server)
    };
    let asked = Vec::from_iter(relied_on(hub.status().await?));
    let silent = join_all(asked.into_iter().map(if_silent)).await;
    let deadline = Instant::now() + CALLED_DOWN_WITHIN;
    while relied_on(hub.status().await?).any(|it| silent.contains(&Some(it)))
        && Instant::now() < deadline
    {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Some(())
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
pub async fn drain(
    State(hub): Shared,
    Path(id): Path<u16>,
    headers: HeaderMap,
) -> Answer<StatusCode> {
    if ServerId(id) == hub.me.id {
        deadline::check_by_best_date(&hub).await?;
        hub.drain_for_good();
        return Ok(StatusCode::ACCEPTED);
    }
    let call = hub.call(reqwest::Method::POST, ServerId(id), &format!("/v1/servers/{id}/drain"));
    let call = call.ok_or_else(|| Refusal::not_found(format!("there is no server {id}")))?;
    let call = call.header(NOT_AFTER, &headers[NOT_AFTER]);
    match call.timeout(Duration::from_secs(2)).send().await.and_then(|it| it.error_for_status()) {
        Ok(_) => Ok(StatusCode::ACCEPTED),
        Err(error) => Err(Refusal::unavailable(format!("server {id} does not answer: {error}"))),
    }
}

/// Retire a server that is gone for good.
///
/// It then no longer counts among the members, most of whom must be up while the coordinator is
/// down. Its ID can never be used again.
#[utoipa::path(post, path = "/v1/servers/{id}/retire", tag = "operate", params(("id" = u16, Path)),
    responses((status = 204, description = "It is retired"),
        (status = 404, description = "There is no such server"),
        (status = 409, description = "It is up, or a shard may still need it")))]
pub async fn retire(State(hub): Shared, Path(id): Path<u16>) -> Answer<StatusCode> {
    if hub.coordinator.read(|map| map.retired.contains(&ServerId(id))) {
        return Ok(StatusCode::NO_CONTENT);
    }
    // By an old map, a server that has since come back and taken shards is down and has none.
    let (asking, caller) = (hub.clone(), WorkerId { server: hub.me.id, index: 0 });
    let caught_up = tokio::task::spawn_blocking(move || asking.coordinator.catch_up(caller)).await;
    (caught_up.unwrap_or_else(|error| Err(error.into())))
        .map_err(|error| Refusal::unavailable(format!("{error:#}")))?;
    let status = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
    let server = status.servers.into_iter().find(|it| it.member.id == ServerId(id));
    let server = server.ok_or_else(|| Refusal::not_found(format!("there is no server {id}")))?;
    let refuse = |why| Err(Refusal::new(StatusCode::CONFLICT, format!("server {id} {why}")));
    let may_need_it = |shard: &ShardStatus| {
        let mut replicas = shard.leader.iter().chain(&shard.followers);
        !shard.is_served() || replicas.any(|it| it.server == ServerId(id))
    };
    if server.loads.iter().any(|it| it.condition != Condition::Down) {
        return refuse("is up, or was a moment ago: drain it and stop it first");
    } else if status.shards.iter().any(may_need_it) {
        return refuse("may have a copy that a shard still needs: see the status");
    }
    deadline::check_by_best_date(&hub).await?;
    tracing::warn!(id, "an operator is retiring a server");
    let retiring = tokio::task::spawn_blocking(move || hub.coordinator.retire(&server.member));
    match retiring.await.unwrap_or_else(|error| Err(error.into())) {
        Ok(true) => Ok(StatusCode::NO_CONTENT),
        Ok(false) => refuse("has started again"),
        Err(error) => Err(Refusal::unavailable(format!("{error:#}"))),
    }
}
