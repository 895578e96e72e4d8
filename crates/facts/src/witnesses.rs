//! A change is confirmed only once several servers hold it, and have noted its position on their disks.
//!
//! So it reaches the players whichever machine crashes, and a store that loses it is not believed.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use surefoot_types::map::ServerId;

use crate::keeper::POLL_EVERY;
use crate::quorum::{Quorum, WITNESSES};
use crate::seen::SEEN_WITHIN;
use crate::{Answer, Host, Message, Refusal, Service};

const PATIENCE: Duration = Duration::from_secs(4);
const HELD_WITHIN: Duration = Duration::from_millis(200);

impl<H: Host> Service<H> {
    /// Finds witnesses for every change up to `position`. Changes that wait together share one round.
    pub(crate) async fn gather(&self, position: u64) -> Answer<()> {
        let gathered = self.host.within(PATIENCE, async {
            let mut witnessed = self.witnessed.lock().await;
            if *witnessed < position {
                let latest = self.held().unwrap_or(0).max(position);
                self.find_enough(latest).await;
                self.vouched.fetch_max(latest, Relaxed);
                *witnessed = latest;
            }
        });
        gathered.await.ok_or_else(|| {
            Refusal::unavailable(
                "the store has the change, but too few servers could note it on their disks: start \
                 or retire those that are down",
            )
        })
    }

    /// Fails if a change could not be confirmed now. It changes nothing.
    pub async fn check_confirmable(&self) -> Answer<()> {
        let found = self.find_enough(self.held().unwrap_or(0));
        self.host.within(PATIENCE, found).await.ok_or_else(|| {
            Refusal::unavailable(
                "too few servers could note a change of facts on their disks: start or retire \
                 those that are down",
            )
        })
    }

    async fn find_enough(&self, position: u64) {
        let mut found = BTreeSet::new();
        while !self.ask_around(position, &mut found).await {
            self.host.sleep(POLL_EVERY).await;
        }
    }

    /// Asks each server that is up in turn, until three are `found` and they are a quorum. Returns whether
    /// they are enough.
    async fn ask_around(&self, position: u64, found: &mut BTreeSet<ServerId>) -> bool {
        let Some(mut up) = self.host.peers_that_are_up().await else { return false };
        up.insert(0, self.host.me());
        let quorum = Quorum(self.host.members());
        let unasked = Vec::from_iter(up.iter().copied().filter(|it| !found.contains(it)));
        let mut unasked = &unasked[..];
        while (found.len() <= WITNESSES || !quorum.is_met_by(found)) && !unasked.is_empty() {
            let lacking = WITNESSES.saturating_sub(found.len()) + 1;
            let next;
            (next, unasked) = unasked.split_at(unasked.len().min(lacking));
            let asked = join_all(next.iter().map(|it| self.ask_to_witness(*it, position)));
            found.extend(asked.await.iter().flatten());
        }
        quorum.confirms(found, up.len())
    }

    async fn ask_to_witness(&self, server: ServerId, position: u64) -> Option<ServerId> {
        if server == self.host.me() {
            return self.note(position).await.then_some(server);
        }
        let call = self.host.send(server, Message::Witness(position));
        self.host.within(SEEN_WITHIN, call).await?.map(|_| server)
    }

    /// Becomes a witness for another server, which may then confirm the change.
    pub(crate) async fn witness(&self, position: u64) -> Option<()> {
        self.note(position).await.then(|| _ = self.vouched.fetch_max(position, Relaxed))
    }

    /// Succeeds once this server holds the facts up to `position`, and its disk says so.
    async fn note(&self, position: u64) -> bool {
        self.hurry_to(position);
        let held = self.host.within(HELD_WITHIN, async {
            while self.held() < Some(position) {
                self.host.sleep(Duration::from_millis(1)).await;
            }
        });
        join(self.host.save_soon(position), held).await == (true, Some(()))
    }
}
