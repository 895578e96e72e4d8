//! What passes between a mirror and a store.

use serde::{Deserialize, Serialize};
use surefoot_game::Region;
use surefoot_types::store::Run;

/// The most records in one [`Page`].
pub const PAGE_RECORDS: usize = 8_192;

/// One change of a fact. A store keeps it as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Which fact.
    pub name: String,
    /// The position at which this record was first appended. A later change has a higher one, even
    /// after the store has gone back, because positions follow the date in microseconds.
    pub revision: u64,
    /// `None` if the fact was deleted.
    pub value: Option<Value>,
}

/// What a fact says, and to whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// The players in it know the fact.
    pub region: Region,
    /// The version of the game that the bytes are of.
    pub game_version: u32,
    /// What they know.
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
}

/// How far a store's log has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The log can have gone back only if this has changed.
    pub run: Run,
    /// That of the last record.
    pub position: u64,
    /// The records of deletions up to this position may be gone.
    pub purged: u64,
}

/// The first records after some position, with their positions, as they were at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The log's, at that moment.
    pub head: Head,
    /// In order.
    pub records: Vec<(u64, Record)>,
}

/// One transaction. It is `Superseded` unless the store is `cluster`'s, and its head is `expected`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// Whose store it must be.
    pub cluster: u64,
    /// The head before.
    pub expected: Head,
    /// The head afterwards.
    pub head: Head,
    /// What is added, and where.
    pub records: Vec<(u64, Record)>,
    /// The positions of records that are no longer needed.
    pub removed: Vec<u64>,
}
