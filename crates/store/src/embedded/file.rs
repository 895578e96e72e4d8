//! The one file of `surefoot store`: a redb database.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use redb::{Database, ReadableDatabase, ReadableTable, Table, TableDefinition, WriteTransaction};
use surefoot_facts::{Append, Page};
use surefoot_game::{Era, SessionId};
use surefoot_types::map::Cluster;
use surefoot_types::store::{
    Assignment, Description, Failure, PAGE_BYTES, Request, Row, Run, RunMark, Serial,
};
use surefoot_wire::Epoch;

use super::facts::{self, FactTables};
use super::unread_events::EventTable;
use crate::record::{GameHistory, OwnerRecord};
use crate::rules::{Outcome, Replacement, Span, admit, check_owner, written};

const FILE_NAME: &str = "players.redb";
const DRAFT_NAME: &str = "players.unfinished";
const FORMAT: u32 = 2;
const CACHE_BYTES: usize = 64 << 20;

/// One entry: the file's format, to the record of the cluster as JSON.
const CLUSTER: TableDefinition<u32, &str> = TableDefinition::new("cluster");
/// Each shard, to the era, epoch and number of its serial.
const SHARDS: TableDefinition<u16, (u32, u32, u64)> = TableDefinition::new("shards");
/// Each shard that has a mark, to that. A file that lacks the table gets it when it is opened.
const MARKS: TableDefinition<u16, u64> = TableDefinition::new("marks");
/// A shard and an ID, to a row and its checksum. The library checks its own checksums only on
/// opening, so ours guards against a page that goes bad afterwards.
const PLAYERS: TableDefinition<(u16, u64), &[u8]> = TableDefinition::new("players");

pub struct File {
    database: Database,
    /// Drawn each time that the file is opened.
    run: Run,
}

/// The tables, inside a transaction that changes them.
pub struct Changes<'a> {
    cluster: Table<'a, u32, &'static str>,
    shards: Table<'a, u16, (u32, u32, u64)>,
    marks: Table<'a, u16, u64>,
    players: Table<'a, (u16, u64), &'static [u8]>,
    facts: FactTables<'a>,
    pub events: EventTable<'a>,
    run: Run,
}

impl File {
    /// Verifies every page, because a damaged key would make a player look new.
    pub fn open(dir: &Path) -> Result<File> {
        fs::create_dir_all(dir)?;
        if !dir.join(FILE_NAME).try_exists()? {
            create(dir)?;
        }
        make_private(&dir.join(FILE_NAME))?;
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let file =
            File { database: builder.create(dir.join(FILE_NAME))?, run: Run(getrandom::u64()?) };
        file.change(|tables| read_cluster(&tables.cluster))?;
        fs::File::open(dir)?.sync_all()?;
        Ok(file)
    }

    /// Runs `work` in one transaction, and returns once that is durable. No reader sees it sooner.
    pub fn change<T>(&self, work: impl FnOnce(&mut Changes) -> Result<T>) -> Result<T> {
        let mut transaction = self.database.begin_write()?;
        // Otherwise the next start would take damage to the last commit for a torn write, and drop that commit.
        transaction.set_two_phase_commit(true);
        let outcome = work(&mut Changes::open(&transaction, self.run)?)?;
        transaction.commit()?;
        Ok(outcome)
    }

