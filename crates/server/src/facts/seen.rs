//! How far the log of facts is known to have got, by this server's disk and by its peers. A store that
//! has not got so far has lost confirmed changes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use futures::future::join_all;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;
use surefoot_node::map::ServerId;
use surefoot_node::status::{Condition, Load};
use surefoot_node::store::Run;
use surefoot_service::Failures;
use surefoot_service::file::{Draft, replace};
use tokio::time::timeout;

use super::quorum::Quorum;
use crate::hub::Hub;
use crate::process;

/// Where a server tells another its position, and gets that one's [`Seen`]. It is not part of the public API.
pub const SEEN_PATH: &str = "/internal/v1/facts/seen";

/// Holds the cluster, the run and the position with which the process before this one was informed.
const INFORMED_VARIABLE: &str = "SUREFOOT_FACTS_INFORMED";
/// A peer that is starting too does not answer, and the whole cluster may be waiting.
pub(super) const SEEN_WITHIN: Duration = Duration::from_millis(300);
pub(super) const SAVED_WITHIN: Duration = Duration::from_millis(200);
/// For the changes of which a server is no witness.
const SAVE_EVERY: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub struct Seen {
    pub position: u64,
    /// The position up to which the server holds the facts themselves, unless it has none.
    pub held: Option<u64>,
    /// Its position takes in every change that was confirmed before this run of the store.
    pub informed_in: Option<Run>,
    /// Whether its position takes in every change of which this server was ever a witness.
    #[serde(default)]
    pub remembers: bool,
    /// Those by whom it reckons a quorum of witnesses.
    #[serde(default)]
    pub members: Vec<ServerId>,
}

impl Seen {
    fn by(hub: &Hub) -> Seen {
        let (facts, members) = (&hub.facts, Quorum::of(hub).members().collect());
        // The position is read last, so that it takes in all that the others say.
        let informed_in = *facts.informed_in.lock();
        let held = *facts.held.borrow();
        let remembers = facts.remembers.load(Acquire) && !facts.is_newcomer.load(Acquire);
        Seen { position: facts.position.load(Relaxed), held, informed_in, remembers, members }
    }
}

pub fn peers(hub: &Hub) -> Vec<ServerId> {
    hub.coordinator.read(|map| map.members.keys().copied().filter(|it| *it != hub.me.id).collect())
}

/// Those in other zones come first, and then those that follow this server. `None` if its worker is stuck.
pub async fn peers_that_are_up(hub: &Hub) -> Option<Vec<ServerId>> {
    let servers = hub.recent_servers().await?;
    let up = servers.iter().filter(|it| can_answer(&it.loads));
    let mut peers = Vec::from_iter(up.map(|it| &it.member).filter(|it| it.id != hub.me.id));
    peers.sort_by_key(|it| (it.zone == hub.me.zone, it.id < hub.me.id));
    Some(peers.iter().map(|it| it.id).collect())
}

/// A server that hears nobody may still be heard, and is of no more use than a dead one.
fn can_answer(workers: &[Load]) -> bool {
    workers.iter().any(|it| !matches!(it.condition, Condition::Down | Condition::CutOffFromPeers))
}

/// Asks every peer for its position, as a server must before it believes a `run` of the store that is new to it.
/// Only three servers may know of the last change before that run. A change that was made before one of
/// them is heard would take the store beyond their position, and so hide the loss for good.
pub async fn get_informed(hub: &Hub, run: Run) {
    if let Some(position) = inherited_position(hub, run) {
        hub.facts.position.fetch_max(position, Relaxed);
        return note_informed(hub, run);
    }
    let quorum = Quorum::of(hub);
    let members = quorum.members().len();
    let mut heard = exchange(hub, quorum.members().filter(|it| *it != hub.me.id).collect()).await;
    heard.insert(hub.me.id, Seen::by(hub));
    let unknown = quorum.members().filter(|it| heard.get(it).is_none_or(|it| !it.remembers));
    // Once all have answered, there is nobody to wait for.
    let is_enough = heard.len() == members
        || 2 * heard.len() > members && !quorum.is_met_by(&unknown.collect());
    if is_enough || heard.values().any(|it| it.informed_in == Some(run)) {
        note_informed(hub, run);
    }
}

/// A run cannot go back, so this also holds for a process that replaces this one, as at a patch.
pub(super) fn note_informed(hub: &Hub, run: Run) {
    *hub.facts.informed_in.lock() = Some(run);
    hub.facts.remembers.store(true, Release);
    let informed = json!([hub.cluster.id, run, hub.facts.position.load(Relaxed)]);
    process::pass_on(INFORMED_VARIABLE, informed.to_string());
}

fn inherited_position(hub: &Hub, run: Run) -> Option<u64> {
    let (cluster, of, position): (u64, Run, u64) =
        serde_json::from_str(&std::env::var(INFORMED_VARIABLE).ok()?).ok()?;
    (cluster == hub.cluster.id && of == run).then_some(position)
}

