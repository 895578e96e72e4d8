//! The cold store: offline players in an embedded B-tree, and the thread that serves it.
//!
//! It is given only frames that the journal has synced. It commits whole frames, now and then,
//! together with the number of the last one; after a crash the journal replays the rest.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::ops::{Bound, RangeInclusive};
use std::path::Path;
use std::sync::atomic::Ordering::Release;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use surefoot_game::SessionId;
use surefoot_node::disk::{Batch, Event, Evicted, Lineage, Op};
use surefoot_wire::ShardId;

use crate::directory::Directory;
use crate::error::{Fault, damage};
use crate::segment::{FrameNumber, Stamp, take};
use crate::shared::Shared;

type Key = (u16, u32, u64);

/// (shard, lineage, session) to `crc:u32 version:u128 bytes..`. The library checks its own checksums only
/// on opening, so ours guards against a page that goes bad while we run.
const PLAYERS: TableDefinition<Key, &[u8]> = TableDefinition::new("players");
/// The directory's stamp, to the last frame that is in `PLAYERS`.
const PROGRESS: TableDefinition<u64, u64> = TableDefinition::new("progress");

/// Only the top of the tree is read often, and the kernel caches the rest.
const CACHE_BYTES: usize = 512 << 10;

/// The part of one synced frame that concerns the cold store.
pub(crate) struct Job {
    pub frame: FrameNumber,
    pub batch: Batch,
}

pub(crate) fn is_change(op: &Op) -> bool {
    matches!(
        op,
        Op::Evict { .. } | Op::Forget { .. } | Op::CopyColdStore { .. } | Op::SetAside { .. }
    )
}

/// Copies out the ops that concern the cold store, so that the far larger log need not wait for it.
pub(crate) fn excerpt(batches: &[Batch]) -> Batch {
    let mut excerpt = Batch::default();
    for Batch { ops, bytes: source, .. } in batches {
        for op in ops.iter().filter(|op| !matches!(op, Op::Checkpoint { .. } | Op::Append { .. })) {
            let mut op = op.clone();
            if let Op::Evict { bytes, .. } | Op::SetAside { bytes, .. } = &mut op {
                let start = excerpt.bytes.len();
                excerpt.bytes.extend_from_slice(&source[bytes.clone()]);
                *bytes = start..excerpt.bytes.len();
            }
            excerpt.ops.push(op);
        }
    }
    excerpt
}

pub(crate) struct ColdStore {
    database: Database,
    stamp: Stamp,
}

impl ColdStore {
    pub fn create(path: &Path, stamp: Stamp) -> Result<(), Fault> {
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create(path).map_err(fault)?;
        let cold_store = Self { database, stamp };
        cold_store.commit(cold_store.begin()?, FrameNumber(0))
    }

    /// Verifies every page, and returns the cold store with the last frame that it holds.
    pub fn open(path: &Path, stamp: Stamp) -> Result<(Self, FrameNumber), Fault> {
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = builder.open(path).map_err(fault)?;
        let progress = database.begin_read().map_err(fault)?.open_table(PROGRESS).map_err(fault)?;
        match progress.get(stamp.0).map_err(fault)?.map(|frame| frame.value()) {
            Some(frame) => Ok((Self { database, stamp }, FrameNumber(frame))),
            None => damage("the cold store belongs to another journal"),
        }
    }

    pub fn begin(&self) -> Result<WriteTransaction, Fault> {
        self.database.begin_write().map_err(fault)
    }

    pub fn commit(&self, transaction: WriteTransaction, frame: FrameNumber) -> Result<(), Fault> {
        let mut progress = transaction.open_table(PROGRESS).map_err(fault)?;
        progress.insert(self.stamp.0, frame.0).map_err(fault)?;
        drop(progress);
        transaction.commit().map_err(fault)
    }

    /// Runs until the journal thread ends. Reads go through the open transaction, which is how
    /// they see evictions that are not yet committed.
    pub fn run(self, shared: &Shared, jobs: &Receiver<Job>) -> Result<(), Fault> {
        while let Ok(first) = jobs.recv() {
            let began = Instant::now();
            let transaction = self.begin()?;
            let mut players = Players::open(&transaction, &shared.directory)?;
            let mut changed = None;
            let mut next = Some(first);
            while let Some(Job { frame, batch }) = next {
                for op in &batch.ops {
                    changed = is_change(op).then_some(frame).or(changed);
                    if let Some(answer) = players.apply(op, &batch.bytes)? {
                        shared.emit(answer);
                    }
                }
                shared.take_off_backlog(&batch);
                let left = shared.options.cold_store_commit_interval.checked_sub(began.elapsed());
                next = left.and_then(|left| jobs.recv_timeout(left).ok());
            }
            drop(players);
            if let Some(frame) = changed {
                self.commit(transaction, frame)?;
                shared.in_cold_store.store(frame.0, Release);
            }
        }
        self.database.close().map_err(fault)
    }
}

/// The table of players, within one transaction.
pub(crate) struct Players<'t> {
    table: redb::Table<'t, Key, &'static [u8]>,
    directory: &'t Directory,
}

impl<'t> Players<'t> {
    pub fn open(
        transaction: &'t WriteTransaction,
        directory: &'t Directory,
    ) -> Result<Self, Fault> {
        Ok(Self { table: transaction.open_table(PLAYERS).map_err(fault)?, directory })
    }

