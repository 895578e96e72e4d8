//! Joining two copies of one cluster's store, as `MemoryStore::merge` does.
//!
//! A copy takes a shard's write only if it has all that the shard relies on. So however the servers
//! have gone back and forth between two copies, each shard is whole in the one where its serial is
//! higher. It is taken whole from there: a row that only the other copy has was either never relied
//! on, or was given up by an operator, and must not come back.

use anyhow::{Context, Result, anyhow, bail};
use surefoot_game::SessionId;
use surefoot_types::store::{Description, ListedRun, Op, Request, Row, Run, Serial};
use surefoot_wire::ShardId;

use crate::connection::{Connection, WRITE_LIMIT, within};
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
    /// The run of the other copy.
    pub their_run: Run,
}

/// The shards that `theirs` has a later write of than `ours`.
pub fn later_shards(ours: &Description, theirs: &Description) -> Vec<LaterShard> {
    let serials = (0..=u16::MAX).map(ShardId).zip(ours.serials.iter().zip(&theirs.serials));
    let their_run = theirs.run;
    let all =
        serials.map(|(shard, (&ours, &theirs))| LaterShard { shard, ours, theirs, their_run });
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
    LaterShard { shard, ours, theirs, their_run }: LaterShard,
) -> Result<bool> {
    let mut after: Option<SessionId> = None;
    let probe =
        Request::probe(cluster, shard, ListedRun { run: their_run, ..ListedRun::default() });
    loop {
        let op = Op::Scan { after, limit: PAGE_ROWS };
        let rows = read_page(from, Request { after: theirs, op, ..probe.clone() }).await?;
        // To copy it would delete our sound row, and to skip it would pass that off as the latest.
        if let Some(row) = rows.iter().find(|it| it.is_damaged()) {
            bail!("the other copy's row of player {} is damaged", row.session);
        }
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

async fn read_page(copy: &mut Connection, request: Request) -> Result<Vec<Row>> {
    let outcome = within(WRITE_LIMIT, copy.read(&[request])).await?.pop().context("no answer")?;
    outcome.map_err(|it| anyhow!("the other copy refuses to be read: {it:?}"))
}
