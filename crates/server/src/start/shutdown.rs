//! An orderly stop: hand the shards over if anyone can take them, write the remaining players to
//! the store, then sync the disks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::join_all;
use surefoot_node::rank::Rank;
use surefoot_node::status::{Condition, Load, ServerStatus, StoreHealth};
use surefoot_service::signals::Stop;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::hub::Hub;
use crate::worker::Control;

const POLL: Duration = Duration::from_millis(20);
/// How long to wait once nothing more can be expected: in a small cluster, there is nobody to
/// replace us as a follower, and in one that is stopping, nobody to take over at all.
const GRACE: Duration = Duration::from_secs(1);
/// How long it waits instead if another server could follow in its place. That needs the coordinator,
/// which may be electing a leader, and a server that stops undrained still counts in every quorum.
const GRACE_IF_REPLACEABLE: Duration = Duration::from_secs(8);
const LONGEST_DRAIN: Duration = Duration::from_secs(20);
/// The save also has whatever the drain has left over.
const LONGEST_SAVE: Duration = Duration::from_secs(4);
/// So many writes at once can themselves make the store seem to be away.
const STORE_PATIENCE: Duration = Duration::from_secs(4);
/// A worker has counted its unsaved players anew by then, and told its followers.
const RECOUNTED_AFTER: Duration = Duration::from_millis(150);
const LONGEST_DEPARTURE: Duration = Duration::from_secs(2);

/// The stop was orderly and the disks are sealed, but they are still needed.
#[derive(Debug, thiserror::Error)]
#[error("some players may be only on the servers' disks, so keep every `data` directory")]
pub struct PlayersLeftBehind;

impl PlayersLeftBehind {
    pub const EXIT_CODE: u8 = 4;
}

/// Waits for a signal, and stops. A second signal cuts the drain or the save short, but not the sync.
/// Fails if the disks have players who may be nowhere else. Returns whether it was drained.
pub async fn when_told(hub: &Hub, mut signals: Stop) -> Result<bool> {
    signals.next().await;
    let saved_by = Instant::now() + LONGEST_DRAIN + LONGEST_SAVE;
    hub.drain();
    let why = tokio::select! {
        why = drained(hub) => why,
        () = sleep(LONGEST_DRAIN) => "the drain took too long",
        () = signals.next() => "a second signal came",
    };
    tracing::info!("stopping, because {why}");
    hub.workers.iter().for_each(|worker| worker.tell(Control::Close));
    sleep(RECOUNTED_AFTER).await;
    let was_saved = tokio::select! {
        saved = timeout_at(saved_by, saved(hub)) => saved == Ok(true),
        () = signals.next() => false,
    };
    let is_drained = is_unneeded(hub).await;
    // A count rises again for a moment if a shard gets a new leader, until that one says that it goes on.
    let patience = STORE_PATIENCE.min(saved_by - Instant::now());
    let unsaved = seal_disks(hub, if was_saved { patience } else { Duration::ZERO }).await?;
    report_unsaved(unsaved);
    tracing::info!("stopped, with everything synced");
    ensure!(unsaved == Some(0), PlayersLeftBehind);
    Ok(is_drained)
}

/// For a server that has stopped for good. One that still has a replica may be needed again.
pub async fn retire(hub: Arc<Hub>, is_drained: bool) -> Result<()> {
    if !is_drained {
        tracing::warn!("it stays a member, since its disk may have a copy that a shard needs");
        return Ok(());
    }
    let retiring = tokio::task::spawn_blocking(move || hub.coordinator.retire(&hub.me));
    if retiring.await?.context("it could not retire itself: run `surefoot retire`")? {
        tracing::info!("it has retired itself");
    }
    Ok(())
}

/// For a server that has stopped, drained. The others then need it for no quorum, until it starts again.
pub async fn leave(hub: Arc<Hub>) {
    let leaving = tokio::task::spawn_blocking(move || hub.coordinator.leave(&hub.me));
    let left = async { timeout(LONGEST_DEPARTURE, leaving).await?? };
    match left.await {
        Ok(()) => tracing::info!("it has left the cluster, and may return with any disk"),
        Err(error) => tracing::warn!("it could not say that it has left: {error:#}"),
    }
}

