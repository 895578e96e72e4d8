//! The statements that a server sends to PostgreSQL. Each is a whole transaction.

use anyhow::{Context, Result, bail, ensure};
use surefoot_game::{Era, SessionId, Tick};
use surefoot_types::map::Cluster;
use surefoot_types::store::{
    Assignment, Description, Failure, PAGE_BYTES, Request, Row, Run, RunMark, Serial, Term,
};
use surefoot_wire::Epoch;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Row as Record, Statement};

use super::schema::{self, run};
use super::session::{Session, unless_missing};
use crate::record::{GameHistory, OwnerRecord};
use crate::rules::{Outcome, Replacement, Span, admit, written};

/// One statement has one snapshot, so each row is as new as the serial that it is checked by.
/// `pg_restore` makes the index after it has loaded the rows, so while the index is missing, a player
/// that has no row may not be new. A request is cut short once its own rows have `$5` bytes, and left
/// out once those of earlier requests have. Any other gets one record at least.
const READ: &str = concat!("select * from (
    select asked.n, (select id from surefoot.cluster) as owner, era, epoch, number,
        id::text, tick, revision, game_version, x_mm, y_mm, z_mm, state, rest, term,
        mark, (select ", run!(), ") as run, coalesce(own_before, 0) as own_before,
        coalesce(sum(bytes) over (order by asked.n groups between unbounded preceding and 1 preceding), 0)
            as others_before
    from unnest($1::integer[], $2::bigint[], $3::bigint[], $4::bigint[])
        with ordinality as asked(shard, first, last, most, n)
    left join surefoot.shards using (shard)
    left join lateral (
        select *, sum(bytes) over (order by id rows unbounded preceding) - bytes as own_before
        from (
            select *, coalesce(length(state), 0) + length(rest) as bytes from surefoot.players
            where shard = asked.shard
                and id between surefoot.unsigned(first) and surefoot.unsigned(last)
            order by id limit most
        ) as spanned
    ) as found on true
    where 'surefoot.players_pkey'::regclass is not null
    ) as answers where own_before < $5::bigint and others_before < $5::bigint");

/// The procedure of version 2, which a restored dump may bring back, has no `verdicts`.
const WRITE: &str = "call surefoot.write($1, $2, $3, $4, $5, $6, $7, $8, $9, $10,
    $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, verdicts => null)";

const DESCRIBE: &str = concat!("select (select record::text from surefoot.cluster),
    array_agg(era order by shard), array_agg(epoch order by shard), array_agg(number order by shard),
    array_agg(mark order by shard), ", run!(), "
    from surefoot.shards where 'surefoot.players_pkey'::regclass is not null");

/// An assignment makes its record from the last one. It has a session of its own, whose end frees the lock.
const AWAIT_TURN: &str = "select pg_advisory_lock(hashtext('surefoot.cluster'))";

const ASSIGN: &str = "call surefoot.assign($1, $2, $3, $4, $5, $6, null)";

/// A session that reads for a cluster holds a shared lock on that cluster's ID until it ends. The
/// lock keeps nobody out, and is there only to be counted.
const ANNOUNCE_READER: &str = "select pg_advisory_lock_shared($1)";

const COUNT_READERS: &str = "select count(*) from pg_locks
    where locktype = 'advisory' and objsubid = 1 and (classid::bigint << 32 | objid::bigint) = $1
        and database = (select oid from pg_database where datname = current_database())";

/// A writer that the lock has waited for has changed the serial, so the statement never acts on an
/// outdated snapshot.
const REPLACE: &str = "with allowed as (
        select shard from surefoot.shards
        where shard = $2 and (era, epoch, number) = ($3, $4, $5)
            and (select id from surefoot.cluster) = $1
        for update
    ), given as (
        select * from unnest($11::bigint[], $12::bigint[], $13::bigint[], $14::bigint[],
            $15::bigint[], $16::bigint[], $17::bigint[], $18::bytea[], $19::bytea[], $20::bigint[])
            as given(id, tick, revision, x_mm, y_mm, z_mm, game_version, state, rest, term)
    ), removed as (
        delete from surefoot.players where shard = (select shard from allowed)
            and id between surefoot.unsigned($9) and surefoot.unsigned($10)
            and id not in (select surefoot.unsigned(id) from given)
    ), written as (
        insert into surefoot.players as held
            (shard, id, tick, revision, x_mm, y_mm, z_mm, game_version, state, rest, term, saved_at)
        select shard, surefoot.unsigned(id), tick, revision, x_mm, y_mm, z_mm, game_version,
            state, rest, term, now()
        from allowed, given
        on conflict on constraint players_pkey do update
        set (tick, revision, x_mm, y_mm, z_mm, game_version, state, rest, term, saved_at) = (
            excluded.tick, excluded.revision, excluded.x_mm, excluded.y_mm, excluded.z_mm,
            excluded.game_version, excluded.state, excluded.rest, excluded.term, excluded.saved_at)
        where (held.tick, held.revision, held.term, held.state, held.rest) is distinct from
            (excluded.tick, excluded.revision, excluded.term, excluded.state, excluded.rest)
    )
    update surefoot.shards set (era, epoch, number) = ($6, $7, $8)
    where shard = (select shard from allowed) returning shard";

