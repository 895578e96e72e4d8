//! An operator's word for a coordinator that the servers cannot vouch for by themselves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use surefoot_coordinator::roll_call::{ASK_EVERY, Doubt};
use surefoot_coordinator::{Map, OpenDoubt};
use surefoot_game::Era;
use surefoot_node::OUTLAST_LEASES;
use surefoot_node::status::{ShardHealth, ShardStatus, StoreHealth};
use surefoot_node::store::Description;
use surefoot_wire::ShardId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::founding::{OLD_COORDINATOR, check_no_patch_is_forgotten, forgotten_epoch};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::route::PATIENCE;

const CHECK_EVERY: Duration = Duration::from_millis(50);
/// Shards that have their proof are taken over within this.
const RESUMED_WITHIN: Duration = Duration::from_secs(2);

/// The doubt that is left once every server that runs has had time to speak.
pub async fn lasting_doubt(hub: &Hub) -> Answer<Option<OpenDoubt>> {
    let deadline = Instant::now() + 2 * ASK_EVERY;
    loop {
        let Some(open) = hub.coordinator.doubt() else { return Ok(None) };
        let Doubt { forgetful, absent, objectors, .. } = &open.doubt;
        if !objectors.is_empty() {
            let why = format!("nothing was done: {}. {OLD_COORDINATOR}", open.doubt);
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        } else if Instant::now() > deadline || absent.is_empty() && !forgetful.is_empty() {
            let why = "nothing was done: at least two servers must be up";
            let are_enough = open.doubt.present() >= 2;
            return are_enough.then_some(Some(open)).ok_or_else(|| Refusal::unavailable(why));
        }
        sleep(CHECK_EVERY).await;
    }
}

/// Fails unless the store answers, and has no objection. Returns its highest era.
async fn hear_store(hub: &Arc<Hub>, doubt: &Doubt, accepts_loss: bool) -> Answer<Era> {
    let check_epochs = |is_one_forgotten: bool| {
        let why = "nothing was done: a shard has written to the player store in an epoch that the \
                   coordinator lacks. Bring its latest data back, or run `surefoot accept-loss`";
        (accepts_loss || !is_one_forgotten)
            .then_some(())
            .ok_or(Refusal::new(StatusCode::CONFLICT, why))
    };
    check_epochs(!doubt.contradicted.is_empty())?;
    let asking = hub.clone();
    let stored = spawn_blocking(move || asking.store.describe()).await;
    let stored = stored.map_err(Refusal::unavailable)?.map_err(|why| {
        Refusal::unavailable(format!(
            "nothing was done: the player store does not answer, and it may know that the \
             coordinator is an old copy: {why}"
        ))
    })?;
    let stored = stored.filter(|it| it.cluster.id == hub.cluster.id);
    let is_foreign =
        |it: &Description| hub.coordinator.read(|map| it.has_unlisted_mark(&map.store_runs));
    if stored.as_ref().is_some_and(is_foreign) {
        let why =
            format!("nothing was done: {}", StoreHealth::Foreign.advice().unwrap_or_default());
        return Err(Refusal::new(StatusCode::CONFLICT, why));
    }
    if let Some(found) = stored.clone() {
        let hub = hub.clone();
        let check =
            move || check_no_patch_is_forgotten(&hub.coordinator, hub.me.id, &hub.store, &found);
        let checked = spawn_blocking(check).await.map_err(Refusal::unavailable)?;
        checked.map_err(|why| {
            Refusal::new(StatusCode::CONFLICT, format!("nothing was done: {why:#}"))
        })?;
    }
    let forgotten = stored.as_ref().and_then(|it| forgotten_epoch(&hub.coordinator, it));
    check_epochs(forgotten.is_some())?;
    Ok(stored.map(|it| it.highest_era()).unwrap_or_default())
}

/// Moves every shard to a new era, and then vouches. Returns the shards.
pub async fn vouch(
    hub: &Arc<Hub>,
    open: OpenDoubt,
    accepts_loss: bool,
    absent_are_stopped: bool,
) -> Answer<BTreeSet<ShardId>> {
    let highest = hear_store(hub, &open.doubt, accepts_loss).await?;
    let era = next_era(hub, highest).await?;
    tracing::warn!(era = era.0, accepts_loss, "an operator is vouching, though {}", open.doubt);
    let deadline = Instant::now() + PATIENCE;
    let mut written = None;
    while !hub.coordinator.propose_on_operators_word(&open, era, accepts_loss)
        || !hub.coordinator.repeat_operators_word(
            &open,
            written.get_or_insert_with(|| hub.coordinator.read(Map::clone)),
        )
    {
        if Instant::now() > deadline {
            return Err(Refusal::unavailable("the coordinator has gone away: try again"));
        }
        sleep(CHECK_EVERY).await;
    }
    let moved: BTreeSet<_> = hub.coordinator.read(|map| {
        map.placements.iter().filter(|(_, (_, it))| it.era == era).map(|(id, _)| *id).collect()
    });
    // An absent server may lead one of them in a history that the coordinator has lost.
    if !absent_are_stopped && !open.doubt.absent.is_empty() && !moved.is_empty() {
        sleep(OUTLAST_LEASES).await;
    }
    hub.coordinator
        .take_operators_word(&open)
        .map_err(|why| Refusal::unavailable(why.to_string()))?;

    // Shards that lacked only the coordinator must not be taken for stalled.
    let deadline = Instant::now() + RESUMED_WITHIN;
    while let Some(status) = hub.status().await.filter(|_| Instant::now() < deadline) {
        let is_stalled = |it: &ShardStatus| matches!(it.health, ShardHealth::Stalled(_));
        if status.shards.iter().all(|it| it.is_served() || is_stalled(it) && moved.contains(&it.id))
        {
            break;
        }
        sleep(CHECK_EVERY).await;
    }
    Ok(moved)
}

/// An era of the present date, which is later than `after` and than any in the map.
pub(super) async fn next_era(hub: &Hub, after: Era) -> Answer<Era> {
    let unix_s = hub.unix_ms().await.ok_or_else(Refusal::no_date)? / 1_000;
    let era = hub.coordinator.read(Map::highest_era).max(after).next(unix_s);
    era.ok_or_else(|| Refusal::new(StatusCode::CONFLICT, "nothing was done: no era is left"))
}
