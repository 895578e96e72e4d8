//! The file in which a server notes the latest tip of the facts that it has helped to confirm, or heard
//! to be confirmed. It is needed only where shard 0 cannot tell: after a salvage, and without a cluster.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::Deserialize;
use surefoot_node::facts_head::Tip;
use surefoot_service::Failures;
use surefoot_service::file::replace;

use crate::hub::Hub;

pub(super) struct Note {
    file: PathBuf,
    tip: Mutex<Option<Tip>>,
    /// Whoever writes holds this. It says whether the file is known to have the present length.
    writing: Mutex<(bool, Failures)>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Noted {
    Tip(u64, u64),
    /// Releases up to 0.7 had no terms.
    Position(u64),
}

fn file_in(data: &Path, cluster: u64) -> PathBuf {
    data.join(format!("facts-{cluster:016x}.json"))
}

/// The tip that a server of `cluster` has noted in its `data` directory, if any.
pub fn noted_in(data: &Path, cluster: u64) -> std::io::Result<Option<Tip>> {
    match std::fs::read(file_in(data, cluster)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => Ok(Some(match serde_json::from_slice(&read?)? {
            Noted::Tip(term, position) => Tip { term, position },
            Noted::Position(position) => Tip { term: 0, position },
        })),
    }
}

impl Note {
    pub fn load(hub: &Hub) -> Note {
        let (data, cluster) = (&hub.config.data, hub.cluster.id);
        let file = file_in(data, cluster);
        let noted = noted_in(data, cluster)
            .inspect_err(|why| tracing::warn!("cannot read {}: {why}", file.display()));
        let note = Note { file, tip: noted.unwrap_or(None).into(), writing: Mutex::default() };
        // A server that has never run has forgotten nothing.
        if hub.me.incarnation.0 == 1 && hub.new_formats.are_allowed() {
            note.raise(Tip::default(), false);
        } else if hub.me.incarnation.0 == 1 && note.tip().is_none() {
            // In the form that the release before can read too.
            match replace(&note.file, b"0\n") {
                Ok(()) => *note.tip.lock() = Some(Tip::default()),
                Err(why) => tracing::warn!("cannot write {}: {why}", note.file.display()),
            }
        }
        note
    }

    pub fn tip(&self) -> Option<Tip> {
        *self.tip.lock()
    }

    /// See [`Host::note`](surefoot_facts::Host::note). It blocks.
    pub fn raise(&self, tip: Tip, again: bool) -> bool {
        let (is_whole, failures) = &mut *self.writing.lock();
        if self.tip() >= Some(tip) && !again {
            return true;
        }
        let tip = tip.max(self.tip().unwrap_or_default());
        let written = self.write(tip, *is_whole);
        *is_whole = written.is_ok();
        match written {
            Ok(()) => *self.tip.lock() = Some(tip),
            Err(why) if failures.is_new(&why) => {
                tracing::warn!("cannot write {}: {why:#}", self.file.display());
            }
            Err(_) => {}
        }
        *is_whole
    }

    fn write(&self, Tip { term, position }: Tip, is_whole: bool) -> anyhow::Result<()> {
        let line = format!("[{term:20}, {position:20}]\n");
        if !is_whole {
            return Ok(replace(&self.file, line.as_bytes())?);
        }
        // One sector is written whole. A new file would wait for the file system's journal, twice.
        let mut file = File::options().write(true).open(&self.file)?;
        file.write_all(line.as_bytes())?;
        Ok(file.sync_data()?)
    }
}
