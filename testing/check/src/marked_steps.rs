//! The offers that marked steps went by, from the files that servers write under `marked_steps`.
//!
//! An offer is sent only to a client that is there, and may be lost on the way. So no record of clients has all
//! that the fillers after a goodbye went by, or those during a partition.

use std::collections::{BTreeMap, HashMap, btree_map};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::Mutex;

use surefoot_game::SessionId;
use surefoot_wire::codec::Reader;
use surefoot_wire::offer::read_marked_step;

/// Follows the files of one folder as they grow, for any number of [`Audit`](crate::Audit)s.
pub struct MarkedSteps {
    folder: PathBuf,
    read: Mutex<ReadSoFar>,
}

#[derive(Default)]
struct ReadSoFar {
    /// Each with the start of a step that was still being written.
    files: BTreeMap<PathBuf, (File, Vec<u8>)>,
    untaken: HashMap<SessionId, Vec<u8>>,
}

impl MarkedSteps {
    /// The folder need not exist yet.
    pub fn new(folder: PathBuf) -> MarkedSteps {
        MarkedSteps { folder, read: Mutex::default() }
    }

    /// The session's steps that have been written since the last call for it, as the wire codes them.
    pub(crate) fn take(&self, session: SessionId) -> Vec<u8> {
        let mut read = self.read.lock().expect("no reader panics");
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            // What cannot be read leaves its states undecided, which fails the run.
            read.follow(entry.path()).ok();
        }
        read.untaken.remove(&session).unwrap_or_default()
    }
}

impl ReadSoFar {
    fn follow(&mut self, path: PathBuf) -> io::Result<()> {
        let (file, bytes) = match self.files.entry(path) {
            btree_map::Entry::Occupied(it) => it.into_mut(),
            btree_map::Entry::Vacant(it) => {
                let file = File::open(it.key())?;
                it.insert((file, Vec::new()))
            }
        };
        file.read_to_end(bytes)?;
        let (mut reader, mut start) = (Reader::new(bytes), 0);
        while let Ok((session, ..)) = read_marked_step(&mut reader) {
            let end = bytes.len() - reader.rest().len();
            self.untaken.entry(session).or_default().extend(&bytes[start..end]);
            start = end;
        }
        bytes.drain(..start);
        Ok(())
    }
}
