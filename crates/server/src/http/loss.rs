//! Asking the servers what they hold of stalled shards: what accepting a loss would cost, and
//! whether there need be one.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use surefoot_node::admin::{Request, Response, Standing};
use surefoot_node::map::{Member, Peer, ServerId};
use surefoot_node::status::{ShardHealth, ShardStatus};
use surefoot_wire::{Epoch, ShardId};
use tokio::time::timeout;

use super::caller::Shared;
use crate::api::LossPreview;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::route::ForwardedRequest;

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
    let answers = ask_server(hub, member.id, forwarded_requests.collect()).await?;
    let best = |answers: &[Response]| {
        answers.iter().try_fold(None, |best: Best, answer| match answer {
            Response::LogPosition(copy) => Some(best.max(*copy)),
            _ => None,
        })
    };
    let copies: Option<Vec<Best>> = answers.chunks(member.workers.len().max(1)).map(best).collect();
    copies.filter(|copies| copies.len() == shards.len())
}

/// Those of `shards` whose disks, even if they are the latest, may lack committed entries, and why.
pub(super) async fn gaps(
    hub: &Hub,
    shards: impl Iterator<Item = ShardId>,
) -> BTreeMap<ShardId, String> {
    let sets: Vec<_> = hub.coordinator.read(|map| {
        shards.filter_map(|id| Some((id, map.placements.get(&id)?.1.active.clone()?))).collect()
    });
    let mut questions = BTreeMap::<ServerId, Vec<_>>::new();
    for (shard, set) in &sets {
        set.members()
            .for_each(|it| questions.entry(it.worker.server).or_default().push((*shard, it)));
    }
    let asked = questions.into_iter().map(|(server, replicas)| async move {
        let request = |&(shard, it): &(_, Peer)| (it.worker.index, Request::Standing { shard });
        let answers = ask_server(hub, server, replicas.iter().map(request).collect()).await;
        replicas.into_iter().zip(answers.unwrap_or_default())
    });
    let answers: BTreeMap<_, _> = join_all(asked).await.into_iter().flatten().collect();
    let gap_of = |shard, member: Peer| match answers.get(&(shard, member)) {
        Some(Response::Standing(Standing::Proven | Standing::Unsealed)) => None,
        Some(Response::Standing(Standing::Partial)) => {
            Some("crashed without `node.saved = \"disk\"`")
        }
        Some(Response::Standing(Standing::Missing)) => {
            Some("has no copy from the last leader's term")
        }
        _ => Some("does not answer"),
    };
    let uncovered =
        sets.iter().filter(|(id, set)| !set.is_covered_by(|it| gap_of(*id, it).is_none()));
    let explained = uncovered.map(|(id, set)| {
        let causes =
            set.members().filter_map(|it| Some(format!("{} {}", it.worker, gap_of(*id, it)?)));
        (*id, Vec::from_iter(causes).join("; "))
    });
    explained.collect()
}

async fn ask_server(
    hub: &Hub,
    server: ServerId,
    requests: Vec<ForwardedRequest>,
) -> Option<Vec<Response>> {
    let mut outcomes = vec![None; requests.len()];
    timeout(ANSWER_WITHIN, hub.deliver(server, requests, &mut outcomes, || ())).await.ok()?;
    outcomes.into_iter().map(|it| Some(it?.unwrap_or_else(Response::Failed))).collect()
}
