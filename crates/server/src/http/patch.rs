//! What `surefoot patch` asks each server, and the count of saved players by version.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use surefoot_coordinator::{ClusterRecord, Stage};
use surefoot_game::SessionId;
use surefoot_node::admin::{Player, Request, Response};
use surefoot_node::map::{Incarnation, ServerId};
use surefoot_wire::ShardId;
use tokio::task::spawn_blocking;

use super::caller::Shared;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::process::staging::Staging;
use crate::process::staging::{NoCoordinator, Release};

pub const PROGRESS_PATH: &str = "/internal/patch";
pub const REHEARSAL_PATH: &str = "/internal/patch/rehearsal";
pub const RESIDENTS_PATH: &str = "/internal/patch/residents";
/// The status of a rehearsal that has failed with [`NoCoordinator`].
pub const NO_COORDINATOR: StatusCode = StatusCode::FAILED_DEPENDENCY;
/// See [`has_admitted_while_open`](surefoot_coordinator::Coordinator::has_admitted_while_open).
const LAST_FORMAT_TO_NOTE_ADMISSIONS: u32 = 2;

/// A later release of Surefoot reads this from an earlier one, so fields may only be added.
#[derive(Serialize, Deserialize)]
pub struct Progress {
    pub server: ServerId,
    pub incarnation: Incarnation,
    /// How many times the cluster had switched when this process started.
    pub patches: u32,
    /// The version of the cluster's record, if the coordinator is vouched for.
    pub vouched_record: Option<u32>,
    /// The releases that are staged, and could read what has been saved.
    pub staged: Vec<String>,
    /// Whether the world is closed, and any version of the game could read this server's disks.
    pub is_settled: bool,
    /// True since release 0.7. `patch` refuses a server that does not say so.
    #[serde(default)]
    pub lists_residents: bool,
}

/// While the world is closed for a switch, to ask is also what makes the workers settle their disks.
pub async fn progress(State(hub): Shared) -> Json<Progress> {
    let record = hub.coordinator.cluster_record();
    let is_closed = record.as_ref().is_some_and(|it| matches!(it.stage(), Stage::ClosedFor(_)));
    let staged = record.as_ref().map(|it| usable_releases(&hub, it)).unwrap_or_default();
    let is_settled =
        is_closed && !join_all(hub.workers.iter().map(|it| it.settle())).await.contains(&false);
    Json(Progress {
        server: hub.me.id,
        incarnation: hub.me.incarnation,
        patches: hub.patches,
        vouched_record: record.map(|it| it.version).filter(|_| hub.coordinator.is_reachable()),
        staged,
        is_settled,
        lists_residents: true,
    })
}

/// A release of an earlier format is only the way back, for as long as nothing new has been stored.
fn usable_releases(hub: &Hub, record: &ClusterRecord) -> Vec<String> {
    let staging = Staging::of(&hub.config);
    let is_way_back = |name: &str| {
        let may_be_outdated = hub.coordinator.has_admitted_while_open()
            && staging.format_of(name) < Some(LAST_FORMAT_TO_NOTE_ADMISSIONS);
        let release = Release::named(name, record.last_played());
        !(hub.new_formats.are_allowed() || may_be_outdated)
            && release.is_some_and(|it| hub.coordinator.was_last_open(record, &it.build, it.game))
    };
    let mut names = staging.names();
    names.retain(|it| staging.reads_our_format(it) || is_way_back(it));
    names
}

/// Says why the staged release that the body names could not start here, if it could not.
pub async fn rehearse(State(hub): Shared, release: String) -> Answer<Json<Option<String>>> {
    let outcome = spawn_blocking(move || Staging::of(&hub.config).rehearse(&release)).await;
    match outcome.map_err(Refusal::unavailable)? {
        Err(why) if why.is::<NoCoordinator>() => Err(Refusal::new(NO_COORDINATOR, why)),
        outcome => Ok(Json(outcome.err().map(|why| format!("{why:#}")))),
    }
}

/// The next page of a shard's players in memory, whose rows in the store may be old.
pub async fn residents(
    State(hub): Shared,
    Json((shard, after)): Json<(ShardId, Option<SessionId>)>,
) -> Answer<Json<Vec<Player>>> {
    if shard.0 >= hub.cluster.shards {
        return Err(Refusal::not_found(format!("there are {} shards", hub.cluster.shards)));
    }
    match hub.ask_one(Request::Residents { shard, after }).await? {
        Response::Players(players) => Ok(Json(players)),
        other => Err(Refusal::unexpected(&other)),
    }
}

/// How many players the store has in each version of the game.
///
/// The store reads every row to tell, so do not poll this. A player who is online counts as it was last saved.
#[utoipa::path(get, path = "/v1/versions", tag = "operate",
    responses((status = 200, body = BTreeMap<String, u64>)))]
pub async fn versions(State(hub): Shared) -> Answer<Json<BTreeMap<u32, u64>>> {
    let counted = spawn_blocking(move || hub.store.count_versions(hub.cluster.shards)).await;
    counted.map_err(Refusal::unavailable)?.map(Json).map_err(Refusal::unavailable)
}
