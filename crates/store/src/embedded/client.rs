//! A server's end of a connection to `surefoot store`.

use std::borrow::Cow;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use surefoot_facts::{Append, Page};
use surefoot_types::store::{Assignment, Description, Failure, Request};
use surefoot_wire::Secret;

use super::channel::{Call, Channel};
use crate::record::GameHistory;
use crate::rules::{Outcome, Replacement};
use crate::unread_events::{EventsCall, Texts};

pub struct Connection(Channel);

impl Connection {
    pub async fn open(address: &str, peers: &[Secret]) -> Result<Connection> {
        Channel::connect(address, peers).await.map(Connection)
    }

    pub async fn read(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        self.call(Call::Read(requests.into())).await
    }

    pub async fn write(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        self.call(Call::Write(requests.into())).await
    }

    pub async fn describe(&mut self) -> Result<Option<Description>> {
        let Some(found): Option<Description> = self.call(Call::Describe).await? else {
            return Ok(None);
        };
        let page = self.read_facts(found.cluster.id, u64::MAX).await?;
        let head = page.ok().context("the store has just been adopted")?.head;
        Ok(Some(Description { facts_position: head.position, ..found }))
    }

    pub async fn game_history(&mut self) -> Result<GameHistory> {
        self.call(Call::GameHistory).await
    }

    pub async fn call_on_events(&mut self, call: EventsCall) -> Result<Texts> {
        self.call(Call::Events(call)).await
    }

    pub async fn unix_ms(&mut self) -> Result<u64> {
        self.call(Call::Date).await
    }

    pub async fn count_readers(&mut self, cluster: u64) -> Result<u64> {
        self.call(Call::CountReaders(cluster)).await
    }

    pub async fn count_versions(&mut self, shard: u16) -> Result<Vec<(u32, u64)>> {
        self.call(Call::CountVersions(shard)).await
    }

    pub async fn assign(&mut self, assignment: &Assignment) -> Result<Result<(), Failure>> {
        self.call(Call::Assign(assignment.clone())).await
    }

    pub async fn replace(&mut self, page: &Replacement) -> Result<Result<(), Failure>> {
        self.call(Call::Replace(Cow::Borrowed(page))).await
    }

    pub async fn read_facts(&mut self, cluster: u64, after: u64) -> Result<Result<Page, Failure>> {
        self.call(Call::ReadFacts { cluster, after }).await
    }

    pub async fn append_facts(&mut self, append: &Append) -> Result<Result<(), Failure>> {
        self.call(Call::AppendFacts(Cow::Borrowed(append))).await
    }

    async fn call<T: DeserializeOwned>(&mut self, call: Call<'_>) -> Result<T> {
        self.0.send(&call).await?;
        self.0.receive().await
    }
}