/// Swaps positions with those peers.
pub async fn exchange(hub: &Hub, peers: Vec<ServerId>) -> BTreeMap<ServerId, Seen> {
    let swap = async |server| {
        let call = hub.call(Method::POST, server, SEEN_PATH)?.timeout(SEEN_WITHIN);
        let answer = call.json(&hub.facts.position.load(Relaxed)).send().await;
        let seen: Seen = answer.ok()?.json().await.ok()?;
        hub.facts.position.fetch_max(seen.position, Relaxed);
        Some((server, seen))
    };
    join_all(peers.into_iter().map(swap)).await.into_iter().flatten().collect()
}

/// The furthest position that this server, or any that answers, knows of.
pub async fn furthest_known(hub: &Hub) -> u64 {
    exchange(hub, peers(hub)).await;
    hub.facts.position.load(Relaxed)
}

/// The other end of an exchange.
pub async fn hear(hub: &Hub, position: u64) -> Seen {
    hub.facts.position.fetch_max(position, Relaxed);
    save_soon(hub, position).await;
    Seen::by(hub)
}

/// Returns whether the disk has noted that position in time. [`keep_saved`] reports one that is broken.
pub(super) async fn save_soon(hub: &Hub, position: u64) -> bool {
    hub.facts.saver.get().inspect(|it| it.unpark());
    timeout(SAVED_WITHIN, hub.facts.saved.subscribe().wait_for(|it| *it >= position)).await.is_ok()
}

fn file(hub: &Hub) -> PathBuf {
    file_in(&hub.config.data, hub.cluster.id)
}

pub(super) fn file_in(data: &Path, cluster: u64) -> PathBuf {
    data.join(format!("facts-{cluster:016x}.json"))
}

/// The position that a server of `cluster` has noted in its `data` directory, or 0 if none.
pub fn noted_in(data: &Path, cluster: u64) -> std::io::Result<u64> {
    match std::fs::read(file_in(data, cluster)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        read => Ok(serde_json::from_slice(&read?)?),
    }
}

/// While this file exists, the position on the disk may lack what the server had noted before.
fn mark_of_forgetting(hub: &Hub) -> PathBuf {
    file(hub).with_extension("unsure")
}

/// Takes the position from this server's disk. That may be an old or an empty one, unless it `is_sealed`
/// by the last process.
pub fn load(hub: &Hub, is_sealed: bool) {
    let noted = noted_in(&hub.config.data, hub.cluster.id)
        .inspect_err(|why| tracing::warn!("cannot read {}: {why}", file(hub).display()));
    let mark = mark_of_forgetting(hub);
    // A newcomer was no witness, but it makes the quorum larger than an earlier change has needed.
    let is_newcomer = hub.me.incarnation.0 == 1;
    let remembers = is_sealed && !is_newcomer && noted.is_ok() && !mark.exists();
    // This process may seal the disk before it has been informed.
    if !remembers && let Err(why) = replace(&mark, b"") {
        tracing::warn!("cannot write {}: {why}", mark.display());
    }
    hub.facts.position.store(noted.unwrap_or(0), Relaxed);
    hub.facts.remembers.store(remembers, Release);
}

fn save(hub: &Hub) -> anyhow::Result<()> {
    let remembers = hub.facts.remembers.load(Acquire);
    let position = hub.facts.position.load(Relaxed);
    if position > *hub.facts.saved.borrow() {
        let line = format!("{position:20}\n");
        if *hub.facts.saved.borrow() == 0 {
            let mut draft = Draft::of(&file(hub))?;
            draft.write_all(line.as_bytes())?;
            draft.replace()?;
        } else {
            // One sector is written whole. A new file would wait for the file system's journal, twice.
            let mut file =
                File::options().write(true).create(true).truncate(false).open(file(hub))?;
            file.write_all(line.as_bytes())?;
            file.sync_data()?;
        }
        hub.facts.saved.send_replace(position);
    }
    if remembers && mark_of_forgetting(hub).exists() {
        std::fs::remove_file(mark_of_forgetting(hub))?;
    }
    Ok(())
}

/// It has a thread of its own, so that a slow disk keeps no fact from the players.
pub fn keep_saved(hub: &Hub) {
    crate::process::yield_to_workers();
    let mut failures = Failures::default();
    hub.facts.saver.get_or_init(std::thread::current);
    loop {
        if let Some(why) = save(hub).err().filter(|why| failures.is_new(why)) {
            tracing::warn!("cannot write {}: {why:#}", file(hub).display());
        }
        std::thread::park_timeout(SAVE_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_waits_for_the_word_of_a_deaf_server() {
        let can = |condition| can_answer(&[Load { condition, ..Load::default() }]);
        assert!(!can(Condition::CutOffFromPeers) && !can(Condition::Down));
        assert!(can(Condition::CutOffFromStore) && can(Condition::Reconnected));
    }
}