    pub fn read(&self, requests: &[Request]) -> Result<Vec<Outcome>> {
        let snapshot = self.database.begin_read()?;
        let owner = read_cluster(&snapshot.open_table(CLUSTER)?)?.map(|cluster| cluster.id);
        let (shards, marks) = (snapshot.open_table(SHARDS)?, snapshot.open_table(MARKS)?);
        let players = snapshot.open_table(PLAYERS)?;
        let read = |request: &Request| -> Result<Outcome> {
            let (shard, span) = (request.shard.0, Span::of(&request.op));
            if let Err(failure) =
                admit(request, (owner, self.run), read_shard(&shards, &marks, shard)?)
            {
                return Ok(Err(failure));
            }
            let (mut rows, mut bytes) = (Vec::new(), 0);
            for entry in players.range((shard, span.first)..=(shard, span.last))?.take(span.limit) {
                let (key, value) = entry?;
                let row = decode(key.value(), value.value());
                let row = row.unwrap_or_else(|| Row::damaged(SessionId(key.value().1)));
                bytes += row.bytes();
                rows.push(row);
                if bytes >= PAGE_BYTES {
                    break;
                }
            }
            Ok(Ok(rows))
        };
        let (mut outcomes, mut bytes) = (Vec::new(), 0);
        for request in requests {
            let outcome = read(request)?;
            bytes += outcome.iter().flatten().map(Row::bytes).sum::<usize>();
            outcomes.push(outcome);
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(outcomes)
    }

    pub fn count_versions(&self, shard: u16) -> Result<Vec<(u32, u64)>> {
        let (snapshot, mut counts) = (self.database.begin_read()?, BTreeMap::new());
        for entry in snapshot.open_table(PLAYERS)?.range((shard, 0)..=(shard, u64::MAX))? {
            let (key, value) = entry?;
            if let Some(row) = decode(key.value(), value.value()).filter(|it| it.state.is_some()) {
                *counts.entry(row.game_version).or_default() += 1;
            }
        }
        Ok(counts.into_iter().collect())
    }

    pub fn read_facts(&self, cluster: u64, after: u64) -> Result<Result<Page, Failure>> {
        let snapshot = self.database.begin_read()?;
        let owner = read_cluster(&snapshot.open_table(CLUSTER)?)?.map(|it| it.id);
        let page = facts::read(&snapshot, self.run, after)?;
        Ok(check_owner(Some(cluster), owner).map(|()| page))
    }

    pub fn describe(&self) -> Result<Option<Description>> {
        let snapshot = self.database.begin_read()?;
        let Some(cluster) = read_cluster(&snapshot.open_table(CLUSTER)?)? else { return Ok(None) };
        let (shards, marks) = (snapshot.open_table(SHARDS)?, snapshot.open_table(MARKS)?);
        let read = |shard| read_shard(&shards, &marks, shard)?.context("a shard has no serial");
        let (serials, marks) = (0..cluster.shards).map(read).collect::<Result<_>>()?;
        Ok(Some(Description { cluster, serials, marks, facts_position: 0, run: self.run }))
    }

    pub fn game_history(&self) -> Result<GameHistory> {
        let record = read_record(&self.database.begin_read()?.open_table(CLUSTER)?)?;
        Ok(record.map(|it| it.history).unwrap_or_default())
    }
}

/// The library sizes a file before it writes the header, so a kill could leave one that never opens.
fn create(dir: &Path) -> Result<()> {
    let (draft, lock) = (dir.join(DRAFT_NAME), fs::File::open(dir)?);
    lock.lock()?;
    if !dir.join(FILE_NAME).try_exists()? {
        make_private(&draft)?;
        fs::write(&draft, [])?;
        drop(Database::create(&draft)?);
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, dir.join(FILE_NAME))?;
    }
    Ok(())
}

/// Creates the file if there is none. It holds every offline player, and the shard key.
fn make_private(path: &Path) -> Result<()> {
    let file = fs::File::options().append(true).create(true).mode(0o600).open(path)?;
    if let Err(error) = file.set_permissions(fs::Permissions::from_mode(0o600)) {
        tracing::warn!("other users may be able to read {}: {error}", path.display());
    }
    Ok(())
}

impl<'a> Changes<'a> {
    fn open(transaction: &'a WriteTransaction, run: Run) -> Result<Self> {
        Ok(Changes {
            cluster: transaction.open_table(CLUSTER)?,
            shards: transaction.open_table(SHARDS)?,
            marks: transaction.open_table(MARKS)?,
            players: transaction.open_table(PLAYERS)?,
            facts: FactTables::open(transaction)?,
            events: EventTable::open(transaction)?,
            run,
        })
    }

    pub fn write(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        let owner = read_cluster(&self.cluster)?.map(|cluster| cluster.id);
        let write = |request: &Request| {
            let shard = request.shard.0;
            let held = read_shard(&self.shards, &self.marks, shard)?;
            if let Err(failure) = admit(request, (owner, self.run), held) {
                return Ok(Err(failure));
            }
            self.set_serial(shard, request.serial)?;
            self.marks.insert(shard, request.listed.mark.0)?;
            for row in written(request) {
                let key = (shard, row.session.0);
                let held = self.players.get(key)?.and_then(|it| decode(key, it.value()));
                if held.is_none_or(|held| row.supersedes(&held)) {
                    self.players.insert(key, &*encode(row)?)?;
                }
            }
            Ok(Ok(Vec::new()))
        };
        requests.iter().map(write).collect()
    }

