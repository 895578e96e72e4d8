//! While the store does not answer, or is not believed, a server gets the changes that it lacks from its peers.
//!
//! So a change that was confirmed in the store's last moment still reaches every player in time.
//!
//! A server that starts may find that the log ends with an unconfirmed change, and the store no longer has
//! what that replaced. Until shard 0 has confirmed it, such a server borrows what a peer's workers have.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use surefoot_types::facts_head::Tip;
use surefoot_types::map::ServerId;

use crate::turns::POLL_EVERY;
use crate::{Head, Host, Loan, Message, Mirror, Service, Value};

const STORE_IS_LATE_AFTER: Duration = Duration::from_millis(40);
/// With so many in each round, a change reaches eight servers in about three rounds, and a hundred in five.
const PEERS_ASKED: usize = 3;
/// That is for a million facts.
const ALL_WITHIN: Duration = Duration::from_secs(20);
pub const NEWS_WITHIN: Duration = Duration::from_secs(2);
/// A change is mostly confirmed sooner than a whole world is lent.
const CONFIRMED_ARE_BORROWED_AFTER: Duration = Duration::from_millis(100);

/// What one server's workers have, for another whose workers lack them.
#[derive(Serialize, Deserialize)]
pub struct ConfirmedFacts {
    pub(crate) position: u64,
    pub(crate) unreadable: BTreeSet<u64>,
    /// Each with its revision.
    pub(crate) values: Vec<(u64, Value)>,
}

impl<H: Host> Service<H> {
    /// It blocks while it takes a loan, and never returns.
    pub async fn keep_borrowing(&self) {
        join(self.keep_borrowing_changes(), self.keep_borrowing_confirmed()).await;
    }

    async fn keep_borrowing_confirmed(&self) {
        loop {
            self.host.sleep(POLL_EVERY).await;
            let waited = self.gate.lock().waits_since().map(|it| self.host.now() - it);
            if waited >= Some(CONFIRMED_ARE_BORROWED_AFTER) {
                self.borrow_confirmed().await;
            }
        }
    }

    async fn borrow_confirmed(&self) -> Option<()> {
        let lacks = || self.gate.lock().lacks(self.shown.load(Relaxed));
        lacks()?;
        let peers = self.host.peers_that_are_up().await?;
        let peer = *peers.get(self.host.random().checked_rem(peers.len())?)?;
        // It may be dead, or know that what waits here is confirmed.
        self.ask(peer, Message::Ask).await?;
        let least = lacks()?;
        let lent = self.host.within(ALL_WITHIN, self.host.borrow_confirmed(peer, least)).await??;
        let facts = self.holding.lock().unpack(&self.host, lent)?;
        let mut gate = self.gate.lock();
        gate.pass_borrowed(facts).map(|it| self.show(it))
    }

    /// The other end of [`Host::borrow_confirmed`]. It blocks.
    pub fn lend_confirmed(&self, least: u64) -> Option<ConfirmedFacts> {
        let facts = self.gate.lock().last_passed().filter(|it| it.position >= least)?;
        Some(self.holding.lock().pack(&self.host, &facts))
    }

    async fn keep_borrowing_changes(&self) {
        // A peer that has just died must not hold up the next round.
        let mut loans = FuturesUnordered::new();
        loop {
            let go_on = async {
                loans.by_ref().count().await;
                pending::<()>().await
            };
            self.host.within(POLL_EVERY, go_on).await;
            if self.trouble().is_none() && self.host.store_silence() < STORE_IS_LATE_AFTER {
                continue;
            }
            let mut peers = self.host.peers_that_are_up().await.unwrap_or_default();
            for _ in 0..PEERS_ASKED.min(peers.len()) {
                let peer = peers.swap_remove(self.host.random() % peers.len());
                loans.push(self.borrow_from_best(vec![peer]));
            }
        }
    }

    /// The one of those servers that holds most, and its tip.
    pub(crate) async fn best_holder(&self, peers: Vec<ServerId>) -> Option<(Tip, ServerId)> {
        let ask = |peer| async move { Some((self.ask(peer, Message::Ask).await?.held?, peer)) };
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().max()
    }

    /// Borrows from the one of those servers that holds most, if that is more than this one does.
    pub(crate) async fn borrow_from_best(&self, peers: Vec<ServerId>) -> Option<()> {
        let (theirs, peer) = self.best_holder(peers).await?;
        let _one_at_a_time = self.borrowing.try_lock()?;
        let limit = match self.held() {
            Some(ours) if theirs > ours && theirs.term == ours.term => NEWS_WITHIN,
            // Another term is of another run of the store, and so is lent whole.
            Some(ours) if theirs > ours => ALL_WITHIN,
            None if theirs >= self.least_tip() => ALL_WITHIN,
            _ => return None,
        };
        let loan =
            self.host.within(limit, self.host.borrow(peer, self.look(Mirror::head))).await??;
        self.holding.lock().change(|mirror| mirror.take_loan(loan));
        self.publish(false).ok()
    }

    /// The other end of a loan. It blocks.
    pub fn lend(&self, theirs: Head) -> Loan {
        self.look(|mirror| mirror.lend(theirs))
    }
}
