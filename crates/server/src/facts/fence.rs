//! Whether this server may change facts, as far as patches go.
//!
//! Its copy of the cluster's record may be of any age. So `patch` also puts a fence in the log of facts,
//! which no server can append to without having read it.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::FutureExt;
use surefoot_coordinator::Stage;
use surefoot_facts::Fence;
use surefoot_node::map::WorkerId;
use tokio::task::JoinHandle;

use crate::hub::Hub;

#[derive(Default)]
pub struct Gate {
    /// The last fence since which this server has had all of the coordinator's news.
    passed: Option<Fence>,
    catching_up: Option<JoinHandle<Option<Fence>>>,
}

impl Gate {
    /// Fails unless the world is open for this server's build. `fence` is the last in the log.
    pub fn check(&mut self, hub: &Arc<Hub>, fence: Option<Fence>) -> Result<()> {
        if let Some(done) = self.catching_up.take_if(|it| it.is_finished()) {
            self.passed = done.now_or_never().and_then(Result::ok).flatten();
        }
        let record = hub.coordinator.cluster_record();
        let open = record.filter(|it| it.patches() == hub.patches && *it.stage() == Stage::Open);
        let Some(open) = open else { bail!("the world is closed for a patch") };
        let is_behind = fence != self.passed && fence.is_some_and(|it| it.version > open.version);
        // A coordinator that was restored may never get to that version again.
        if is_behind && self.catching_up.is_none() {
            let (hub, caller) = (hub.clone(), WorkerId { server: hub.me.id, index: 0 });
            let catch_up = move || hub.coordinator.catch_up(caller).ok().and(fence);
            self.catching_up = Some(tokio::task::spawn_blocking(catch_up));
        }
        ensure!(
            !is_behind,
            "the world was closed for a patch, of which this server has yet to hear"
        );
        Ok(())
    }
}
