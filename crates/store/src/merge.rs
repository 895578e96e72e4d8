//! Joining two copies of one cluster's store, as `MemoryStore::merge` does.
//!
//! A copy takes a shard's write only if it has all that the shard relies on. So however the servers
//! have gone back and forth between two copies, each shard is whole in the one where its serial is
//! higher. It is taken whole from there: a row that only the other copy has was either never relied
//! on, or was given up by an operator, and must not come back. Only a new era that began on
//! an old copy which nobody noticed breaks that rule, so [`players_ahead`] looks for what it left out.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use surefoot_game::{Era, SessionId};
use surefoot_node::store::{Description, Op, Request, Row, Serial};
use surefoot_wire::{Epoch, ShardId};

use crate::connection::{Connection, within};
use crate::lane::WRITE_LIMIT;
use crate::rules::Replacement;

const PAGE_ROWS: usize = 1_024;

/// A shard that another copy has a later write of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaterShard {
    /// Which shard.
    pub shard: ShardId,
    /// Its serial in the copy that is to change.
    pub ours: Serial,
    /// Its serial in the other copy.
    pub theirs: Serial,
}

/// The shards that `theirs` has a later write of than `ours`.
pub fn later_shards(ours: &Description, theirs: &Description) -> Vec<LaterShard> {
    let serials = (0..=u16::MAX).map(ShardId).zip(ours.serials.iter().zip(&theirs.serials));
    let all = serials.map(|(shard, (&ours, &theirs))| LaterShard { shard, ours, theirs });
    all.filter(|it| it.theirs > it.ours).collect()
}

/// The serial rises last. Until then the store refuses a leader that needs any of these rows, so
/// the servers may run, and a copy that is cut short can be repeated.
///
/// Returns false if the shard has been written meanwhile, which shows that it lacked nothing.
pub async fn copy_shard(
    from: &mut Connection,
    to: &mut Connection,
    cluster: u64,
    LaterShard { shard, ours, theirs }: LaterShard,
) -> Result<bool> {
    let mut after: Option<SessionId> = None;
    loop {
        let rows = read_page(from, (cluster, shard), theirs, after).await?;
        let first = after.map_or(0, |it| it.0 + 1);
        let last = rows.last().map_or(u64::MAX, |row| row.session.0);
        let serial = if last == u64::MAX { theirs } else { ours };
        let page = Replacement { cluster, shard, expected: ours, serial, first, last, rows };
        let is_taken = within(WRITE_LIMIT, to.replace(&page)).await?.is_ok();
        if !is_taken || last == u64::MAX {
            return Ok(is_taken);
        }
        after = Some(SessionId(last));
    }
}

/// The players of `shard` whom `ours` has a later row of than `theirs`, or the only one.
pub async fn players_ahead(
    ours: &mut Connection,
    theirs: &mut Connection,
    cluster: u64,
    shard: ShardId,
) -> Result<Vec<SessionId>> {
    let mut ahead = BTreeMap::new();
    for_each_row(ours, (cluster, shard), |row| {
        ahead.insert(row.session, Row { state: None, rest: Vec::new(), ..row });
    })
    .await?;
    for_each_row(theirs, (cluster, shard), |row| {
        if ahead.get(&row.session).is_some_and(|it| !it.supersedes(&row)) {
            ahead.remove(&row.session);
        }
    })
    .await?;
    Ok(ahead.into_keys().collect())
}

async fn for_each_row(
    copy: &mut Connection,
    of: (u64, ShardId),
    mut take: impl FnMut(Row),
) -> Result<()> {
    let mut after = None;
    loop {
        let rows = read_page(copy, of, Serial::default(), after).await?;
        let Some(last) = rows.last() else { return Ok(()) };
        after = Some(last.session);
        rows.into_iter().for_each(&mut take);
    }
}

/// The copy must have the write `relied_on`.
async fn read_page(
    copy: &mut Connection,
    (cluster, shard): (u64, ShardId),
    relied_on: Serial,
    after: Option<SessionId>,
) -> Result<Vec<Row>> {
    // No leader's serial is later, so the reads are never taken for a deposed one's.
    let serial = Serial { era: Era(u32::MAX), epoch: Epoch(u32::MAX), number: 0 };
    let op = Op::Scan { after, limit: PAGE_ROWS };
    let scan = [Request { cluster, shard, serial, after: relied_on, op }];
    let outcome = within(WRITE_LIMIT, copy.read(&scan)).await?.pop().context("no answer")?;
    outcome.map_err(|it| anyhow!("a copy refuses to be read: {it:?}"))
}
