//! The routes about players on whom the game's code has failed.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use surefoot_game::SessionId;
use surefoot_node::admin::{Request, Response};
use surefoot_node::incident;
use surefoot_wire::ShardId;

use super::players::ask;
use super::{Answer, Refusal, Shared};
use crate::api::{Incident, KeptInput, Release};

/// Every quarantined player, with what is needed to replay its failure.
#[utoipa::path(get, path = "/v1/quarantine", tag = "play", operation_id = "quarantine",
    responses((status = 200, body = Vec<Incident>)))]
pub async fn list(State(hub): Shared) -> Answer<Json<Vec<Incident>>> {
    let requests = (0..hub.cluster.shards).map(|it| Request::Quarantined { shard: ShardId(it) });
    let mut all = Vec::new();
    for response in ask(&hub, &requests.collect::<Vec<_>>()).await? {
        let Response::Incidents(incidents) = response else {
            return Err(Refusal::unavailable(format!("the leader answered {response:?}")));
        };
        all.extend(incidents.into_iter().map(show));
    }
    Ok(Json(all))
}

/// Let a quarantined player log in again. Any other player is left as it is.
#[utoipa::path(post, path = "/v1/players/{session}/release", tag = "play",
    params(("session" = String, Path), Release),
    responses((status = 204, description = "It is saved")))]
pub async fn release(
    State(hub): Shared,
    Path(session): Path<SessionId>,
    Query(Release { drop_commands }): Query<Release>,
) -> Answer<StatusCode> {
    ask(&hub, &[Request::Release { session, drop_commands }]).await.map(|_| StatusCode::NO_CONTENT)
}

fn show(incident: incident::Incident) -> Incident {
    let incident::Incident { session, cause, call, message, inputs } = incident;
    let inputs = inputs.into_iter().map(|(tick, input)| KeptInput { tick, input }).collect();
    Incident { session, cause, call, message, inputs }
}
