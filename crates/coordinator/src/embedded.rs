//! The coordinator for one machine: a log of compare-and-set requests in a shared file.
//!
//! Any process may be frozen or killed at any moment, so none holds a lock. The kernel orders
//! appends, and every process replays them to the same result. A log that has grown is ended by
//! one more line, and whoever reads that starts the next generation from a snapshot.
//!
//! Every line is written twice, since a line that has rotted looks like one that was torn. A
//! compare-and-set that is repeated changes nothing.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write as _};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::kv::Writes;
use crate::mirror::Mirror;
use crate::{Entry, Write};

/// A failover waits for this twice at most. Each look costs four system calls.
const POLL: Duration = Duration::from_millis(10);
const ROTATE_AFTER_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    /// Always and only the first, and its copy.
    Snapshot(Vec<Entry>),
    Writes(Vec<Write>),
    /// Nothing after this counts.
    #[serde(rename = "seal")]
    Rotate,
}

pub(crate) struct Log {
    dir: PathBuf,
    generation: u64,
    file: File,
    /// The end of the last whole line that was replayed.
    replayed_bytes: u64,
    /// The end of the first line, once it has been replayed.
    snapshot_bytes: Option<u64>,
    entries: BTreeMap<String, Entry>,
}

impl Log {
    /// Opens the newest generation, and removes the others.
    pub fn open(dir: &Path) -> Result<Log> {
        Log::open_newest(dir).with_context(|| format!("cannot use {}", dir.display()))
    }

    fn open_newest(dir: &Path) -> Result<Log> {
        fs::create_dir_all(dir)?;
        loop {
            let Some(generation) = generations(dir)?.pop() else {
                create(dir, 1, Vec::new())?;
                continue;
            };
            let file = match OpenOptions::new().read(true).append(true).open(path(dir, generation))
            {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                other => other?,
            };
            // A process that slept may have just made this generation a second time, after it was
            // removed. But the newest is never removed, so then there is a newer one.
            let mut older = generations(dir)?;
            if older.pop() == Some(generation) {
                File::open(dir)?.sync_all()?;
                older.into_iter().for_each(|old| drop(fs::remove_file(path(dir, old))));
                let (dir, entries) = (dir.to_owned(), BTreeMap::new());
                return Ok(Log {
                    dir,
                    generation,
                    file,
                    replayed_bytes: 0,
                    snapshot_bytes: None,
                    entries,
                });
            }
        }
    }

    pub async fn run(mut self, mirror: Arc<Mirror>, mut writes: Writes) -> Result<()> {
        loop {
            let name = path(&self.dir, self.generation);
            self.catch_up(&mirror).with_context(|| format!("cannot use {}", name.display()))?;
            mirror.set_connected(true);
            let batch = match tokio::time::timeout(POLL, writes.next_batch(&mirror)).await {
                Ok(None) => return Ok(()),
                Ok(Some(batch)) if !batch.is_empty() => batch,
                // An empty batch finds out when a full disk has room again.
                _ if mirror.refuses_writes() => Vec::new(),
                _ => continue,
            };
            let appended = self.append(batch).with_context(|| name.display().to_string());
            mirror.note_refusal(appended.as_ref().err());
        }
    }

    fn append(&mut self, batch: Vec<Write>) -> Result<()> {
        let mut bytes = encode(&Line::Writes(batch))?;
        if self.replayed_bytes - self.snapshot_bytes.unwrap_or(0) > ROTATE_AFTER_BYTES {
            bytes.extend(encode(&Line::Rotate)?);
        }
        // One call, or another process's line could land in the middle.
        ensure!(self.file.write(&bytes)? == bytes.len(), "the write was cut short");
        Ok(())
    }

    fn catch_up(&mut self, mirror: &Mirror) -> Result<()> {
        loop {
            // Asked first, because a log is rightly removed once it is rotated.
            let is_in_place = self.is_in_place()?;
            if !self.replay(mirror)? {
                ensure!(is_in_place, "it has been deleted, or restored from a copy");
                return Ok(());
            }
            create(&self.dir, self.generation + 1, self.entries.values().cloned().collect())?;
            *self = Log::open(&self.dir)?;
        }
    }