type Parameters<'a> = [&'a (dyn ToSql + Sync)];
type Records = Option<Vec<Record>>;

/// A session on the primary, with the statements that it has prepared.
const COUNT_VERSIONS: &str = "
    select game_version, count(*) from surefoot.players
    where shard = $1 and state is not null group by game_version";

pub struct Connection {
    pub session: Session,
    prepared: Vec<(&'static str, Statement)>,
    is_announced: bool,
}

impl Connection {
    pub async fn open(session: Session) -> Result<Connection> {
        schema::upgrade(&session).await?;
        Ok(Connection { session, prepared: Vec::new(), is_announced: false })
    }

    pub async fn read(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        if let Some(first) = requests.first().filter(|_| !self.is_announced) {
            let cluster = first.cluster.cast_signed();
            self.session.client.query_typed(ANNOUNCE_READER, &[(&cluster, Type::INT8)]).await?;
            self.is_announced = true;
        }
        let shards = column(requests, |it| i32::from(it.shard.0));
        let spans = column(requests, |it| Span::of(&it.op));
        let firsts = column(&spans, |it| it.first.cast_signed());
        let lasts = column(&spans, |it| it.last.cast_signed());
        let limits = column(&spans, |it| i64::try_from(it.limit).unwrap_or(i64::MAX));
        let most_bytes = i64::try_from(PAGE_BYTES)?;
        let Some(records) =
            self.query(READ, &[&shards, &firsts, &lasts, &limits, &most_bytes]).await?
        else {
            return Ok(vec![Err(Failure::Empty); requests.len()]);
        };
        let mut outcomes: Vec<Option<Outcome>> = vec![None; requests.len()];
        for record in &records {
            let index = usize::try_from(record.try_get::<_, i64>(0)? - 1)?;
            let request = requests.get(index).context("a record answers no request")?;
            let owner = record.try_get::<_, Option<i64>>(1)?.map(i64::cast_unsigned);
            let last = optional_triple(record, 2)?.map(serial).transpose()?;
            let mark = record.try_get::<_, Option<i64>>(15)?.map(|it| RunMark(it.cast_unsigned()));
            let run = Run(record.try_get::<_, i64>(16)?.cast_unsigned());
            let admitted = || admit(request, (owner, run), last.zip(mark)).map(|()| Vec::new());
            let outcome = outcomes[index].get_or_insert_with(admitted);
            if let (Ok(rows), Some(id)) = (outcome, record.try_get::<_, Option<&str>>(5)?) {
                let session = SessionId(id.parse()?);
                rows.push(player(session, record).unwrap_or_else(|error| {
                    tracing::error!(id, "a row of surefoot.players is bad: {error}");
                    Row::damaged(session)
                }));
            }
        }
        let mut outcomes = Vec::from_iter(outcomes.into_iter().map_while(|outcome| outcome));
        outcomes.iter_mut().flatten().for_each(|rows| rows.sort_by_key(|row| row.session));
        Ok(outcomes)
    }

    pub async fn write(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        let (mut rows, mut firsts, mut lasts) = (Vec::<&Row>::new(), Vec::new(), Vec::new());
        for request in requests {
            firsts.push(i32::try_from(rows.len() + 1)?);
            rows.extend(written(request));
            lasts.push(i32::try_from(rows.len())?);
        }
        let senders = column(requests, |it| {
            [it.cluster, it.listed.run.0, it.listed.mark.0, it.salvaged_in.0.into()]
        });
        let head: [&(dyn ToSql + Sync); 10] = [
            &column(senders.as_flattened(), |it| it.cast_signed()),
            &column(requests, |it| i32::from(it.shard.0)),
            &column(requests, |it| i64::from(it.serial.era.0)),
            &column(requests, |it| i64::from(it.serial.epoch.0)),
            &bigints(requests, |it| it.serial.number)?,
            &column(requests, |it| i64::from(it.after.era.0)),
            &column(requests, |it| i64::from(it.after.epoch.0)),
            &bigints(requests, |it| it.after.number)?,
            &firsts,
            &lasts,
        ];
        let Some(records) = self.commit_rows(WRITE, &head, &rows).await? else {
            return Ok(vec![Err(Failure::Empty); requests.len()]);
        };
        let outcomes: Vec<&str> = only(&records)?.try_get(0)?;
        outcomes.into_iter().map(|it| Ok(verdict(it)?.map(|()| Vec::new()))).collect()
    }

