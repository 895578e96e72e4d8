//! A server that joins makes the quorum of witnesses larger, but a member that is cut off from the
//! coordinator goes on with the old one. So a newcomer counts as away until every member knows of it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use crate::{Host, Service};

const ASK_EVERY: Duration = Duration::from_millis(100);

impl<H: Host> Service<H> {
    /// Ends a newcomer's state, once no member can confirm a change by a quorum that leaves it out.
    pub async fn settle_in(&self) {
        // Whoever joins later has read the members from the coordinator.
        let (mut unaware, me) = (BTreeSet::from_iter(self.peers()), self.host.me());
        loop {
            let answers = self.exchange(Vec::from_iter(unaware.iter().copied())).await;
            let members = self.peers();
            let knows = |peer: &_| answers.get(peer).is_some_and(|it| it.members.contains(&me));
            unaware.retain(|it| members.contains(it) && !knows(it));
            if unaware.is_empty() && self.notes_all_so_far().await {
                break;
            }
            self.host.sleep(ASK_EVERY).await;
        }
        self.is_newcomer.store(false, Release);
    }

    /// That stands in for the witness which each change by the old quorum lacks.
    async fn notes_all_so_far(&self) -> bool {
        self.read(|_| ()).await.is_ok() && self.host.save_soon(self.position.load(Relaxed)).await
    }
}
