//! The files in which a server notes how far the log of facts has got, and what that is worth.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde_json::json;
use surefoot_coordinator::Coordinator;
use surefoot_facts::{Service, Start};
use surefoot_node::store::Run;
use surefoot_service::Failures;
use surefoot_service::file::{Draft, replace};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Server;
use crate::hub::Hub;
use crate::{Config, process};

/// Holds the cluster, the run and the position with which the process before this one was informed.
const INFORMED_VARIABLE: &str = "SUREFOOT_FACTS_INFORMED";
const SAVED_WITHIN: Duration = Duration::from_millis(200);
/// For the changes of which a server is no witness.
const SAVE_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Saver {
    /// The position that this server's disk has.
    saved: watch::Sender<u64>,
    thread: OnceLock<std::thread::Thread>,
}

impl Saver {
    /// Returns whether the disk has noted that position in time. [`keep_saved`] reports one that is broken.
    pub async fn save_soon(&self, position: u64) -> bool {
        self.thread.get().inspect(|it| it.unpark());
        timeout(SAVED_WITHIN, self.saved.subscribe().wait_for(|it| *it >= position)).await.is_ok()
    }
}

pub(super) fn pass_on(hub: &Hub, run: Run, position: u64) {
    process::pass_on(INFORMED_VARIABLE, json!([hub.cluster.id, run, position]).to_string());
}

fn inherited(hub: &Hub) -> Option<(Run, u64)> {
    let (cluster, run, position): (u64, Run, u64) =
        serde_json::from_str(&std::env::var(INFORMED_VARIABLE).ok()?).ok()?;
    (cluster == hub.cluster.id).then_some((run, position))
}

/// While this file exists, the server is a newcomer in each of its processes.
fn newcomers_mark(config: &Config, cluster: u64) -> PathBuf {
    file_in(&config.data, cluster).with_extension("newcomer")
}

/// Whether this server, which has yet to register, is a newcomer. The founders are not.
pub fn arrives(config: &Config, cluster: u64, coordinator: &Coordinator) -> bool {
    let is_new = coordinator.read(|map| {
        !map.members.contains_key(&config.id)
            && map.placements.values().any(|(_, it)| it.active.is_some())
    });
    let mark = newcomers_mark(config, cluster);
    if is_new && let Err(why) = replace(&mark, b"") {
        tracing::warn!("cannot write {}: {why}", mark.display());
    }
    is_new || mark.exists()
}

pub(super) async fn settle_in(facts: Arc<Service<Server>>) {
    facts.settle_in().await;
    let mark = newcomers_mark(&facts.host.hub.config, facts.host.hub.cluster.id);
    if let Err(why) = tokio::fs::remove_file(&mark).await {
        tracing::warn!("cannot remove {}: {why}", mark.display());
    }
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
pub(super) fn load(hub: &Hub, is_sealed: bool, is_newcomer: bool) -> Start {
    let noted = noted_in(&hub.config.data, hub.cluster.id)
        .inspect_err(|why| tracing::warn!("cannot read {}: {why}", file(hub).display()));
    let mark = mark_of_forgetting(hub);
    // A newcomer was no witness, but it makes the quorum larger than an earlier change has needed.
    let is_first = hub.me.incarnation.0 == 1;
    let remembers = is_sealed && !is_first && noted.is_ok() && !mark.exists();
    // This process may seal the disk before it has been informed.
    if !remembers && let Err(why) = replace(&mark, b"") {
        tracing::warn!("cannot write {}: {why}", mark.display());
    }
    Start { position: noted.unwrap_or(0), remembers, is_newcomer, inherited: inherited(hub) }
}

fn save(facts: &Service<Server>) -> anyhow::Result<()> {
    let (Server { hub, saver, .. }, (remembers, position)) = (&facts.host, facts.to_note());
    if position > *saver.saved.borrow() {
        let line = format!("{position:20}\n");
        if *saver.saved.borrow() == 0 {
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
        saver.saved.send_replace(position);
    }
    if remembers && mark_of_forgetting(hub).exists() {
        std::fs::remove_file(mark_of_forgetting(hub))?;
    }
    Ok(())
}

/// It has a thread of its own, so that a slow disk keeps no fact from the players.
pub(super) fn keep_saved(facts: &Service<Server>) {
    let (Server { hub, saver, .. }, mut failures) = (&facts.host, Failures::default());
    saver.thread.get_or_init(std::thread::current);
    loop {
        if let Some(why) = save(facts).err().filter(|why| failures.is_new(why)) {
            tracing::warn!("cannot write {}: {why:#}", file(hub).display());
        }
        std::thread::park_timeout(SAVE_EVERY);
    }
}
