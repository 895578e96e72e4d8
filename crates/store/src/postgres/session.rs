//! One session with PostgreSQL, and when its commits count as safe.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::{Result, ensure};
use surefoot_types::store::Run;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::{AbortHandle, JoinSet};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, Connection, Socket};

use super::schema::run;
use super::succession::Timeline;

/// The first eight digits of the name of a WAL file are its timeline.
const ASK_ROLE: &str = "select
    case when not pg_is_in_recovery() then left(pg_walfile_name(pg_current_wal_lsn()), 8) end";

/// PostgreSQL waits for the standbys only if a transaction has logged something. This locks no row.
const LOG_NOTHING_NEW: &str = "select pg_logical_emit_message(true, 'surefoot', ''::text)";

/// If it allows no senders, PostgreSQL ignores the names of its standbys.
const ASK_DURABILITY: &str = "select current_setting('fsync')::boolean,
    current_setting('synchronous_standby_names') <> '' and current_setting('max_wal_senders') <> '0'";

/// The file of PostgreSQL's source that warns of a commit which the standbys may lack. The warning
/// has no code of its own, and its text is translated.
const SYNCHRONOUS_REPLICATION: &str = "syncrep.c";

/// PostgreSQL is set up so that one failure could lose a commit.
#[derive(Debug, thiserror::Error)]
#[error(
    "PostgreSQL {0}, so one failure could lose saved players. Correct that, or set \
     `store.allow_unsafe_commits = true`"
)]
pub struct UnsafeCommits(&'static str);

/// An open session. Dropping it closes the socket, even if a statement is under way.
pub struct Session {
    pub client: Client,
    /// Counts the commits that stopped waiting for the standbys.
    unreplicated: Arc<AtomicU64>,
    allows_unsafe_commits: bool,
    driver: AbortHandle,
    tasks: JoinSet<()>,
}

impl Session {
    pub fn new<T: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        (client, mut connection): (Client, Connection<Socket, T>),
        allows_unsafe_commits: bool,
    ) -> Session {
        let unreplicated = Arc::new(AtomicU64::new(0));
        let counter = unreplicated.clone();
        let drive = async move {
            while let Some(Ok(message)) = poll_fn(|cx| connection.poll_message(cx)).await {
                if let AsyncMessage::Notice(notice) = message {
                    tracing::warn!("PostgreSQL says: {}", notice.message());
                    counter
                        .fetch_add((notice.file() == Some(SYNCHRONOUS_REPLICATION)).into(), SeqCst);
                }
            }
        };
        let mut tasks = JoinSet::new();
        Session { client, unreplicated, allows_unsafe_commits, driver: tasks.spawn(drive), tasks }
    }

    /// Closes the socket once `event` has come. Every statement then fails, even one that is under way.
    pub fn end_after(&mut self, event: impl Future<Output = ()> + Send + 'static) {
        let driver = self.driver.clone();
        self.tasks.spawn(async move {
            event.await;
            driver.abort();
        });
    }

    /// `None` on a standby.
    pub async fn timeline(&self) -> Result<Option<Timeline>> {
        let role = self.client.query_typed_one(ASK_ROLE, &[]).await?;
        let digits: Option<&str> = role.try_get(0)?;
        Ok(digits.map(|it| u32::from_str_radix(it, 16)).transpose()?.map(Timeline))
    }

    /// `None` if the store is empty.
    pub async fn run(&self) -> Result<Option<Run>> {
        let found = self.client.query_typed_one(concat!("select ", run!()), &[]).await;
        let run = unless_missing(found)?.map(|it| it.try_get::<_, i64>(0)).transpose()?;
        Ok(run.map(|it| Run(it.cast_unsigned())))
    }

    /// Returns once the standbys have all that this session has read.
    ///
    /// The primary shows a commit whose wait for them was cut short. They get its log in order, so a
    /// later commit that they confirm covers that one too.
    pub async fn confirm_reads(&self) -> Result<()> {
        self.commit(async { Ok(self.client.batch_execute(LOG_NOTHING_NEW).await?) }).await
    }

    /// Runs a statement that commits, and fails unless that commit is as safe as it must be.
    ///
    /// A commit stops waiting for the standbys, and reports success, in two cases. If the wait is
    /// cancelled or times out, PostgreSQL warns. If the last synchronous standby is taken out of
    /// the settings, it says nothing, so the settings are read afterwards too.
    pub async fn commit<T>(&self, statement: impl Future<Output = Result<T>>) -> Result<T> {
        self.unsafe_commits().await?.map_or(Ok(()), Err)?;
        let before = self.unreplicated.load(SeqCst);
        let outcome = statement.await?;
        ensure!(self.unreplicated.load(SeqCst) == before, "the standbys may not have the commit");
        self.unsafe_commits().await?.map_or(Ok(outcome), |why| Err(why.into()))
    }

    pub async fn unsafe_commits(&self) -> Result<Option<UnsafeCommits>> {
        if self.allows_unsafe_commits {
            return Ok(None);
        }
        let found = self.client.query_typed_one(ASK_DURABILITY, &[]).await?;
        Ok(match (found.try_get(0)?, found.try_get(1)?) {
            (false, _) => Some(UnsafeCommits("has `fsync` off")),
            (_, false) => Some(UnsafeCommits("has no synchronous standby")),
            (true, true) => None,
        })
    }
}

/// `None` if the statement failed for want of our schema, or of a part of it.
pub fn unless_missing<T>(outcome: Result<T, tokio_postgres::Error>) -> Result<Option<T>> {
    const MISSING: [SqlState; 4] = [
        SqlState::INVALID_SCHEMA_NAME,
        SqlState::UNDEFINED_TABLE,
        SqlState::UNDEFINED_FUNCTION,
        SqlState::UNDEFINED_OBJECT,
    ];
    match outcome {
        Err(error) if error.code().is_some_and(|code| MISSING.contains(code)) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