    /// Carries out an op whose range lies in `source`, and returns the answer if it was a read.
    pub fn apply(&mut self, op: &Op, source: &[u8]) -> Result<Option<Event>, Fault> {
        match *op {
            Op::Checkpoint { .. } | Op::Append { .. } => {}
            Op::CopyColdStore { shard, from, to } => self.copy(shard, from, to)?,
            Op::Forget { shard, lineage } => {
                let all = (shard.0, lineage.0, 0)..=(shard.0, lineage.0, u64::MAX);
                self.table.retain_in(all, |_, _| false).map_err(fault)?;
            }
            Op::SetAside { shard, ref bytes } => {
                self.set_aside(shard, &source[bytes.clone()])?;
                self.table.retain_in(keys_of(shard), |_, _| false).map_err(fault)?;
            }
            Op::Evict { shard, lineage, session, version, ref bytes } => {
                self.evict((shard.0, lineage.0, session.0), version, &source[bytes.clone()])?;
            }
            Op::Fetch { read, shard, lineage, session } => {
                let found = self.scan((shard, lineage), Bound::Included(session), session, 1)?;
                return Ok(Some(Event::Read(read, found)));
            }
            Op::Scan { read, shard, lineage, after, limit } => {
                let from = after.map_or(Bound::Included(SessionId(0)), Bound::Excluded);
                let found = self.scan((shard, lineage), from, SessionId(u64::MAX), limit)?;
                return Ok(Some(Event::Read(read, found)));
            }
        }
        Ok(None)
    }

    /// Writes `copy`, and each of the shard's players as `lineage:u32 session:u64 length:u32 record..`.
    /// If a crash comes before the cold store commits, the journal's replay writes them once more.
    fn set_aside(&self, shard: ShardId, copy: &[u8]) -> Result<(), Fault> {
        let kept_in = self.directory.new_place_aside()?;
        let create = |kind| File::create(kept_in.join(format!("shard-{}.{kind}", shard.0)));
        let (mut copy_file, mut players) = (create("copy")?, BufWriter::new(create("players")?));
        copy_file.write_all(copy)?;
        for entry in self.table.range(keys_of(shard)).map_err(fault)? {
            let (key, record) = entry.map_err(fault)?;
            let (_, lineage, session) = key.value();
            players.write_all(&lineage.to_le_bytes())?;
            players.write_all(&session.to_le_bytes())?;
            players.write_all(&(record.value().len() as u32).to_le_bytes())?;
            players.write_all(record.value())?;
        }
        players.flush()?;
        for file in [&copy_file, players.get_ref(), &File::open(&kept_in)?] {
            file.sync_all()?;
        }
        tracing::error!(shard = shard.0, kept_in = %kept_in.display(), "set a copy aside");
        Ok(())
    }

    fn evict(&mut self, key: Key, version: u128, bytes: &[u8]) -> Result<(), Fault> {
        if let Some(held) = self.table.get(key).map_err(fault)?
            && decode(key, held.value())?.0 >= version
        {
            return Ok(());
        }
        let crc = checksum(key, version, bytes);
        let record = [&crc.to_le_bytes()[..], &version.to_le_bytes(), bytes].concat();
        self.table.insert(key, record.as_slice()).map(drop).map_err(fault)
    }

    /// One player at a time, since the table cannot be written while it is being read.
    fn copy(&mut self, shard: ShardId, from: Lineage, to: Lineage) -> Result<(), Fault> {
        let mut next = Bound::Included((shard.0, from.0, 0));
        let last = Bound::Included((shard.0, from.0, u64::MAX));
        loop {
            let entry =
                self.table.range((next, last)).map_err(fault)?.next().transpose().map_err(fault)?;
            let entry = entry.map(|(key, record)| (key.value(), record.value().to_vec()));
            let Some((key, record)) = entry else { return Ok(()) };
            let (version, bytes) = decode(key, &record)?;
            self.evict((shard.0, to.0, key.2), version, bytes)?;
            next = Bound::Excluded(key);
        }
    }

    fn scan(
        &self,
        (shard, lineage): (ShardId, Lineage),
        from: Bound<SessionId>,
        through: SessionId,
        limit: usize,
    ) -> Result<Vec<Evicted>, Fault> {
        let key = |session: SessionId| (shard.0, lineage.0, session.0);
        let range = (from.map(key), Bound::Included(key(through)));
        let mut found = Vec::new();
        for entry in self.table.range(range).map_err(fault)?.take(limit) {
            let (key, record) = entry.map_err(fault)?;
            let (version, bytes) = decode(key.value(), record.value())?;
            found.push(Evicted {
                session: SessionId(key.value().2),
                version,
                bytes: bytes.to_vec(),
            });
        }
        Ok(found)
    }
}

fn keys_of(shard: ShardId) -> RangeInclusive<Key> {
    (shard.0, 0, 0)..=(shard.0, u32::MAX, u64::MAX)
}

fn checksum((shard, lineage, session): Key, version: u128, bytes: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    for part in [
        &shard.to_le_bytes()[..],
        &lineage.to_le_bytes(),
        &session.to_le_bytes(),
        &version.to_le_bytes(),
        bytes,
    ] {
        crc.update(part);
    }
    crc.finalize()
}

fn decode(key: Key, mut record: &[u8]) -> Result<(u128, &[u8]), Fault> {
    let crc = take(&mut record).map(u32::from_le_bytes);
    match take(&mut record).map(u128::from_le_bytes) {
        Some(version) if crc == Some(checksum(key, version, record)) => Ok((version, record)),
        _ => damage(format!("the cold store's record of session {} fails its checksum", key.2)),
    }
}

/// The library reports a missing, short or unrecognisable file as an I/O error.
fn fault(error: impl Into<redb::Error>) -> Fault {
    use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match error.into() {
        redb::Error::Io(error)
            if !matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) =>
        {
            Fault::Io(error)
        }
        error => Fault::Damage(format!("the cold store cannot be read: {error}")),
    }
}
