//! Faults that the story `facts` excuses or leaves out, because an open bug shows under them.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;

use super::judge::Verdict;
use super::{Scene, end_of};

/// The only fault of a run. If a read then lacks a confirmed change, the breach is "an old read".
#[derive(Clone, Copy, Debug)]
pub enum KnownIssue {
    /// One server goes on with the store, and the others with a copy. Both take writes.
    TwoStores,
    /// The store goes back to before a change, all servers crash, and the loss of shard 0 is accepted.
    OldStore {
        /// Whether the servers' disks go back too. Otherwise they are lost.
        old_disks: bool,
    },
}

impl Scene {
    pub async fn show(self: &Rc<Self>, known: KnownIssue) -> Verdict {
        let (reader, other) = self.two_servers();
        self.settle().await?;
        self.must_put(other, 1).await?;
        self.tasks.sleep(Duration::from_secs(1)).await;
        let copy = self.store.borrow().log.clone();
        match known {
            KnownIssue::TwoStores => {
                self.store.borrow_mut().fork = Some((end_of(reader), copy));
                self.restart_store(None).await;
                self.must_put(other, 2).await?;
            }
            KnownIssue::OldStore { old_disks } => {
                let shard = self.shard.borrow().clone();
                let notes = Vec::from_iter(self.ids().into_iter().map(|it| self.server(it).noted));
                self.must_put(other, 2).await?;
                self.shard.replace(shard);
                for (id, noted) in self.ids().into_iter().zip(notes) {
                    self.crash(id);
                    self.server(id).noted = noted.filter(|_| old_disks);
                }
                self.restart_store(Some(copy)).await;
                join_all(self.ids().into_iter().map(|it| self.start(it))).await;
                self.salvage_shard();
                self.tasks.sleep(Duration::from_secs(3)).await;
            }
        }
        match self.door_at(reader).await {
            Some(1) => Err(("an old read", format!("server {} lacks the last change", reader.0))),
            _ => Ok(()),
        }
    }
}
