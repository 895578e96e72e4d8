//! A queue of requests with one connection behind it. Whatever gathers while one batch is under
//! way becomes the next, so batches grow with the load and no timer is needed.
//!
//! Reads and writes have a lane each, so that a login never waits for a commit.
//!
//! Batches of reads come from the two ends of the line in turn. The newest get half of them, so that
//! a login or a probe need not wait for a restore, or for a line of large players. The oldest get
//! the other half, so that no storm can keep a read waiting for as long as it lasts.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use surefoot_service::Failures;
use surefoot_types::store::{Answer, Failure, Op, PAGE_BYTES, Request, Row, Serial};
use surefoot_wire::ShardId;
use tokio::sync::{mpsc as queue, watch};

use crate::connection::{Connection, Connector, READ_LIMIT, WRITE_LIMIT, within};
use crate::postgres::UnsafeCommits;
use crate::rules::{Outcome, Span, written};

/// Keeps a store that refuses connections from being flooded with them.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// A connection that is younger than this leads to the present primary.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A batch takes no more requests once it reads or writes this many rows.
const BATCH_ROWS: usize = 1_024;
/// However large the last rows were, the next may be small.
const LEAST_READ_ROWS: usize = 64;
/// The most that a batch of writes grows to, on a link that has shown that it is fast enough.
const BATCH_BYTES: usize = 16 * PAGE_BYTES;
/// The line holds this many requests, and so does the queue that leads to it. Any more are answered
/// [`Failure::Unavailable`] at once.
const QUEUED_REQUESTS: usize = 65_536;

/// The duty to answer one request. If it is dropped, the answer is [`Failure::Unavailable`], so
/// no path can lose a request or answer it twice.
pub struct Responder {
    shard: ShardId,
    serial: Serial,
    outcome: Outcome,
    to: mpsc::Sender<Answer>,
}

pub type Queue = queue::Sender<(Request, Responder)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Reads,
    Writes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Oldest,
    Newest,
}

pub struct Lane {
    kind: Kind,
    queue: queue::Receiver<(Request, Responder)>,
    /// What has come through the queue and is unanswered, oldest first.
    line: VecDeque<(Request, Responder)>,
    /// Where the present batch was taken from.
    end: End,
    connector: Arc<Connector>,
    connection: Option<(Instant, Connection)>,
    /// When one lane fails, the other's connection is suspect too: it may lead to a primary that
    /// is frozen, or to a deposed one that still answers reads.
    tell_other: watch::Sender<()>,
    other_failed: watch::Receiver<()>,
    failures: Failures,
    /// A batch takes no more requests once it writes this many bytes.
    write_budget: usize,
    /// The same in rows. The store answers reads only until their rows fill a page, but it looks all
    /// of them up. So it is asked for as many as would have filled the last answer.
    row_budget: usize,
}

impl Responder {
    pub fn new(request: &Request, to: mpsc::Sender<Answer>) -> Responder {
        let Request { shard, serial, .. } = *request;
        Responder { shard, serial, outcome: Err(Failure::Unavailable), to }
    }

    pub fn respond(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        let outcome = std::mem::replace(&mut self.outcome, Err(Failure::Unavailable));
        self.to.send(Answer { shard: self.shard, serial: self.serial, outcome }).ok();
    }
}

impl Lane {
    /// The lanes of reads and of writes, in that order, each with the way into it.
    pub fn pair(connector: &Arc<Connector>) -> [(Queue, Lane); 2] {
        let (reads, writes) = (watch::channel(()), watch::channel(()));
        let ends = [(Kind::Reads, reads.0, writes.1), (Kind::Writes, writes.0, reads.1)];
        ends.map(|(kind, tell_other, other_failed)| {
            let (way_in, queue) = queue::channel(QUEUED_REQUESTS);
            let lane = Lane {
                kind,
                queue,
                line: VecDeque::new(),
                end: End::Newest,
                connector: connector.clone(),
                connection: None,
                tell_other,
                other_failed,
                failures: Failures::default(),
                write_budget: PAGE_BYTES,
                row_budget: BATCH_ROWS,
            };
            (way_in, lane)
        })
    }

