//! What this server has seen of the coordinator, kept on its own disk.
//!
//! With it, a server that starts can tell a coordinator that has lost writes, as one that runs can.
//! Either then objects there, so that it is not vouched for. The file trails by a moment, so only one
//! that its process sealed as it ended can show that nothing is lost.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{Builder, sleep};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use surefoot_coordinator::roll_call::{StoreCheck, remembers};
use surefoot_coordinator::{Coordinator, Versions};
use surefoot_game::Game;
use surefoot_node::RecoveredExt;
use surefoot_node::disk::Recovered;
use surefoot_node::map::{Incarnation, Member, ServerId};
use surefoot_service::Failures;
use surefoot_service::file::replace;

use crate::config::Config;
use crate::founding::{OLD_COORDINATOR, forgotten_epoch};
use crate::hub::Hub;

const RETIRED: &str = "retired/";
const LEFT: &str = "left/";
const WORKER: &str = "worker/";
const SAVE_EVERY: Duration = Duration::from_millis(250);
const BOOKMARK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct VersionsFile {
    id: ServerId,
    file: PathBuf,
    coordinator: Coordinator,
    saved: Arc<Mutex<Contents>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Contents {
    /// Nothing that a process saw before the coordinator was vouched for is here. It acted on none of
    /// that, and must not object to the latest data after it has run on an old copy.
    versions: Versions,
    /// Of the process that wrote this. 0 before the server's first start.
    incarnation: u32,
    /// Whether `versions` has all that this server had seen when that process ended.
    is_sealed: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Format {
    WithDigest(Contents, String),
    /// Earlier releases wrote this.
    Plain(Versions),
}

impl VersionsFile {
    /// Fails if the coordinator lacks a write that this server knows of. It must come
    /// before a worker is given `replicas`, since a leader would have those replaced.
    pub fn check<G: Game>(
        config: &Config,
        cluster: u64,
        coordinator: &Coordinator,
        mut replicas: impl Iterator<Item = Recovered> + Clone,
    ) -> Result<VersionsFile> {
        let (id, file) = (config.id, file_in(&config.data, cluster));
        let saved = read(&file, |versions| {
            // Such a file was saved once more as the disks were sealed.
            let incarnation = versions.get(&format!("member/{}", id.0)).copied().unwrap_or(0);
            let is_sealed =
                replicas.clone().all(|it| it.sealed_by == Some(Incarnation(incarnation)));
            Contents { versions, incarnation, is_sealed }
        })?;
        // The file trails the replicas a little, and may be missing.
        let lost = coordinator.catch_up_and_find_lost_write(id, &saved.versions)?.or_else(|| {
            replicas.find_map(|replica| {
                let (shard, epoch) = (replica.shard, replica.last_epoch::<G>()?);
                let (_, granted) = coordinator.read(|map| map.granted(shard));
                (epoch > granted).then(|| format!("epoch {} of shard {}", epoch.0, shard.0))
            })
        });
        if let Some(lost) = lost {
            if let Err(error) = coordinator.set_objection(id, true) {
                tracing::error!("cannot warn the other servers: {error:#}");
            }
            bail!(
                "the coordinator lacks {lost}, which this server has seen. If `surefoot status` \
                 finds no fault with the coordinator, this disk is a clone's, or from a history that \
                 was given up: move the `data` directory aside. Otherwise the coordinator has gone \
                 back. {OLD_COORDINATOR}"
            );
        }
        coordinator.set_objection(id, false)?;
        Ok(VersionsFile {
            id,
            file,
            coordinator: coordinator.clone(),
            saved: Arc::new(saved.into()),
        })
    }

    /// Registers this process by `register`, breaks the last one's seal, and begins the roll call.
    pub fn join(&self, register: impl Fn() -> Result<Member>) -> Result<Member> {
        let mut saved = self.saved.lock();
        let before = self.coordinator.read(|map| map.members.get(&self.id).cloned());
        let mut me = register()?;
        // The last process may have registered with an old copy of the coordinator.
        while me.incarnation.0 <= saved.incarnation {
            me = register()?;
        }
        let sealed_by = saved.is_sealed.then_some(Incarnation(saved.incarnation));
        let remembers = remembers(me.incarnation, sealed_by, before.as_ref());
        (saved.incarnation, saved.is_sealed) = (me.incarnation.0, false);
        // A disk that takes no file takes no replica either, so that need not end the server.
        if write(&self.file, &saved).is_err() && self.file.exists() {
            fs::remove_file(&self.file).with_context(|| self.file.display().to_string())?;
        }
        self.coordinator.begin_roll_call(&me, remembers)?;
        Ok(me)
    }

    /// Saves soon after each change, and objects if the coordinator ever goes back.
    pub fn keep_fresh(&self, hub: &Arc<Hub>) -> Result<()> {
        let (ours, hub) = (self.clone(), hub.clone());
        Builder::new().name("seen".into()).spawn(move || ours.keep_saving())?;
        Builder::new().name("bookmark".into()).spawn(move || {
            check_store_until_vouched(&hub);
            keep_bookmarking(&hub);
            object_once_behind(&hub);
        })?;
        Ok(())
    }

    fn keep_saving(&self) {
        let (mut failures, mut saved_for) = (Failures::default(), None);
        loop {
            sleep(SAVE_EVERY);
            let seen = Some((self.coordinator.changes(), self.coordinator.was_ever_vouched_for()));
            if seen == saved_for {
                continue;
            }
            match self.save(|| (self.coordinator.versions_for(self.id), false)) {
                Ok(()) => {
                    failures.clear();
                    saved_for = seen;
                }
                Err(error) if failures.is_new(&error) => tracing::warn!("{error:#}"),
                Err(_) => {}
            }
        }
    }

    /// For a process that is ending. It sees nothing more of the coordinator.
    pub fn seal(&self) -> Result<()> {
        self.save(|| self.coordinator.stop_following(self.id))
            .context("this server will not be able to vouch for the coordinator")
            .inspect_err(|error| tracing::error!("{error:#}"))
    }

    /// `look` gives the versions, and whether to seal them.
    fn save(&self, look: impl FnOnce() -> (Versions, bool)) -> Result<()> {
        let mut saved = self.saved.lock();
        let (mut versions, seals) = look();
        // The coordinator has no such keys, and version 0 claims no write.
        self.coordinator.read(|map| {
            versions.extend(map.retired.iter().map(|it| (format!("{RETIRED}{}", it.0), 0)));
            for Member { id, incarnation, workers, departures, .. } in map.members.values() {
                let left = format!("{LEFT}{}.{}", id.0, incarnation.0);
                versions.extend(departures.has_left.then_some((left, 0)));
                versions.extend((0..workers.len()).map(|it| (format!("{WORKER}{}.{it}", id.0), 0)));
            }
        });
        if !self.coordinator.was_ever_vouched_for() {
            versions = saved.versions.clone();
        }
        let now = Contents { versions, is_sealed: seals || saved.is_sealed, ..*saved };
        if now != *saved {
            write(&self.file, &now)?;
            *saved = now;
        }
        Ok(())
    }
}

/// What a disk knows of a member. Of two such, the greater is the later.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KnownMember {
    pub is_retired: bool,
    version: u32,
    pub has_left: bool,
    /// Earlier releases did not note it.
    pub workers: Option<usize>,
}

/// The members of `cluster` that the server with this `data` directory had heard of.
pub fn members(data: &Path, cluster: u64) -> Result<BTreeMap<ServerId, KnownMember>> {
    let versions = read(&file_in(data, cluster), unsealed)?.versions;
    let member = |(key, &version): (&String, &u32)| {
        let id: u16 = key.strip_prefix("member/")?.parse().ok()?;
        let is_retired = versions.contains_key(&format!("{RETIRED}{id}"));
        let has_left = versions.contains_key(&format!("{LEFT}{id}.{version}"));
        let has_worker = |index: &usize| versions.contains_key(&format!("{WORKER}{id}.{index}"));
        let workers = (0..).take_while(has_worker).last().map(|last| last + 1);
        Some((ServerId(id), KnownMember { is_retired, version, has_left, workers }))
    };
    Ok(versions.iter().filter_map(member).collect())
}

fn unsealed(versions: Versions) -> Contents {
    Contents { versions, ..Contents::default() }
}

fn file_in(data: &Path, cluster: u64) -> PathBuf {
    data.join(format!("coordinator-{cluster:016x}.json"))
}

fn write(file: &Path, contents: &Contents) -> Result<()> {
    let bytes = serde_json::to_vec(&(contents, digest(contents)?))?;
    replace(file, &bytes).with_context(|| format!("cannot write {}", file.display()))
}

/// A damaged file neither objects nor vouches. A server that has never started has seen nothing.
fn read(file: &Path, upgrade: impl FnOnce(Versions) -> Contents) -> Result<Contents> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok(Contents { is_sealed: true, ..Contents::default() });
        }
        other => other.with_context(|| file.display().to_string())?,
    };
    Ok(match serde_json::from_slice(&bytes) {
        Ok(Format::WithDigest(contents, saved)) if saved == digest(&contents)? => contents,
        Ok(Format::Plain(versions)) => upgrade(versions),
        _ => {
            tracing::error!(file = %file.display(), "ignoring a damaged file");
            Contents::default()
        }
    })
}

