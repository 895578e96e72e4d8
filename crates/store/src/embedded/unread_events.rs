//! An earlier cluster's unread events in the file of `surefoot store`. A file that lacks their table
//! gets it when it is opened.

use anyhow::Result;
use redb::{ReadableTable, Table, TableDefinition, WriteTransaction};

use crate::unread_events::{EventsCall, Texts};

/// Each shard and era, to a text and its checksum.
const TEXTS: TableDefinition<(u16, u32), (&str, u32)> = TableDefinition::new("unread_events");

/// The table, inside a transaction that changes it.
pub struct EventTable<'a>(Table<'a, (u16, u32), (&'static str, u32)>);

impl<'a> EventTable<'a> {
    pub fn open(transaction: &'a WriteTransaction) -> Result<Self> {
        Ok(EventTable(transaction.open_table(TEXTS)?))
    }

    /// A damaged text is left out. An error here would end the store, for all players.
    pub fn call(&mut self, call: EventsCall) -> Result<Texts> {
        let mut texts = Vec::new();
        match call {
            EventsCall::Keep(shard, era, text) => {
                self.0.insert((shard.0, era.0), (&*text, crc32fast::hash(text.as_bytes())))?;
            }
            EventsCall::List => {
                for entry in self.0.iter()? {
                    texts.push((entry?.0.value().0, String::new()));
                }
            }
            EventsCall::Read(shard) => {
                for entry in self.0.range((shard.0, 0)..=(shard.0, u32::MAX))? {
                    let (_, value) = entry?;
                    let (text, crc) = value.value();
                    match crc32fast::hash(text.as_bytes()) == crc {
                        true => texts.push((shard.0, text.into())),
                        false => tracing::error!(shard = shard.0, "unread events are damaged"),
                    }
                }
            }
            EventsCall::Forget(shard, era) => {
                self.0.retain_in((shard.0, 0)..=(shard.0, era.0), |_, _| false)?;
            }
        }
        Ok(texts)
    }
}
