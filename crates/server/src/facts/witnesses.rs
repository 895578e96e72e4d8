//! A change is confirmed only once several servers hold it, and have noted its position on their disks.
//!
//! So it reaches the players whichever machine crashes, and a store that loses it is not believed.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use reqwest::Method;
use surefoot_node::map::ServerId;
use tokio::time::{sleep, timeout};

use super::keeper::POLL_EVERY;
use super::quorum::{Quorum, WITNESSES};
use super::seen::{self, SAVED_WITHIN, SEEN_WITHIN};
use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

/// Where a server is given a position, and succeeds once it is a witness of that. It is not part of the public API.
pub const WITNESS_PATH: &str = "/internal/v1/facts/witness";

const PATIENCE: Duration = Duration::from_secs(4);

/// Finds witnesses for every change up to `position`. Changes that wait together share one round.
pub async fn gather(hub: &Hub, position: u64) -> Answer<()> {
    let gathered = timeout(PATIENCE, async {
        let mut witnessed = hub.facts.witnessed.lock().await;
        if *witnessed < position {
            let latest = hub.facts.held.borrow().unwrap_or(0).max(position);
            find_enough(hub, latest).await;
            hub.facts.vouched.fetch_max(latest, Relaxed);
            *witnessed = latest;
        }
    });
    gathered.await.map_err(|_| {
        Refusal::unavailable(
            "the store has the change, but too few servers could note it on their disks: start or \
             retire those that are down",
        )
    })
}

/// Fails if a change would find too few witnesses now. It changes nothing.
pub async fn check_enough(hub: &Hub) -> Answer<()> {
    let position = hub.facts.held.borrow().unwrap_or(0);
    timeout(PATIENCE, find_enough(hub, position)).await.map_err(|_| {
        Refusal::unavailable(
            "too few servers could note a change of facts on their disks: start or retire those \
             that are down",
        )
    })
}

async fn find_enough(hub: &Hub, position: u64) {
    let mut found = BTreeSet::new();
    while !ask_around(hub, position, &mut found).await {
        sleep(POLL_EVERY).await;
    }
}

/// Asks each server that is up in turn, until three are `found` and they are a quorum. Returns whether
/// they are enough.
async fn ask_around(hub: &Hub, position: u64, found: &mut BTreeSet<ServerId>) -> bool {
    let Some(mut up) = seen::peers_that_are_up(hub).await else { return false };
    up.insert(0, hub.me.id);
    let quorum = Quorum::of(hub);
    let unasked = Vec::from_iter(up.iter().copied().filter(|it| !found.contains(it)));
    let mut unasked = &unasked[..];
    while (found.len() <= WITNESSES || !quorum.is_met_by(found)) && !unasked.is_empty() {
        let lacking = WITNESSES.saturating_sub(found.len()) + 1;
        let next;
        (next, unasked) = unasked.split_at(unasked.len().min(lacking));
        found
            .extend(join_all(next.iter().map(|it| ask(hub, *it, position))).await.iter().flatten());
    }
    quorum.confirms(found, up.len())
}

async fn ask(hub: &Hub, server: ServerId, position: u64) -> Option<ServerId> {
    if server == hub.me.id {
        return note(hub, position).await.ok().map(|()| server);
    }
    let call = hub.call(Method::POST, server, WITNESS_PATH)?.timeout(SEEN_WITHIN);
    call.json(&position).send().await.ok()?.status().is_success().then_some(server)
}

/// Becomes a witness for another server, which may then confirm the change.
pub async fn witness(hub: &Hub, position: u64) -> Answer<()> {
    note(hub, position).await?;
    hub.facts.vouched.fetch_max(position, Relaxed);
    Ok(())
}

/// Succeeds once this server holds the facts up to `position`, and its disk says so.
async fn note(hub: &Hub, position: u64) -> Answer<()> {
    hub.facts.hurry_to(position);
    let held =
        async { hub.facts.held.subscribe().wait_for(|it| *it >= Some(position)).await.is_ok() };
    match join(seen::save_soon(hub, position), timeout(SAVED_WITHIN, held)).await {
        (true, Ok(true)) => Ok(()),
        _ => Err(Refusal::unavailable("this server lacks the change, or cannot note it")),
    }
}
