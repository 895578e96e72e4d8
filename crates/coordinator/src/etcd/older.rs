//! Connections from before a break, which may yet show that etcd has run on.
//!
//! On a full link, TCP backs off for longer than a new connection can wait for an older one. Every server
//! then counts a break. If one has also crashed, the members cannot vouch for etcd by themselves.

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use super::connection::{Connection, Failure};
use super::{Etcd, REDIAL_PAUSE};
use crate::keys::BARRIER;
use crate::kv::write;

/// A connection, and the count of breaks while it was in use.
pub(super) type Older = (u64, Connection);

impl Etcd {
    pub(super) async fn keep_probing_older(&self, mut given_up: UnboundedReceiver<Older>) {
        let mut probes = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(older) = given_up.recv() => probes.push(self.probe_while_open(older)),
                Some(()) = probes.next() => {}
            }
        }
    }

    async fn probe_while_open(&self, (used_at, older): Older) {
        loop {
            let breaks = self.mirror.breaks();
            if self.mirror.has_run_on(used_at, breaks) {
                return;
            }
            if let Some(present) = self.members().find_map(|it| self.connection_to(&it)) {
                let older = older.with_login_of(&present);
                match older.probe().await {
                    Err(failure) if failure.is_of_transport() => return,
                    Ok(()) if self.is_one_etcd(&older, &present).await.unwrap_or(false) => {
                        tracing::info!("an older connection shows that etcd has not restarted");
                        self.mirror.note_run_on(used_at, breaks);
                    }
                    _ => {}
                }
            }
            sleep(REDIAL_PAUSE).await;
        }
    }

    /// The etcd behind `older` may have been cut off, and replaced by a copy that has its ID.
    async fn is_one_etcd(&self, older: &Connection, present: &Connection) -> Result<bool, Failure> {
        let (key, Ok(nonce)) = (BARRIER.key("older"), getrandom::u64()) else { return Ok(false) };
        let write = write(key.clone(), self.mirror.version(&key), &nonce);
        present.commit(std::slice::from_ref(&write)).await?;
        Ok(older.get(&key).await?.is_some_and(|it| it.value == write.value))
    }
}
