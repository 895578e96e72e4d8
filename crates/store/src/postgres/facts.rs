//! The log of facts in PostgreSQL.

use anyhow::{Context, Result};
use surefoot_facts::{Append, Head, PAGE_RECORDS, Page};
use surefoot_types::store::{Failure, Run};
use tokio_postgres::types::ToSql;

use super::schema::run;
use super::statements::Connection;
use crate::rules::check_owner;

/// `pg_restore` makes the index last, so a restore that is half done is not read.
const READ: &str = concat!(
    "select (select id from surefoot.cluster), (select ",
    run!(),
    "), head.position, purged,
        found.position, record::text
    from surefoot.facts_head as head left join (
        select * from surefoot.facts where position > $1 order by position limit $2
    ) as found on true
    where 'surefoot.facts_pkey'::regclass is not null order by found.position"
);

/// A writer that has waited for the head's lock tests the head again, and then changes nothing.
const APPEND: &str = concat!(
    "with moved as (
        update surefoot.facts_head set (position, purged) = ($4, $5)
        where (select id from surefoot.cluster) = $1 and ",
    run!(),
    " = $2 and position = $3
        returning position
    ), removed as (
        delete from surefoot.facts where position = any($6) and exists (select from moved)
    ), added as (
        insert into surefoot.facts select position, record::jsonb
        from unnest($7::bigint[], $8::text[]) as given(position, record)
        where exists (select from moved)
    )
    select position from moved"
);

impl Connection {
    /// 0 if the store has no tables for facts.
    pub async fn facts_position(&mut self) -> Result<u64> {
        let found = self.query("select position from surefoot.facts_head", &[]).await?;
        let Some(head) = found.unwrap_or_default().pop() else { return Ok(0) };
        Ok(head.try_get::<_, i64>(0)?.cast_unsigned())
    }

    pub async fn read_facts(&mut self, cluster: u64, after: u64) -> Result<Result<Page, Failure>> {
        let asked: [&(dyn ToSql + Sync); 2] = [&after.cast_signed(), &(PAGE_RECORDS as i64)];
        let mut rows = self.query(READ, &asked).await?;
        if rows.is_none() {
            let owner = self.describe().await?.map(|it| it.cluster.id);
            if let Err(failure) = check_owner(Some(cluster), owner) {
                return Ok(Err(failure));
            }
            let create = self.session.client.batch_execute(include_str!("facts.sql"));
            self.session
                .commit(async { create.await.context("cannot create the facts' tables") })
                .await?;
            rows = self.query(READ, &asked).await?;
        }
        let rows = rows.unwrap_or_default();
        let Some(first) = rows.first() else { return Ok(Err(Failure::Empty)) };
        let number = |at| first.try_get::<_, i64>(at).map(i64::cast_unsigned);
        let head = Head { run: Run(number(1)?), position: number(2)?, purged: number(3)? };
        let mut records = Vec::new();
        for row in &rows {
            if let Some(position) = row.try_get::<_, Option<i64>>(4)? {
                let record = serde_json::from_str(row.try_get(5)?);
                let record = record.with_context(|| format!("bad surefoot.facts at {position}"))?;
                records.push((position.cast_unsigned(), record));
            }
        }
        let owner = first.try_get::<_, Option<i64>>(0)?.map(i64::cast_unsigned);
        Ok(check_owner(Some(cluster), owner).map(|()| Page { head, records }))
    }

    pub async fn append_facts(&mut self, append: &Append) -> Result<Result<(), Failure>> {
        let Append { cluster, expected, head, records, removed } = append;
        let texts = records.iter().map(|(_, record)| serde_json::to_string(record));
        let parameters: [&(dyn ToSql + Sync); 8] = [
            &cluster.cast_signed(),
            &expected.run.0.cast_signed(),
            &expected.position.cast_signed(),
            &head.position.cast_signed(),
            &head.purged.cast_signed(),
            &Vec::from_iter(removed.iter().copied().map(u64::cast_signed)),
            &Vec::from_iter(records.iter().map(|(at, _)| at.cast_signed())),
            &texts.collect::<Result<Vec<_>, _>>()?,
        ];
        let moved = self.commit(APPEND, &parameters).await?;
        Ok(moved.filter(|it| !it.is_empty()).map(drop).ok_or(Failure::Superseded))
    }
}
