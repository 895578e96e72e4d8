//! Drives a disk as a worker would, and copies its files as a crash would leave them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use surefoot_disk::{Disk, Options};
use surefoot_types::disk::{Batch, BatchNumber, Event, Recovered};
use tempfile::TempDir;

pub const IDENTITY: &str = "cluster a, server 1, worker 0";

pub struct Rig {
    pub disk: Disk,
    recovered: Vec<Recovered>,
    submitted: BatchNumber,
}

impl Rig {
    /// With segments of a few frames, so that short tests reuse them.
    pub fn open(dir: &Path) -> Self {
        Self::open_with(dir, Options { segment_bytes: 32 << 10, ..Options::default() })
    }

    pub fn open_with(dir: &Path, options: Options) -> Self {
        let (disk, held) = Disk::open_with(dir, IDENTITY, options).unwrap();
        let recovered = held.shards().map(Result::unwrap).collect();
        Self { disk, recovered, submitted: BatchNumber(0) }
    }

    pub fn submit(&mut self, batch: &Batch) {
        self.submitted.0 += 1;
        self.disk.submit(Batch { number: self.submitted, ..batch.clone() });
    }

    pub fn next_event(&mut self) -> Event {
        let started = Instant::now();
        loop {
            if let Some(event) = self.disk.poll() {
                return event;
            }
            assert!(started.elapsed() < Duration::from_secs(60), "the disk is silent");
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Submits batches, and waits until all are synced.
    pub fn run(&mut self, batches: &[Batch]) {
        let mut synced = self.submitted;
        batches.iter().for_each(|batch| self.submit(batch));
        while synced < self.submitted {
            match self.next_event() {
                Event::Synced(number) => {
                    assert!(synced < number && number <= self.submitted);
                    synced = number;
                }
                Event::Full => panic!("the disk is full"),
                Event::Failed(reason) => panic!("{reason}"),
            }
        }
    }

    /// What the disk held when it was opened.
    pub fn contents(&self) -> Vec<Recovered> {
        self.recovered.clone()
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
