//! The writes to the player store that leaders have told this server of, for want of the coordinator.
//! They are kept on its disk, so that it can have them recorded even if it ends before that is back.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use surefoot_coordinator::Coordinator;
use surefoot_node::store::Serial;
use surefoot_wire::ShardId;
use tokio::task::spawn_blocking;

use super::seen::{read, replace};
use crate::Config;
use crate::hub::Hub;

const SAVE_EVERY: Duration = Duration::from_millis(250);
const RECORDED_WITHIN: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

/// Has the coordinator record what the last process heard, before any shard can go on without it.
pub fn record(config: &Config, cluster: u64, coordinator: &Coordinator) -> Result<()> {
    let writes: Vec<(ShardId, Serial)> = read(&file_in(&config.data, cluster))?;
    let deadline = Instant::now() + RECORDED_WITHIN;
    while coordinator.record_writes(config.id, &writes).is_some() {
        ensure!(Instant::now() < deadline, "cannot record the store's writes in the coordinator");
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// The file stays once the coordinator has caught up, since an earlier serial does no harm.
pub async fn keep_saved(hub: Arc<Hub>) {
    let file = file_in(&hub.config.data, hub.cluster.id);
    let (mut saved, mut is_failing) = (Vec::new(), false);
    loop {
        tokio::time::sleep(SAVE_EVERY).await;
        // Leaders tell the first worker.
        let report = hub.workers[0].report().await;
        let writes = report.map(|it| it.heard_writes).unwrap_or_default();
        if !writes.is_empty() && writes != saved {
            let (to, contents) = (file.clone(), writes.clone());
            let Ok(outcome) = spawn_blocking(move || replace(&to, &contents)).await else { return };
            match &outcome {
                Ok(()) => saved = writes,
                Err(_) if is_failing => {}
                Err(error) => tracing::warn!("cannot write {}: {error:#}", file.display()),
            }
            is_failing = outcome.is_err();
        }
    }
}

fn file_in(data: &Path, cluster: u64) -> PathBuf {
    data.join(format!("writes-{cluster:016x}.json"))
}
