//! How far the log of facts is known to have got, by this server's disk and by its peers. A store that
//! has not got so far has lost confirmed changes.

use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use surefoot_node::map::ServerId;
use surefoot_service::Failures;
use surefoot_service::file::Draft;
use surefoot_store::facts::Record;

use crate::hub::Hub;

/// Where a server tells another its [`Seen`]. It is not part of the public API.
pub const SEEN_PATH: &str = "/internal/v1/facts/seen";
/// Where it gives another all its records, those of deletions too, as postcard. Nor is this.
pub const RECORDS_PATH: &str = "/internal/v1/facts/records";

/// A peer that is starting too does not answer, and the whole cluster may be waiting.
const SEEN_WITHIN: Duration = Duration::from_millis(300);
const RECORDS_WITHIN: Duration = Duration::from_secs(20);
const SAVE_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seen {
    pub position: u64,
    /// Whether the server holds the facts up to there, or only knows of them.
    pub has_facts: bool,
}

/// The peer that has seen most, of those that answer.
pub async fn best_peer(hub: &Hub) -> Option<(Seen, ServerId)> {
    let ask = async |server| {
        let answer = hub.call(Method::GET, server, SEEN_PATH)?.timeout(SEEN_WITHIN).send().await;
        Some((answer.ok()?.json::<Seen>().await.ok()?, server))
    };
    let members = hub.coordinator.read(|map| Vec::from_iter(map.members.keys().copied()));
    let peers = members.into_iter().filter(|it| *it != hub.me.id);
    join_all(peers.map(ask)).await.into_iter().flatten().max()
}

pub async fn records_of(hub: &Hub, server: ServerId) -> Option<Vec<Record>> {
    let answer = hub.call(Method::GET, server, RECORDS_PATH)?.timeout(RECORDS_WITHIN).send().await;
    postcard::from_bytes(&answer.ok()?.error_for_status().ok()?.bytes().await.ok()?).ok()
}

fn file(hub: &Hub) -> PathBuf {
    hub.config.data.join(format!("facts-{:016x}.json", hub.cluster.id))
}

/// The position on this server's disk, or 0 if that has none.
pub fn load(hub: &Hub) -> u64 {
    let position = match std::fs::read(file(hub)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    // A damaged disk is as good as an empty one, and the peers are asked in either case.
    position
        .inspect_err(|why| tracing::warn!("cannot read {}: {why}", file(hub).display()))
        .unwrap_or(0)
}

/// Brings the disk up to date. A server does so as it stops, too.
pub fn save(hub: &Hub) -> anyhow::Result<()> {
    let (mut saved, position) = (hub.facts.saved.lock(), hub.facts.position.load(Relaxed));
    if position > *saved {
        let mut draft = Draft::of(&file(hub))?;
        writeln!(draft, "{position}")?;
        draft.replace()?;
        *saved = position;
    }
    Ok(())
}

/// It has a thread of its own, so that a slow disk delays no fact.
pub fn keep_saved(hub: &Hub) {
    let mut failures = Failures::default();
    loop {
        std::thread::sleep(SAVE_EVERY);
        if let Some(why) = save(hub).err().filter(|why| failures.is_new(why)) {
            tracing::warn!("cannot write {}: {why:#}", file(hub).display());
        }
    }
}
