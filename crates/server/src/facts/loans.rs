//! While the store does not answer, or is not believed, a server gets the changes that it lacks from its peers.
//!
//! So a change that was confirmed in the store's last moment still reaches every player.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use reqwest::Method;
use surefoot_node::map::ServerId;
use tokio::task::spawn_blocking;

use super::keeper::POLL_EVERY;
use super::seen;
use crate::http::problem::{Answer, Refusal};
use crate::hub::Hub;

/// Where a server gives another all its facts, as postcard. It is not part of the public API.
pub const RECORDS_PATH: &str = "/internal/v1/facts/records";

/// With so many in each round, a change reaches eight servers in about three rounds, and a hundred in five.
const PEERS_ASKED: usize = 3;
/// That is for a million facts.
const RECORDS_WITHIN: Duration = Duration::from_secs(20);
/// A loan has every fact, so a server rests for so many times as long as one took.
const REST_FACTOR: u32 = 4;

pub async fn keep_borrowing(hub: Arc<Hub>) {
    loop {
        tokio::time::sleep(POLL_EVERY).await;
        if !hub.facts.lacks_store.load(Relaxed) {
            continue;
        }
        let mut peers = seen::peers_that_are_up(&hub).await.unwrap_or_default();
        for _ in 0..PEERS_ASKED.min(peers.len()) {
            let peer = peers.swap_remove(usize::from_le_bytes(crate::random()) % peers.len());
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
    let ours = match facts.seen().held {
        Some(ours) if theirs > ours => ours,
        // Players keep what they know, rather than learn facts that are known to be old.
        None if theirs >= facts.position.load(Relaxed) => 0,
        _ => return None,
    };
    let began = Instant::now();
    let answer = hub.call(Method::GET, peer, RECORDS_PATH)?.timeout(RECORDS_WITHIN).send().await;
    let (bytes, hub) = (answer.ok()?.error_for_status().ok()?.bytes().await.ok()?, hub.clone());
    let take = move || {
        let (loan, mut holding) = (postcard::from_bytes(&bytes).ok()?, hub.facts.holding());
        holding.take_loan(loan, ours);
        holding.publish(&hub, theirs).ok()
    };
    spawn_blocking(take).await.ok()??;
    if ours > 0 {
        tokio::time::sleep(REST_FACTOR * began.elapsed()).await;
    }
    Some(())
}

/// The other end of a loan.
pub async fn lend(hub: Arc<Hub>) -> Answer<Vec<u8>> {
    if !hub.facts.has_published() {
        return Err(Refusal::unavailable("this server has no facts yet"));
    }
    let write = move || {
        let loan = hub.facts.holding().mirror().lend();
        postcard::to_stdvec(&loan).map_err(Refusal::unavailable)
    };
    spawn_blocking(write).await.map_err(Refusal::unavailable)?
}
