//! The log of facts in the file of `surefoot store`. A file that lacks its tables gets them when it is opened.

use anyhow::{Context, Result};
use redb::{ReadTransaction, ReadableTable, Table, TableDefinition, WriteTransaction};
use surefoot_facts::{Append, Head, PAGE_RECORDS, Page};
use surefoot_types::store::{Failure, Run};

/// Each position, to a record as JSON and the checksum of that.
const RECORDS: TableDefinition<u64, (&str, u32)> = TableDefinition::new("facts");
/// The head's position, and how far deletions are purged.
const HEAD: TableDefinition<(), (u64, u64)> = TableDefinition::new("facts_head");

/// The two tables, inside a transaction that changes them.
pub struct FactTables<'a> {
    records: Table<'a, u64, (&'static str, u32)>,
    head: Table<'a, (), (u64, u64)>,
}

pub fn read(snapshot: &ReadTransaction, run: Run, after: u64) -> Result<Page> {
    let mut page = Page { head: read_head(&snapshot.open_table(HEAD)?, run)?, records: Vec::new() };
    let records = snapshot.open_table(RECORDS)?;
    for entry in records.range(after.saturating_add(1)..)?.take(PAGE_RECORDS) {
        let (position, value) = entry?;
        let (position, (text, crc)) = (position.value(), value.value());
        let record = serde_json::from_str(text).ok();
        let record = record.filter(|_| crc32fast::hash(text.as_bytes()) == crc);
        page.records
            .push((position, record.with_context(|| format!("fact {position} is damaged"))?));
    }
    Ok(page)
}

impl<'a> FactTables<'a> {
    pub fn open(transaction: &'a WriteTransaction) -> Result<Self> {
        Ok(FactTables {
            records: transaction.open_table(RECORDS)?,
            head: transaction.open_table(HEAD)?,
        })
    }

    pub fn append(&mut self, run: Run, append: &Append) -> Result<Result<(), Failure>> {
        if read_head(&self.head, run)? != append.expected {
            return Ok(Err(Failure::Superseded));
        }
        self.head.insert((), (append.head.position, append.head.purged))?;
        for position in &append.removed {
            self.records.remove(position)?;
        }
        for (position, record) in &append.records {
            let text = serde_json::to_string(record)?;
            self.records.insert(position, (&*text, crc32fast::hash(text.as_bytes())))?;
        }
        Ok(Ok(()))
    }
}

fn read_head(table: &impl ReadableTable<(), (u64, u64)>, run: Run) -> Result<Head> {
    let (position, purged) = table.get(())?.map(|it| it.value()).unwrap_or_default();
    Ok(Head { run, position, purged })
}
