//! What a patch needs of the player store, and what it tells it.

use anyhow::{Context, Result, bail, ensure};
use surefoot_coordinator::{ClusterRecord, Map};
use surefoot_game::Identity;
use surefoot_node::store::Assignment;
use surefoot_server::founding::check_owner;

use super::fleet::Fleet;
use crate::api::{StoreLoss, StoreStatus};

/// Fails unless the store answers, saves, and has every write that the servers rely on.
pub fn check_ready(fleet: &Fleet) -> Result<()> {
    let client = fleet.client()?;
    let StoreLoss { behind, unanswered, .. } = client.preview_store_loss()?;
    ensure!(behind.is_empty(), "it has lost writes: see `surefoot accept-store-loss`");
    ensure!(unanswered.is_empty(), "{} shards have no leader to judge it", unanswered.len());
    match StoreStatus::worst_for_leaders(&client.status()?.servers).advice() {
        Some(advice) => bail!(advice),
        None => Ok(()),
    }
}

/// The games that the store's players have had before patches.
pub fn former_games(fleet: &Fleet) -> Result<Vec<Identity>> {
    let store = surefoot_store::Client::new(&fleet.config.store, fleet.secrets.for_store())?;
    let history = store
        .game_history()
        .context("cannot ask which worlds the cluster has had: give --world")?;
    Ok(history.former_games)
}

/// `adopt-store` goes by the game that the store names, so no state may be of a later one. Even a
/// game that it names already is stamped anew, which shuts out a patch that has been taken back.
/// If `record` has been replaced, this does nothing, and the patch's next write fails.
pub fn name_game(fleet: &Fleet, record: &ClusterRecord) -> Result<()> {
    let (Fleet { config, secrets, coordinator, .. }, ours) = (fleet, &record.cluster);
    let store = surefoot_store::Client::new(&config.store, secrets.for_store())?;
    check_owner(coordinator, config.id, store.describe()?, ours)?;
    // The era is read first, so that a patch which has been overtaken has none later than its successor's.
    let (era, patches) = (coordinator.read(Map::highest_era), record.patches());
    if fleet.record()? == *record {
        let (from, to) = (Some(ours.id), ours.clone());
        store.assign(&Assignment { from, to, shards: Vec::new(), era, patches })?;
        let is_named = store.describe()?.is_some_and(|it| it.cluster == *ours);
        ensure!(is_named, "it has been given a later game");
    }
    Ok(())
}