fn digest(contents: &Contents) -> Result<String> {
    Ok(blake3::hash(&serde_json::to_vec(contents)?).to_string())
}

/// The disks may have been put back together with the coordinator, and then only the store can tell.
fn check_store_until_vouched(Hub { coordinator, store, cluster, .. }: &Hub) {
    while !coordinator.was_ever_vouched_for() && !coordinator.is_given_up() {
        // What the store has said stands while it is away.
        if let Some(found) =
            store.describe().ok().flatten().filter(|it| it.cluster.id == cluster.id)
        {
            coordinator.note_store_check(match forgotten_epoch(coordinator, &found) {
                Some(_) => StoreCheck::KnowsBetter,
                None => StoreCheck::Agrees,
            });
        }
        sleep(SAVE_EVERY);
    }
}

fn keep_bookmarking(Hub { coordinator, me, .. }: &Hub) {
    let mut marked = Versions::new();
    while !coordinator.is_given_up() {
        let versions = coordinator.versions();
        if versions != marked && coordinator.is_reachable() && coordinator.bookmark(me.id).is_ok() {
            marked = versions;
        }
        sleep(BOOKMARK_EVERY);
    }
}

/// Our own connection takes no more writes, so this looks through new ones. It looks twice, since
/// an operator may be in the middle of copying the latest data back.
fn object_once_behind(hub: &Hub) {
    let (seen, mut was_behind) = (hub.coordinator.versions_for(hub.me.id), false);
    loop {
        let behind = reconnect(hub).filter(|it| it.lost_write(&seen).is_some());
        if let Some(coordinator) = behind.as_ref().filter(|_| was_behind)
            && coordinator.set_objection(hub.me.id, true).is_ok()
        {
            return tracing::error!("the coordinator has lost writes. {OLD_COORDINATOR}");
        }
        was_behind = behind.is_some();
        sleep(if was_behind { SAVE_EVERY } else { BOOKMARK_EVERY });
    }
}

/// A connection to what is now in the coordinator's place, if that holds this cluster.
fn reconnect(hub: &Hub) -> Option<Coordinator> {
    let config = &hub.config.coordinator;
    if let Some(dir) = &config.dir {
        // Connecting would make a new log in an empty one.
        fs::read_dir(dir).ok()?.next()?.ok()?;
    }
    let password = hub.secrets.read().etcd_password.clone();
    let found = Coordinator::connect(config, password.as_deref()).ok()?;
    found
        .read(|map| map.cluster.as_ref().is_some_and(|it| it.id == hub.cluster.id))
        .then_some(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_any_bit_flipped_neither_objects_nor_vouches() {
        let dir = tempfile::tempdir().unwrap();
        let (file, versions) = (file_in(dir.path(), 1), Versions::from([("member/1".into(), 1)]));
        let contents = Contents { versions, incarnation: 1, is_sealed: true };
        write(&file, &contents).unwrap();
        assert_eq!(read(&file, unsealed).unwrap(), contents);
        let sound = fs::read(&file).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut rotten = sound.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, rotten).unwrap();
            assert_eq!(read(&file, unsealed).unwrap(), Contents::default(), "bit {bit}");
        }
    }
}
