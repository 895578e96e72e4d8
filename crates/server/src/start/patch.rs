//! A server's part in a patch: it runs the release that the cluster's record names, or else becomes it.

use surefoot_coordinator::Coordinator;

use crate::config::Config;
use crate::process::build;
use crate::process::staging::{Release, Staging};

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
    let (staging, Some(record)) = (Staging::of(config), coordinator.cluster_record()) else {
        return;
    };
    let names = staging.names();
    let staged = names.iter().filter_map(|name| Release::named(name, record.cluster.game));
    let is_patched_to = |it: &Release| record.patch.as_ref().is_some_and(|to| to.build == it.build);
    let admitted = staged.filter(|it| coordinator.has_admitted(&record, &it.build));
    if let Some(release) = admitted.max_by_key(is_patched_to) {
        staging.start(&release.name());
    }
}
