//! Listing each run of the player store in the coordinator, before the cluster writes to that run.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::select_all;
use surefoot_service::Failures;
use tokio::task::spawn_blocking;

use crate::founding::{ForgottenPatch, check_no_patch_is_forgotten, is_a_clones};
use crate::hub::Hub;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// Servers with different values of `store.url` would list their runs in turn, without end.
const RELIST_EVERY: Duration = Duration::from_secs(5);

/// Looks at the store whenever that has refused a worker as unlisted or foreign.
pub async fn keep_listed(hub: Arc<Hub>) {
    let mut failures = Failures::default();
    loop {
        select_all(hub.workers.iter().map(|it| Box::pin(it.needs_store_review.notified()))).await;
        let hub = hub.clone();
        let Ok(outcome) = spawn_blocking(move || review(&hub)).await else { return };
        match &outcome {
            Ok(_) => _ = failures.clear(),
            Err(why) if failures.is_new(why) => {
                tracing::warn!("no player is saved until the store's run is listed: {why:#}");
            }
            Err(_) => {}
        }
        tokio::time::sleep(outcome.unwrap_or(REVIEW_EVERY)).await;
    }
}

/// A server may have started while the store was out of reach. If that was only cut off, its run is still
/// listed, and no review would come. This never returns unless the coordinator lacks a patch.
pub async fn find_forgotten_patch(hub: Arc<Hub>) -> ForgottenPatch {
    loop {
        let hub = hub.clone();
        let check = move || {
            let Hub { coordinator, store, me, .. } = &*hub;
            store
                .describe()?
                .map_or(Ok(()), |it| check_no_patch_is_forgotten(coordinator, me.id, store, &it))
        };
        // The runtime would wait for one of its own threads as the server stops.
        let (tell, told) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || tell.send(check()));
        match told.await {
            Ok(Ok(())) => return std::future::pending().await,
            Ok(Err(why)) if why.is::<ForgottenPatch>() => return ForgottenPatch,
            _ => tokio::time::sleep(REVIEW_EVERY).await,
        }
    }
}

/// Returns how long to wait before the next review.
fn review(Hub { coordinator, store, cluster, me, .. }: &Hub) -> Result<Duration> {
    // The list is read first, so that a run which has ended meanwhile is not listed after its successor.
    let runs = coordinator.read(|map| map.store_runs.clone());
    let found = store.describe()?.filter(|it| it.cluster.id == cluster.id);
    let is_foreign = found.as_ref().map(|it| is_a_clones(coordinator, me.id, it)).transpose()?;
    store.set_disowned(is_foreign == Some(true));
    let Some(found) = found.filter(|_| is_foreign == Some(false)) else { return Ok(REVIEW_EVERY) };
    check_no_patch_is_forgotten(coordinator, me.id, store, &found)?;
    coordinator.list_store_run(&runs, found.run)?;
    let is_relisted =
        runs.iter().rposition(|it| it.run == found.run).is_some_and(|at| at + 1 < runs.len());
    Ok(if is_relisted { RELIST_EVERY } else { REVIEW_EVERY })
}
