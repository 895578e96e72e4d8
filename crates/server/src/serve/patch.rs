//! A server's part in a patch: it runs the release that the cluster's record names, or else becomes it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use surefoot_coordinator::{Coordinator, Stage};
use surefoot_game::Era;
use surefoot_node::store::Assignment;
use surefoot_service::Failures;

use crate::founding::check_owner;
use crate::hub::Hub;
use crate::staging::Release;
use crate::{Config, build};

const RETRY_AFTER: Duration = Duration::from_secs(2);

/// The stop was orderly, and the disks are sealed.
#[derive(Debug, thiserror::Error)]
#[error(
    "a patch has moved the cluster to a release that is not staged here: start that in its place"
)]
pub struct Switched;

impl Switched {
    pub const EXIT_CODE: u8 = 6;
}

/// Whether the cluster, if there is one, would let `ours` serve.
pub fn may_serve(config: &Config, coordinator: &Coordinator, ours: &Release) -> bool {
    coordinator.cluster_record().is_none_or(|record| {
        ours.game == record.cluster.game
            && build::check(coordinator, &record, &ours.build, config.admit_build.as_deref())
                .is_ok()
    })
}

/// Replaces this process with a release that may serve. It returns if none is staged.
pub fn start_clusters_release(config: &Config, coordinator: &Coordinator) {
    let (staging, Some(record)) = (config.staging(), coordinator.cluster_record()) else { return };
    let names = staging.names();
    let staged = names.iter().filter_map(|name| Release::named(name, record.cluster.game));
    let is_patched_to = |it: &Release| record.patch.as_ref().is_some_and(|to| to.build == it.build);
    let admitted = staged.filter(|it| coordinator.has_admitted(&record, &it.build));
    if let Some(release) = admitted.max_by_key(is_patched_to) {
        staging.start(&release.name());
    }
}

/// Tells the player store of a patch once it has opened. `adopt-store` goes by what the store says.
pub fn tell_store(hub: Arc<Hub>) {
    let mut failures = Failures::default();
    loop {
        std::thread::sleep(RETRY_AFTER);
        let record = hub.coordinator.cluster_record();
        if record.is_some_and(|it| *it.stage() == Stage::Open && it.patches() == hub.patches) {
            match assign_game(&hub) {
                Ok(()) => return,
                Err(why) if failures.is_new(&why) => {
                    tracing::warn!("the player store has yet to learn of the patch: {why:#}");
                }
                Err(_) => {}
            }
        }
    }
}

fn assign_game(Hub { coordinator, store, cluster, me, .. }: &Hub) -> Result<()> {
    if check_owner(coordinator, me.id, store.describe()?, cluster)?.cluster != *cluster {
        let (from, to) = (Some(cluster.id), cluster.clone());
        store.assign(&Assignment { from, to, shards: Vec::new(), era: Era(0) })?;
    }
    Ok(())
}
