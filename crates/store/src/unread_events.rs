//! An earlier cluster's unread events, which wait in the store between `save-disks` and the moment
//! when the new cluster's shards have them.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use surefoot_game::Era;
use surefoot_types::kept_events::KeptEvents;
use surefoot_wire::ShardId;

use crate::connection::{Connection, WRITE_LIMIT, within};
use crate::rules::check_owner;
use crate::{Client, Error};

/// A shard has one text for each adoption, which its era names. Only the client looks inside.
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
    /// Adds to a shard's events, as of the adoption that began `era`, and gives all that it has then.
    /// Like the next three, it blocks, and fails unless the store is `cluster`'s.
    pub fn keep_events(
        &self,
        cluster: u64,
        (shard, era): (ShardId, Era),
        events: KeptEvents,
    ) -> Result<KeptEvents, Error> {
        let mut all = self.kept_events(cluster, shard)?;
        all.join(events);
        let text = serde_json::to_string(&all).expect("its keys are numbers");
        self.call_on_events(cluster, EventsCall::Keep(shard, era, text))?;
        Ok(all)
    }

    /// The shards that have any kept.
    pub fn shards_with_events(&self, cluster: u64) -> Result<Vec<ShardId>, Error> {
        let texts = self.call_on_events(cluster, EventsCall::List)?;
        let mut shards = Vec::from_iter(texts.iter().map(|it| ShardId(it.0)));
        shards.dedup();
        Ok(shards)
    }

    /// All that has been kept for a shard.
    pub fn kept_events(&self, cluster: u64, shard: ShardId) -> Result<KeptEvents, Error> {
        let mut all = KeptEvents::default();
        for (_, text) in self.call_on_events(cluster, EventsCall::Read(shard))? {
            let damaged = || format!("the unread events of shard {} are damaged", shard.0);
            all.join(read(&text).with_context(damaged).map_err(Error::unavailable)?);
        }
        Ok(all)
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

fn read(text: &str) -> serde_json::Result<KeptEvents> {
    // Releases up to 0.8 kept one cluster's events in a text, and did not name it.
    serde_json::from_str(text).or_else(|_| Ok(KeptEvents::of(0, serde_json::from_str(text)?)))
}

#[cfg(test)]
mod tests {
    use surefoot_types::kept_events::KeptCounts;

    use super::*;

    #[test]
    fn a_text_of_an_earlier_release_is_read_whole() {
        let event =
            r#"{"session":7,"tick":412,"index":0,"world_time":9,"game_version":1,"bytes":[5]}"#;
        let kept = read(&format!(r#"{{"events":[{event}],"dropped":3}}"#)).unwrap();
        assert_eq!(read(&serde_json::to_string(&kept).unwrap()).unwrap(), kept);
        let carried = kept.into_carried(&KeptCounts::default());
        assert_eq!((&carried.events[0].bytes[..], carried.dropped), (&[5][..], 3));
    }
}
