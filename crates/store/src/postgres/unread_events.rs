//! An earlier cluster's unread events in PostgreSQL.

use anyhow::{Context, Result};

use super::statements::Connection;
use crate::unread_events::{EventsCall, Texts};

const CREATE: &str = "create table if not exists surefoot.unread_events (
    shard integer, era bigint, events text not null, primary key (shard, era))";
/// While the table exists, `pg_restore --clean` fails on any dump that lacks it.
const DROP_IF_EMPTY: &str = "do $$ begin
    set local lock_timeout = '1s';
    if not exists (select from surefoot.unread_events) then
        lock table surefoot.unread_events;
        if not exists (select from surefoot.unread_events) then drop table surefoot.unread_events; end if;
    end if;
    exception when undefined_table or lock_not_available or deadlock_detected then null;
    end $$";
const KEEP: &str = "insert into surefoot.unread_events values ($1, $2, $3)
    on conflict (shard, era) do update set events = excluded.events";
const LIST: &str = "select shard, '' from surefoot.unread_events order by shard";
const READ: &str = "select shard, events from surefoot.unread_events where shard = $1 order by era";
const FORGET: &str = "delete from surefoot.unread_events where shard = $1 and era <= $2";

impl Connection {
    pub async fn call_on_events(&mut self, call: EventsCall) -> Result<Texts> {
        let found = match call {
            EventsCall::Keep(shard, era, text) => {
                let create = self.session.client.batch_execute(CREATE);
                let create = async { create.await.context("cannot create the table for events") };
                self.session.commit(create).await?;
                let (shard, era) = (i32::from(shard.0), i64::from(era.0));
                let kept = self.commit(KEEP, &[&shard, &era, &text]).await?;
                Some(kept.context("the table for events is gone")?)
            }
            EventsCall::List => self.query(LIST, &[]).await?,
            EventsCall::Read(shard) => self.query(READ, &[&i32::from(shard.0)]).await?,
            EventsCall::Forget(shard, era) => {
                self.commit(FORGET, &[&i32::from(shard.0), &i64::from(era.0)]).await?;
                self.commit(DROP_IF_EMPTY, &[]).await?
            }
        };
        let text =
            |it: &tokio_postgres::Row| Ok((it.try_get::<_, i32>(0)?.try_into()?, it.try_get(1)?));
        found.iter().flatten().map(text).collect()
    }
}
