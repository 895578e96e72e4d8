//! Showing an operator what accepting a loss would cost, before anything is done.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use surefoot_node::admin::{Request, Response};
use surefoot_node::map::{Member, ServerId};
use surefoot_node::status::{ShardHealth, ShardStatus};
use surefoot_wire::Epoch;
use tokio::time::timeout;

use super::{Answer, Refusal, Shared};
use crate::api::LossPreview;
use crate::hub::Hub;

/// A server that takes longer than this to answer is reported as absent.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// How far one server's best copy of a shard has got, if it has any.
type Best = Option<(Epoch, u64)>;

/// For each stalled shard, the best copy that any server can offer, and who may hold more.
#[utoipa::path(get, path = "/v1/loss-preview", tag = "operate",
    responses((status = 200, body = Vec<LossPreview>)))]
pub async fn preview(State(hub): Shared) -> Answer<Json<Vec<LossPreview>>> {
    let mut status = hub.status().await.ok_or_else(Refusal::worker_is_silent)?;
    status.shards.retain(|shard| matches!(shard.health, ShardHealth::Stalled(_)));
    let asked = status.servers.iter().map(|it| best_copies(&hub, &it.member, &status.shards));
    let servers = status.servers.iter().map(|it| it.member.id);
    let answers: Vec<(ServerId, _)> = servers.zip(join_all(asked).await).collect();
    let previews = status.shards.iter().enumerate().map(|(at, shard)| {
        let copies = answers.iter().filter_map(|(id, copies)| Some((copies.as_ref()?[at]?, *id)));
        let best = copies.max();
        let absent = answers.iter().filter(|(_, copies)| copies.is_none()).map(|(id, _)| *id);
        let replicas = || shard.leader.iter().chain(&shard.followers);
        let (absent_replicas, absent_others) =
            absent.partition(|id| replicas().any(|worker| worker.server == *id));
        LossPreview {
            shard: shard.id,
            best_copy_on: best.map(|(_, server)| server),
            epochs_behind: best.map_or(0, |((epoch, _), _)| shard.epoch.0.saturating_sub(epoch.0)),
            absent_replicas,
            absent_others,
        }
    });
    Ok(Json(previews.collect()))
}

/// One for each of `shards`, or `None` unless every worker of the server answers.
async fn best_copies(hub: &Hub, member: &Member, shards: &[ShardStatus]) -> Option<Vec<Best>> {
    let forwarded_requests = shards.iter().flat_map(|shard| {
        member
            .peers()
            .map(|(peer, _)| (peer.worker.index, Request::LogPosition { shard: shard.id }))
    });
    let answers =
        timeout(ANSWER_WITHIN, hub.deliver(member.id, forwarded_requests.collect(), || ()))
            .await
            .ok()??;
    let best = |answers: &[Response]| {
        answers.iter().try_fold(None, |best: Best, answer| match answer {
            Response::LogPosition(copy) => Some(best.max(*copy)),
            _ => None,
        })
    };
    let copies: Option<Vec<Best>> = answers.chunks(member.workers.len().max(1)).map(best).collect();
    copies.filter(|copies| copies.len() == shards.len())
}
