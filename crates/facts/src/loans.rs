//! While the store does not answer, or is not believed, a server gets the changes that it lacks from its peers.
//!
//! So a change that was confirmed in the store's last moment still reaches every player in time.

use std::future::pending;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use surefoot_types::map::ServerId;

use crate::keeper::POLL_EVERY;
use crate::{Head, Host, Loan, Message, Mirror, Service};

const STORE_IS_LATE_AFTER: Duration = Duration::from_millis(40);
/// With so many in each round, a change reaches eight servers in about three rounds, and a hundred in five.
const PEERS_ASKED: usize = 3;
/// That is for a million facts.
const ALL_WITHIN: Duration = Duration::from_secs(20);
pub const NEWS_WITHIN: Duration = Duration::from_secs(2);

impl<H: Host> Service<H> {
    /// It blocks while it takes a loan, and never returns.
    pub async fn keep_borrowing(&self) {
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

    /// Borrows from the one of those servers that holds most, if that is more than this one does.
    pub(crate) async fn borrow_from_best(&self, peers: Vec<ServerId>) -> Option<()> {
        let ask = |peer| async move { Some((self.ask(peer, Message::Ask).await?.held?, peer)) };
        let (theirs, peer) =
            join_all(peers.into_iter().map(ask)).await.into_iter().flatten().max()?;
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
