//! When a store refuses a request. `postgres/procedures.sql` says the same of writes, in SQL.

use serde::{Deserialize, Serialize};
use surefoot_types::store::{Failure, Op, Request, Row, Run, RunMark, Serial};
use surefoot_wire::ShardId;

/// What came of one request.
pub type Outcome = Result<Vec<Row>, Failure>;

/// Checks a request against the store's cluster and run, and its shard's serial and mark.
pub fn admit(
    request: &Request,
    (owner, run): (Option<u64>, Run),
    shard: Option<(Serial, RunMark)>,
) -> Result<(), Failure> {
    check_owner(Some(request.cluster), owner)?;
    let (last, mark) = shard.ok_or(Failure::Empty)?;
    request.check(run, last, mark)
}

pub fn check_owner(expected: Option<u64>, owner: Option<u64>) -> Result<(), Failure> {
    match owner {
        _ if owner == expected => Ok(()),
        None => Err(Failure::Empty),
        Some(_) => Err(Failure::Foreign),
    }
}

/// The rows that a read asks for: the first `limit` whose IDs are from `first` to `last`.
pub struct Span {
    pub first: u64,
    pub last: u64,
    pub limit: usize,
}

impl Span {
    pub fn of(op: &Op) -> Span {
        let nothing = Span { first: 0, last: 0, limit: 0 };
        match *op {
            Op::Fetch(session) | Op::FetchSaved(session) => {
                Span { first: session.0, last: session.0, limit: 1 }
            }
            Op::Scan { after, limit } => {
                let first = after.map_or(Some(0), |after| after.0.checked_add(1));
                first.map_or(nothing, |first| Span { first, last: u64::MAX, limit })
            }
            Op::Write(_) => nothing,
        }
    }
}

/// The rows that a request writes.
pub fn written(request: &Request) -> &[Row] {
    if let Op::Write(rows) = &request.op { rows } else { &[] }
}

/// One step of a merge. It is [`Failure::Superseded`] unless the store is `cluster`'s, and the
/// shard's serial is still `expected`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    pub cluster: u64,
    pub shard: ShardId,
    pub expected: Serial,
    /// The shard's serial afterwards.
    pub serial: Serial,
    /// Afterwards, the shard's rows with IDs from `first` to `last` are exactly `rows`.
    pub first: u64,
    pub last: u64,
    pub rows: Vec<Row>,
}