    pub async fn describe(&mut self) -> Result<Option<Description>> {
        let Some(records) = self.query(DESCRIBE, &[]).await? else { return Ok(None) };
        let record = only(&records)?;
        let Some(cluster) = record.try_get(0)? else { return Ok(None) };
        let cluster: Cluster = serde_json::from_str(cluster).context("bad surefoot.cluster")?;
        let part = |at| record.try_get::<_, Option<Vec<i64>>>(at).map(Option::unwrap_or_default);
        let parts = part(1)?.into_iter().zip(part(2)?).zip(part(3)?);
        let serials = parts.map(|((era, epoch), number)| serial([era, epoch, number]));
        let serials = serials.collect::<Result<Vec<_>>>()?;
        let (found, needed) = (serials.len(), usize::from(cluster.shards));
        ensure!(found == needed, "surefoot.shards has {found} rows, and should have {needed}");
        let marks = column(&part(4)?, |it| RunMark(it.cast_unsigned()));
        let run = Run(record.try_get::<_, i64>(5)?.cast_unsigned());
        let facts_position = self.facts_position().await?;
        Ok(Some(Description { cluster, serials, marks, run, facts_position }))
    }

    pub async fn game_history(&mut self) -> Result<GameHistory> {
        Ok(self.owner_record().await?.map(|it| it.history).unwrap_or_default())
    }

    async fn owner_record(&mut self) -> Result<Option<OwnerRecord>> {
        let found = self.query("select record::text from surefoot.cluster", &[]).await?;
        let Some(found) = found.unwrap_or_default().pop() else { return Ok(None) };
        serde_json::from_str(found.try_get(0)?).context("bad surefoot.cluster")
    }

    pub async fn unix_ms(&mut self) -> Result<u64> {
        let text = "select (extract(epoch from clock_timestamp()) * 1000)::bigint";
        Ok(self.session.client.query_one(text, &[]).await?.try_get::<_, i64>(0)?.try_into()?)
    }

    pub async fn count_readers(&mut self, cluster: u64) -> Result<u64> {
        let found = self.session.client.query_one(COUNT_READERS, &[&cluster.cast_signed()]).await?;
        Ok(found.try_get::<_, i64>(0)?.try_into()?)
    }

    pub async fn count_versions(&mut self, shard: u16) -> Result<Vec<(u32, u64)>> {
        let found = self.session.client.query(COUNT_VERSIONS, &[&i32::from(shard)]).await?;
        let pair = |it: &tokio_postgres::Row| {
            Ok((it.try_get::<_, i64>(0)?.try_into()?, it.try_get::<_, i64>(1)?.try_into()?))
        };
        found.iter().map(pair).collect()
    }

    pub async fn assign(&mut self, assignment: &Assignment) -> Result<Result<(), Failure>> {
        let Assignment { from, to, shards, era, .. } = assignment;
        if from.is_none() {
            schema::create(&self.session).await?;
        }
        self.session.client.batch_execute(AWAIT_TURN).await?;
        let record = OwnerRecord::following(self.owner_record().await?, assignment);
        let parameters: [&(dyn ToSql + Sync); 6] = [
            &from.map(u64::cast_signed),
            &to.id.cast_signed(),
            &serde_json::to_string(&record)?,
            &i32::from(to.shards),
            &column(shards, |it| i32::from(it.0)),
            &i64::from(era.0),
        ];
        match self.commit(ASSIGN, &parameters).await? {
            Some(records) => verdict(only(&records)?.try_get(0)?),
            None if from.is_some() => Ok(Err(Failure::Empty)),
            None => bail!("the schema `surefoot` is incomplete: restore all of it, or drop it"),
        }
    }

    pub async fn replace(&mut self, page: &Replacement) -> Result<Result<(), Failure>> {
        let head: [&(dyn ToSql + Sync); 10] = [
            &page.cluster.cast_signed(),
            &i32::from(page.shard.0),
            &i64::from(page.expected.era.0),
            &i64::from(page.expected.epoch.0),
            &i64::try_from(page.expected.number)?,
            &i64::from(page.serial.era.0),
            &i64::from(page.serial.epoch.0),
            &i64::try_from(page.serial.number)?,
            &page.first.cast_signed(),
            &page.last.cast_signed(),
        ];
        let raised = self.commit_rows(REPLACE, &head, &Vec::from_iter(&page.rows)).await?;
        Ok(raised.filter(|it| !it.is_empty()).map(drop).ok_or(Failure::Superseded))
    }

