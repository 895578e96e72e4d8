//! The cursor with which a backend acknowledges events.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use surefoot_node::events::EventCursor;
use surefoot_wire::ShardId;

use crate::hub::problem::{Answer, Refusal};

/// How far a backend has read each shard. It travels as hex.
#[derive(Serialize, Deserialize)]
pub(super) struct Cursor {
    pub cluster: u64,
    pub shards: BTreeMap<ShardId, EventCursor>,
}

impl Cursor {
    pub fn write(&self) -> String {
        hex::encode(postcard::to_stdvec(self).expect("a cursor is plain data"))
    }

    /// One of another cluster acknowledges nothing in ours.
    pub fn read(text: Option<String>, cluster: u64) -> Answer<Cursor> {
        let parse = |text| postcard::from_bytes::<Cursor>(&hex::decode(text).ok()?).ok();
        let refusal = || Refusal::bad_request("`acknowledge` is not the `cursor` of an answer");
        let given = text.map(|text| parse(text).ok_or_else(refusal)).transpose()?;
        let start = Cursor { cluster, shards: BTreeMap::new() };
        Ok(given.filter(|it| it.cluster == cluster).unwrap_or(start))
    }
}
