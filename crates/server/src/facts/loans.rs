//! While the store does not answer, or is not believed, a server gets the changes that it lacks from its peers.
//!
//! So a change that was confirmed in the store's last moment still reaches every player in time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use reqwest::Method;
use surefoot_node::map::ServerId;
use surefoot_store::Silence;

use super::keeper::POLL_EVERY;
use super::seen;
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

/// Where a server is given a position, and lends what follows, as postcard. It is not part of the public API.
pub const LOAN_PATH: &str = "/internal/v1/facts/loan";

const STORE_IS_LATE_AFTER: Duration = Duration::from_millis(40);
/// With so many in each round, a change reaches eight servers in about three rounds, and a hundred in five.
const PEERS_ASKED: usize = 3;
/// That is for a million facts.
const ALL_WITHIN: Duration = Duration::from_secs(20);
const NEWS_WITHIN: Duration = Duration::from_secs(2);

pub async fn keep_borrowing(hub: Arc<Hub>, silence: Silence) {
    loop {
        tokio::time::sleep(POLL_EVERY).await;
        if hub.facts.trouble().is_none() && silence.length() < STORE_IS_LATE_AFTER {
            continue;
        }
        let mut peers = seen::peers_that_are_up(&hub).await.unwrap_or_default();
        for _ in 0..PEERS_ASKED.min(peers.len()) {
            let peer = peers
                .swap_remove(usize::from_le_bytes(surefoot_api::protocol::random()) % peers.len());
            // A peer that has just died must not hold up the next round.
            tokio::spawn(borrow_from_best(hub.clone(), vec![peer]));
        }
    }
}

/// Borrows from the one of those servers that holds most, if that is more than this one does.
pub async fn borrow_from_best(hub: Arc<Hub>, peers: Vec<ServerId>) -> Option<()> {
    let (facts, answers) = (&hub.facts, seen::exchange(&hub, peers).await);
    let (theirs, peer) = answers.iter().filter_map(|(peer, it)| Some((it.held?, *peer))).max()?;
    let _one_at_a_time = facts.borrowing.try_lock().ok()?;
    let held = *facts.held.borrow();
    let (ours, limit) = match held {
        Some(ours) if theirs > ours => (ours, NEWS_WITHIN),
        // Players keep what they know, rather than learn facts that are known to be old.
        None if theirs >= facts.position.load(Relaxed) => (0, ALL_WITHIN),
        _ => return None,
    };
    let answer = hub.call(Method::POST, peer, LOAN_PATH)?.timeout(limit).json(&ours).send().await;
    let bytes = answer.ok()?.error_for_status().ok()?.bytes().await.ok()?;
    let (runtime, hub) = (&hub.for_batches, hub.clone());
    let take = move || {
        let (loan, mut holding) = (postcard::from_bytes(&bytes).ok()?, hub.facts.holding());
        holding.take_loan(loan, &hub);
        holding.publish(&hub).ok()
    };
    runtime.spawn_blocking(take).await.ok()?
}

/// The other end of a loan.
pub async fn lend(hub: Arc<Hub>, after: u64) -> Answer<Vec<u8>> {
    let runtime = hub.for_batches.clone();
    let write = move || {
        let loan = hub.facts.holding().mirror().lend_after(after);
        postcard::to_stdvec(&loan).map_err(Refusal::unavailable)
    };
    runtime.spawn_blocking(write).await.map_err(Refusal::unavailable)?
}