    /// Whether a process that started now would read all that we have.
    fn is_in_place(&self) -> Result<bool> {
        let (ours, found) = match fs::metadata(path(&self.dir, self.generation)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            found => (self.file.metadata()?, found?),
        };
        let is_ours = (found.dev(), found.ino()) == (ours.dev(), ours.ino());
        Ok(is_ours && found.len() >= self.replayed_bytes)
    }

    /// Replays and publishes the new lines. Returns whether it came to the line that ends the log.
    fn replay(&mut self, mirror: &Mirror) -> Result<bool> {
        let mut bytes = Vec::new();
        self.file.seek(SeekFrom::Start(self.replayed_bytes))?;
        self.file.read_to_end(&mut bytes)?;
        let (mut changes, mut rotated) = (Vec::new(), false);
        for line in bytes.split_inclusive(|&byte| byte == b'\n').filter(|it| it.ends_with(b"\n")) {
            self.replayed_bytes += line.len() as u64;
            match decode(line) {
                // Its writer was killed, or the power failed, before anyone acted on it. Or else it
                // has rotted, and its copy stands for it.
                None => {}
                Some(Line::Snapshot(entries)) => {
                    self.snapshot_bytes = Some(self.replayed_bytes);
                    self.entries = entries.iter().map(|it| (it.key.clone(), it.clone())).collect();
                    changes = entries;
                }
                Some(Line::Writes(writes)) => self.apply(writes, &mut changes)?,
                Some(Line::Rotate) => {
                    rotated = true;
                    break;
                }
            }
        }
        ensure!(self.snapshot_bytes.is_some(), "it is damaged: its snapshot does not read");
        if rotated || !changes.is_empty() {
            // The writer may not have synced. An epoch that was used must outlast a power cut.
            self.file.sync_data()?;
            mirror.publish(changes);
        }
        Ok(rotated)
    }

    fn apply(&mut self, writes: Vec<Write>, changes: &mut Vec<Entry>) -> Result<()> {
        for Write { key, expected, value } in writes {
            let version = self.entries.get(&key).map_or(0, |entry| entry.version);
            if expected > version {
                bail!("it is damaged: version {expected} of `{key}` is missing");
            } else if expected == version {
                let entry = Entry { key: key.clone(), version: version + 1, value };
                changes.push(entry.clone());
                self.entries.insert(key, entry);
            }
        }
        Ok(())
    }
}

fn path(dir: &Path, generation: u64) -> PathBuf {
    dir.join(format!("log-{generation}"))
}

/// Those that exist, oldest first.
fn generations(dir: &Path) -> Result<Vec<u64>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        found.extend(name.to_str().and_then(|it| it.strip_prefix("log-")?.parse::<u64>().ok()));
    }
    found.sort_unstable();
    Ok(found)
}

/// Makes a generation appear whole, unless another process has, with the same contents.
fn create(dir: &Path, generation: u64, entries: Vec<Entry>) -> Result<()> {
    let mut draft = surefoot_service::file::Draft::of(&path(dir, generation))?;
    draft.write_all(&encode(&Line::Snapshot(entries))?)?;
    match draft.create() {
        Err(failed) if failed.kind() != ErrorKind::AlreadyExists => Err(failed.into()),
        _ => Ok(()),
    }
}

/// The line and its copy. The leading newline ends whatever half a line a killed writer has left.
fn encode(line: &Line) -> Result<Vec<u8>> {
    let json = serde_json::to_string(line)?;
    Ok(format!("\n{:08x} {json}\n", crc32fast::hash(json.as_bytes())).repeat(2).into_bytes())
}

fn decode(line: &[u8]) -> Option<Line> {
    let (checksum, json) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
    let intact = u32::from_str_radix(checksum, 16) == Ok(crc32fast::hash(json.as_bytes()));
    serde_json::from_str(json).ok().filter(|_| intact)
}