    /// Runs until nobody can send it a request.
    pub async fn run(mut self) {
        let (mut requests, mut responders) = (Vec::new(), Vec::new());
        while self.fill_batch(&mut requests, &mut responders).await {
            if self.other_failed.borrow_and_update().has_changed() {
                self.connection = None;
            }
            let outcomes = match self.kind {
                Kind::Reads => self.read(&requests).await,
                Kind::Writes => self.write(&requests).await,
            };
            self.log_change(outcomes.as_ref().err());
            let keeps_connection = outcomes.as_ref().is_err_and(|it| it.is::<UnsafeCommits>());
            if let Ok(outcomes) = outcomes {
                requests.drain(..outcomes.len());
                let answered = responders.drain(..outcomes.len());
                answered.zip(outcomes).for_each(|(responder, it)| responder.respond(it));
                // Large rows may leave some reads unanswered, and those go back to their places.
                for unanswered in requests.drain(..).zip(responders.drain(..)).rev() {
                    match self.end {
                        End::Oldest => self.line.push_front(unanswered),
                        End::Newest => self.line.push_back(unanswered),
                    }
                }
                continue;
            }
            if !keeps_connection {
                (self.connection, self.write_budget) = (None, PAGE_BYTES);
                self.tell_other.send_replace(());
            }
            // Those in the queue have waited as long as this batch, and their senders will retry.
            requests.clear();
            responders.clear();
            self.line.clear();
            (0..self.queue.len()).for_each(|_| drop(self.queue.try_recv()));
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
    }

    /// Waits for a request, unless some are left over. Returns false once nobody can send one.
    async fn fill_batch(
        &mut self,
        requests: &mut Vec<Request>,
        responders: &mut Vec<Responder>,
    ) -> bool {
        if self.line.is_empty() {
            self.line.extend(self.queue.recv().await);
        }
        let room = QUEUED_REQUESTS - self.line.len();
        self.line.extend(std::iter::from_fn(|| self.queue.try_recv().ok()).take(room));
        self.end = match (self.kind, self.end) {
            (Kind::Reads, End::Oldest) => End::Newest,
            _ => End::Oldest,
        };
        let (mut rows, mut bytes) = (0, 0);
        while rows < self.row_budget && bytes < self.write_budget {
            let next = match self.end {
                End::Oldest => self.line.pop_front(),
                End::Newest => self.line.pop_back(),
            };
            let Some((request, responder)) = next else { break };
            rows += written(&request).len().max(Span::of(&request.op).limit).clamp(1, BATCH_ROWS);
            bytes += written_bytes(&request);
            requests.push(request);
            responders.push(responder);
        }
        !requests.is_empty()
    }

    async fn read(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        let mut is_fresh = self.is_fresh();
        loop {
            let connection = self.connected().await?;
            let outcomes = within(READ_LIMIT, connection.read(requests)).await?;
            if requests.iter().zip(&outcomes).any(calls_a_row_saved) {
                connection.confirm_reads().await?;
            }
            let fits = (1..=requests.len()).contains(&outcomes.len());
            ensure!(fits, "the answer does not fit the question");
            if is_fresh || !may_be_deposed(&outcomes) {
                self.row_budget = rows_in_a_page(&outcomes).clamp(LEAST_READ_ROWS, BATCH_ROWS);
                return Ok(outcomes);
            }
            (self.connection, is_fresh) = (None, true);
        }
    }

    async fn write(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        let mut reads_failed = self.other_failed.clone();
        let connection = self.connected().await?;
        reads_failed.mark_unchanged();
        let started = Instant::now();
        let outcomes = tokio::select! {
            outcomes = within(WRITE_LIMIT, connection.write(requests)) => outcomes?,
            Ok(()) = reads_failed.changed() => return Err(anyhow!("reads have failed")),
        };
        ensure!(outcomes.len() == requests.len(), "the answer does not fit the question");
        if may_be_deposed(&outcomes) && !self.is_fresh() {
            self.connection = None;
        }
        if started.elapsed() > WRITE_LIMIT / 4 {
            self.write_budget = PAGE_BYTES.max(self.write_budget / 2);
        } else if requests.iter().map(written_bytes).sum::<usize>() >= self.write_budget {
            self.write_budget = BATCH_BYTES.min(self.write_budget * 2);
        }
        Ok(outcomes)
    }

    fn is_fresh(&self) -> bool {
        self.connection.as_ref().is_none_or(|it| it.0.elapsed() < FRESH_FOR)
    }

    async fn connected(&mut self) -> Result<&mut Connection> {
        let connection = match self.connection.take().filter(|it| !it.1.has_ended()) {
            Some(connection) => connection,
            None => self.connector.connect().await.map(|it| (Instant::now(), it))?,
        };
        Ok(&mut self.connection.insert(connection).1)
    }

    fn log_change(&mut self, error: Option<&anyhow::Error>) {
        let lane = self.kind;
        match error {
            Some(why) if self.failures.is_new(why) => {
                tracing::warn!(?lane, "the store is away: {why:#}")
            }
            None if self.failures.clear() => tracing::info!(?lane, "the store answers again"),
            _ => {}
        }
    }
}

/// A deposed primary is in another run than its successor, and lacks the writes that the successor
/// has confirmed. That is no loss, so the primary is looked for again.
fn may_be_deposed(outcomes: &[Outcome]) -> bool {
    outcomes.iter().any(|it| matches!(it, Err(Failure::Behind | Failure::Unlisted)))
}

fn calls_a_row_saved((request, outcome): (&Request, &Outcome)) -> bool {
    matches!(request.op, Op::FetchSaved(_)) && outcome.as_ref().is_ok_and(|it| !it.is_empty())
}

/// How many rows like these would fill a page. A read that found none counts as an empty one.
fn rows_in_a_page(outcomes: &[Outcome]) -> usize {
    let rows: usize = outcomes.iter().flatten().map(|rows| rows.len().max(1)).sum();
    let bytes: usize = outcomes.iter().flatten().flatten().map(Row::bytes).sum();
    (PAGE_BYTES * rows).div_ceil(bytes.max(1))
}

fn written_bytes(request: &Request) -> usize {
    written(request).iter().map(Row::bytes).sum()
}