    pub fn assign(&mut self, assignment: &Assignment) -> Result<Result<(), Failure>> {
        let Assignment { from, to, shards, era, .. } = assignment;
        let owner = read_cluster(&self.cluster)?.map(|cluster| cluster.id);
        if let Err(failure) = check_owner(*from, owner) {
            return Ok(Err(failure));
        }
        let record = OwnerRecord::following(read_record(&self.cluster)?, assignment);
        self.cluster.insert(FORMAT, &*serde_json::to_string(&record)?)?;
        if from.is_none() {
            (0..to.shards).try_for_each(|shard| self.set_serial(shard, Serial::default()))?;
        }
        for shard in shards {
            if read_serial(&self.shards, shard.0)?.is_some_and(|last| last.era < *era) {
                self.set_serial(shard.0, Serial::first_of(*era))?;
                self.marks.remove(shard.0)?;
            }
        }
        Ok(Ok(()))
    }

    pub fn replace(&mut self, page: &Replacement) -> Result<Result<(), Failure>> {
        let (shard, owner) = (page.shard.0, read_cluster(&self.cluster)?.map(|it| it.id));
        if (owner, read_serial(&self.shards, shard)?) != (Some(page.cluster), Some(page.expected)) {
            return Ok(Err(Failure::Superseded));
        }
        self.players.retain_in((shard, page.first)..=(shard, page.last), |_, _| false)?;
        for row in &page.rows {
            self.players.insert((shard, row.session.0), &*encode(row)?)?;
        }
        self.set_serial(shard, page.serial).map(Ok)
    }

    pub fn append_facts(&mut self, append: &Append) -> Result<Result<(), Failure>> {
        match read_cluster(&self.cluster)?.is_some_and(|it| it.id == append.cluster) {
            true => self.facts.append(self.run, append),
            false => Ok(Err(Failure::Superseded)),
        }
    }

    fn set_serial(&mut self, shard: u16, serial: Serial) -> Result<()> {
        self.shards.insert(shard, (serial.era.0, serial.epoch.0, serial.number))?;
        Ok(())
    }
}

fn read_cluster(table: &impl ReadableTable<u32, &'static str>) -> Result<Option<Cluster>> {
    Ok(read_record(table)?.map(|it| it.cluster))
}

fn read_record(table: &impl ReadableTable<u32, &'static str>) -> Result<Option<OwnerRecord>> {
    let Some((format, record)) = table.first()? else { return Ok(None) };
    let format = format.value();
    ensure!(format == FORMAT, "it has format {format}, and this build reads only {FORMAT}");
    Ok(Some(serde_json::from_str(record.value())?))
}

fn read_serial(
    shards: &impl ReadableTable<u16, (u32, u32, u64)>,
    shard: u16,
) -> Result<Option<Serial>> {
    let serial = |(era, epoch, number)| Serial { era: Era(era), epoch: Epoch(epoch), number };
    Ok(shards.get(shard)?.map(|it| serial(it.value())))
}

fn read_shard(
    shards: &impl ReadableTable<u16, (u32, u32, u64)>,
    marks: &impl ReadableTable<u16, u64>,
    shard: u16,
) -> Result<Option<(Serial, RunMark)>> {
    let mark = RunMark(marks.get(shard)?.map_or(0, |it| it.value()));
    Ok(read_serial(shards, shard)?.map(|serial| (serial, mark)))
}

fn encode(row: &Row) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_stdvec(row)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(bytes)
}

fn decode((shard, id): (u16, u64), value: &[u8]) -> Option<Row> {
    let whole = value.split_last_chunk();
    let whole = whole.filter(|(bytes, crc)| crc32fast::hash(bytes).to_le_bytes() == **crc);
    let row = whole.and_then(|(bytes, _)| postcard::from_bytes(bytes).ok());
    if row.is_none() {
        tracing::error!(shard, id, "a player's row is damaged");
    }
    row
}