async fn is_unneeded(hub: &Hub) -> bool {
    let Some((reports, status)) = hub.reports().await.zip(hub.status().await) else { return false };
    reports.iter().all(|report| report.drained) && status.can_do_without(hub.me.id)
}

/// Stops every worker for good. Each waits for up to `patience` for a moment at which it leaves nobody
/// behind. Returns how many players they did leave behind, if they were closed.
pub async fn seal_disks(hub: &Hub, patience: Duration) -> Result<Option<usize>> {
    let stops = hub.workers.iter().map(|worker| worker.stop(patience));
    tokio::select! {
        stopped = join_all(stops) => stopped.into_iter().sum(),
        () = sleep(patience).then(|()| hub.disks.stalled()) => bail!("a disk has stalled, and did not sync"),
    }
}

/// Other servers that are stopping may need us as a follower, to commit what they write.
/// Returns whether all of our own players were saved.
async fn saved(hub: &Hub) -> bool {
    let is_waiting = |load: &&Load| load.condition == Condition::Draining && load.unsaved > 0;
    let is_served =
        |load: &&Load| matches!(load.store, StoreHealth::Ready | StoreHealth::NotSaving);
    let (mut needed_at, mut progressed_at, mut own) = (Instant::now(), Instant::now(), None);
    loop {
        sleep(POLL).await;
        let before = std::mem::replace(&mut own, left_behind(hub).await);
        let Some(status) = hub.status().await else { continue };
        let waiting = status.servers.iter().flat_map(|server| &server.loads).filter(is_waiting);
        let waiting = Vec::from_iter(waiting);
        if own != Some(0) || !waiting.is_empty() {
            needed_at = Instant::now();
        }
        if own != before || waiting.iter().any(is_served) {
            progressed_at = Instant::now();
        }
        if needed_at.elapsed() > RECOUNTED_AFTER || progressed_at.elapsed() > STORE_PATIENCE {
            return own == Some(0);
        }
    }
}

/// `None` if a worker does not say.
async fn left_behind(hub: &Hub) -> Option<usize> {
    hub.reports().await?.iter().map(|report| report.left_behind).sum()
}

fn report_unsaved(unsaved: Option<usize>) {
    match unsaved {
        Some(0) => {
            tracing::info!("all of its players are in the player store, or with another server")
        }
        unsaved => tracing::warn!(
            unsaved,
            "NOT all of its players are known to be in the player store. They are on the servers' \
             disks, so keep those, and start the cluster from them again. If the coordinator's data \
             is lost, give them to `surefoot save-disks`"
        ),
    }
}

async fn drained(hub: &Hub) -> &'static str {
    let (mut progressed_at, mut followed) = (Instant::now(), usize::MAX);
    loop {
        sleep(POLL).await;
        let (Some(reports), Some(status)) = (hub.reports().await, hub.status().await) else {
            continue;
        };
        if reports.iter().all(|report| report.drained) {
            return "it is drained";
        }
        // One that lacks the coordinator counts: our players are better off if we wait for that.
        let is_fit = |it: &ServerStatus| it.loads.iter().any(|it| it.as_leader() >= Rank::Blind);
        let others = status.servers.iter().filter(|it| it.member.id != hub.me.id);
        let successors = others.filter(|it| is_fit(it)).count();
        let leads_nothing = reports.iter().all(|report| report.leads_nothing);
        let followers = status.shards.iter().flat_map(|shard| &shard.followers);
        let before = followed;
        followed = followers.filter(|follower| follower.server == hub.me.id).count();
        let is_replaceable = status.shards.iter().any(|shard| {
            shard.followers.iter().any(|it| it.server == hub.me.id)
                && successors > shard.followers.len()
        });
        let grace = if is_replaceable { GRACE_IF_REPLACEABLE } else { GRACE };
        if followed < before || (successors > 0 && !leads_nothing) {
            progressed_at = Instant::now();
        } else if progressed_at.elapsed() > grace {
            return if leads_nothing { "it owns nothing" } else { "no server can take its shards" };
        }
    }
}
