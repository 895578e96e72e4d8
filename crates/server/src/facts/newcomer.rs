//! A server that joins makes the quorum of witnesses larger, but a member that is cut off from the
//! coordinator goes on with the old one. So a newcomer counts as away until every member knows of it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use surefoot_coordinator::Coordinator;
use surefoot_service::file::replace;
use tokio::time::sleep;

use super::seen;
use crate::Config;
use crate::hub::Hub;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// While this file exists, the server is a newcomer in each of its processes.
fn mark(config: &Config, cluster: u64) -> PathBuf {
    seen::file_in(&config.data, cluster).with_extension("newcomer")
}

/// Whether this server, which has yet to register, is a newcomer. The founders are not.
pub fn arrives(config: &Config, cluster: u64, coordinator: &Coordinator) -> bool {
    let is_new = coordinator.read(|map| {
        !map.members.contains_key(&config.id)
            && map.placements.values().any(|(_, it)| it.active.is_some())
    });
    let mark = mark(config, cluster);
    if is_new && let Err(why) = replace(&mark, b"") {
        tracing::warn!("cannot write {}: {why}", mark.display());
    }
    is_new || mark.exists()
}

/// Ends that state, once no member can confirm a change by a quorum that leaves this server out.
pub async fn settle_in(hub: Arc<Hub>) {
    // Whoever joins later has read the members from the coordinator.
    let mut unaware = BTreeSet::from_iter(seen::peers(&hub));
    loop {
        let answers = seen::exchange(&hub, Vec::from_iter(unaware.iter().copied())).await;
        let members = seen::peers(&hub);
        let knows = |peer: &_| answers.get(peer).is_some_and(|it| it.members.contains(&hub.me.id));
        unaware.retain(|it| members.contains(it) && !knows(it));
        if unaware.is_empty() && notes_all_so_far(&hub).await {
            break;
        }
        sleep(ASK_EVERY).await;
    }
    hub.facts.is_newcomer.store(false, Release);
    let mark = mark(&hub.config, hub.cluster.id);
    if let Err(why) = tokio::fs::remove_file(&mark).await {
        tracing::warn!("cannot remove {}: {why}", mark.display());
    }
}

/// That stands in for the witness which each change by the old quorum lacks.
async fn notes_all_so_far(hub: &Hub) -> bool {
    hub.facts.read(|_| ()).await.is_ok()
        && seen::save_soon(hub, hub.facts.position.load(Relaxed)).await
}