    /// Runs a statement whose last ten parameters are the columns of `rows`.
    async fn commit_rows(
        &mut self,
        text: &'static str,
        head: &Parameters<'_>,
        rows: &[&Row],
    ) -> Result<Records> {
        let [xs, ys, zs] = [0, 1, 2].map(|axis| column(rows, |it| it.position.map(|it| it[axis])));
        let columns: [&(dyn ToSql + Sync); 10] = [
            &column(rows, |it| it.session.0.cast_signed()),
            &column(rows, |it| it.tick.0.cast_signed()),
            &column(rows, |it| i64::from(it.revision)),
            &xs,
            &ys,
            &zs,
            &column(rows, |it| i64::from(it.game_version)),
            &column(rows, |it| it.state.as_deref()),
            &column(rows, |it| &it.rest[..]),
            &bigints(rows, |it| it.term.0)?,
        ];
        self.commit(text, &[head, &columns].concat()).await
    }

    /// `None` if the database lacks our schema.
    pub async fn query(
        &mut self,
        text: &'static str,
        parameters: &Parameters<'_>,
    ) -> Result<Records> {
        let Some(statement) = self.prepare(text).await? else { return Ok(None) };
        unless_missing(self.session.client.query(&statement, parameters).await)
    }

    /// The same, for a statement that changes something.
    pub async fn commit(
        &mut self,
        text: &'static str,
        parameters: &Parameters<'_>,
    ) -> Result<Records> {
        let Some(statement) = self.prepare(text).await? else { return Ok(None) };
        let run = async { unless_missing(self.session.client.query(&statement, parameters).await) };
        self.session.commit(run).await
    }

    async fn prepare(&mut self, text: &'static str) -> Result<Option<Statement>> {
        if let Some((_, statement)) = self.prepared.iter().find(|(it, _)| *it == text) {
            return Ok(Some(statement.clone()));
        }
        let new = unless_missing(self.session.client.prepare(text).await)?;
        self.prepared.extend(new.clone().map(|it| (text, it)));
        Ok(new)
    }
}

fn column<'a, T, C>(items: &'a [T], cell: impl Fn(&'a T) -> C) -> Vec<C> {
    items.iter().map(cell).collect()
}

fn bigints<T>(items: &[T], cell: impl Fn(&T) -> u64) -> Result<Vec<i64>> {
    items.iter().map(|it| cell(it).try_into().context("a term or serial is beyond 2^63")).collect()
}

fn only(records: &[Record]) -> Result<&Record> {
    records.first().context("a statement gave no record")
}

fn verdict(word: &str) -> Result<Result<(), Failure>> {
    Ok(match word {
        "done" => Ok(()),
        "empty" => Err(Failure::Empty),
        "foreign" => Err(Failure::Foreign),
        "behind" => Err(Failure::Behind),
        "unlisted" => Err(Failure::Unlisted),
        "superseded" => Err(Failure::Superseded),
        _ => bail!("a procedure gave the outcome `{word}`"),
    })
}

fn optional_triple(record: &Record, first: usize) -> Result<Option<[i64; 3]>> {
    let cell = |offset| record.try_get::<_, Option<i64>>(first + offset);
    Ok(cell(0)?.zip(cell(1)?).zip(cell(2)?).map(|((a, b), c)| [a, b, c]))
}

fn serial([era, epoch, number]: [i64; 3]) -> Result<Serial> {
    let (era, epoch) = (Era(era.try_into()?), Epoch(epoch.try_into()?));
    Ok(Serial { era, epoch, number: number.try_into()? })
}

/// The player in a record of [`READ`].
fn player(session: SessionId, record: &Record) -> Result<Row> {
    let (shards_era, bits): (i64, i64) = (record.try_get(2)?, record.try_get(6)?);
    let tick = Tick(bits.cast_unsigned());
    if bits < 0 && i64::from(tick.era().0) > shards_era {
        bail!("its tick is negative, and its shard has reached no such era");
    }
    Ok(Row {
        session,
        tick,
        revision: record.try_get::<_, i64>(7)?.try_into()?,
        term: Term(record.try_get::<_, i64>(14)?.try_into()?),
        game_version: record.try_get::<_, i64>(8)?.try_into()?,
        position: optional_triple(record, 9)?,
        state: record.try_get(12)?,
        rest: record.try_get(13)?,
    })
}
