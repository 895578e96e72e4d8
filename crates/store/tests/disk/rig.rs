//! Drives a store as a worker would, and copies its files as a crash would leave them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use surefoot_node::disk::{Batch, BatchNumber, Event, Op, ReadId, Recovered};
use surefoot_store::{Options, Store};
use tempfile::TempDir;

use crate::model::{Contents, batch, vaults};

pub const IDENTITY: &str = "cluster a, server 1, worker 0";
pub const NEVER: Duration = Duration::from_secs(3600);

pub struct Rig {
    pub store: Store,
    recovered: Vec<Recovered>,
    submitted: BatchNumber,
}

impl Rig {
    /// With segments of a few frames, so that short tests reuse them.
    pub fn open(dir: &Path, cold_store_commit_interval: Duration) -> Self {
        let options =
            Options { segment_bytes: 32 << 10, cold_store_commit_interval, ..<_>::default() };
        Self::open_with(dir, options)
    }

    pub fn open_with(dir: &Path, options: Options) -> Self {
        let (store, recovered) = Store::open_with(dir, IDENTITY, options).unwrap();
        Self { store, recovered, submitted: BatchNumber(0) }
    }

    pub fn submit(&mut self, batch: &Batch) {
        self.submitted.0 += 1;
        self.store.submit(Batch { number: self.submitted, ..batch.clone() });
    }

    pub fn next_event(&mut self) -> Event {
        let started = Instant::now();
        loop {
            if let Some(event) = self.store.poll() {
                return event;
            }
            assert!(started.elapsed() < Duration::from_secs(60), "the store is silent");
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Submits batches, waits until all are synced and answered, and returns the answers.
    pub fn run(&mut self, batches: &[Batch]) -> Vec<Event> {
        let ops = batches.iter().flat_map(|batch| &batch.ops);
        let reads = ops.filter(|op| matches!(op, Op::Fetch { .. } | Op::Scan { .. })).count();
        let (mut synced, mut answers) = (self.submitted, Vec::new());
        batches.iter().for_each(|batch| self.submit(batch));
        while synced < self.submitted || answers.len() < reads {
            match self.next_event() {
                Event::Synced(number) => {
                    assert!(synced < number && number <= self.submitted);
                    synced = number;
                }
                Event::Failed(reason) => panic!("{reason}"),
                answer => answers.push(answer),
            }
        }
        answers
    }

    /// What the disk held when it was opened, if nothing has been submitted since.
    pub fn contents(&mut self) -> Contents {
        let scan = |(shard, lineage)| Op::Scan {
            read: ReadId(0),
            shard,
            lineage,
            after: None,
            limit: usize::MAX,
        };
        let answers = self.run(&[batch(vaults().map(scan).collect(), 0, 0)]);
        let players = answers.into_iter().map(|answer| match answer {
            Event::Read(_, players) => players,
            other => panic!("{other:?}"),
        });
        (self.recovered.clone(), players.collect())
    }
}

/// A directory's files, by name.
#[derive(Clone, PartialEq)]
pub struct Files(pub BTreeMap<String, Vec<u8>>);

impl Files {
    pub fn read(dir: &Path) -> Self {
        let files = fs::read_dir(dir).unwrap().map(Result::unwrap).filter(|it| it.path().is_file());
        let read = |it: fs::DirEntry| (it.file_name().into_string(), fs::read(it.path()).unwrap());
        Self(files.map(read).map(|(name, bytes)| (name.unwrap(), bytes)).collect())
    }

    pub fn restore(&self) -> TempDir {
        let dir = TempDir::new().unwrap();
        self.0.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
        dir
    }

    pub fn segments(&self) -> Vec<String> {
        self.0.keys().filter(|name| name.starts_with("journal-")).cloned().collect()
    }

    pub fn bytes(&mut self, name: &str) -> &mut Vec<u8> {
        self.0.get_mut(name).unwrap()
    }
}
