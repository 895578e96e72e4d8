//! An earlier cluster's unread events, which wait in the store between `save-disks` and the moment
//! when the new cluster's shards have them. The store never looks inside.

use serde::{Deserialize, Serialize};
use surefoot_game::Era;
use surefoot_wire::ShardId;

use crate::connection::{Connection, WRITE_LIMIT, within};
use crate::rules::check_owner;
use crate::{Client, Error};

/// A shard has one text for each adoption, which its era names.
#[derive(Clone, Serialize, Deserialize)]
pub enum EventsCall {
    Keep(ShardId, Era, String),
    /// Gives each text's shard, and leaves the text empty.
    List,
    Read(ShardId),
    Forget(ShardId, Era),
}

/// Texts with their shards, in order of shard and era.
pub type Texts = Vec<(u16, String)>;

impl Client {
    /// Keeps a shard's events, in place of any for the same adoption. Like the next three, it blocks for
    /// 5 s at most, and fails unless the store is `cluster`'s.
    pub fn keep_events(
        &self,
        cluster: u64,
        (shard, era): (ShardId, Era),
        text: String,
    ) -> Result<(), Error> {
        self.call_on_events(cluster, EventsCall::Keep(shard, era, text)).map(drop)
    }

    /// The shards that have any kept.
    pub fn shards_with_events(&self, cluster: u64) -> Result<Vec<ShardId>, Error> {
        let texts = self.call_on_events(cluster, EventsCall::List)?;
        let mut shards = Vec::from_iter(texts.iter().map(|it| ShardId(it.0)));
        shards.dedup();
        Ok(shards)
    }

    /// What has been kept for a shard, the earliest adoption's first.
    pub fn kept_events(&self, cluster: u64, shard: ShardId) -> Result<Vec<String>, Error> {
        let texts = self.call_on_events(cluster, EventsCall::Read(shard))?;
        Ok(texts.into_iter().map(|it| it.1).collect())
    }

    /// Deletes what has been kept for a shard in the adoptions up to that of `era`.
    pub fn forget_events(&self, cluster: u64, (shard, era): (ShardId, Era)) -> Result<(), Error> {
        self.call_on_events(cluster, EventsCall::Forget(shard, era)).map(drop)
    }

    fn call_on_events(&self, cluster: u64, call: EventsCall) -> Result<Texts, Error> {
        let connector = self.connector.clone();
        let run = async move {
            let mut connection = connector.connect().await?;
            let owner = connection.describe().await?.map(|it| it.cluster.id);
            anyhow::ensure!(check_owner(Some(cluster), owner).is_ok(), "it is not this cluster's");
            match &mut connection {
                Connection::Embedded(it) => it.call_on_events(call).await,
                Connection::Postgres(it) => it.call_on_events(call).await,
            }
        };
        self.wait_for(within(WRITE_LIMIT, run))
    }
}
