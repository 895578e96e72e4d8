//! One connection to either kind of store. It carries one call at a time.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use surefoot_facts::{Append, Page};
use surefoot_types::store::{Assignment, Description, Failure, Request, Run};
use tokio::time::timeout;

use crate::postgres::UnsafeCommits;
use crate::record::GameHistory;
use crate::rules::{Outcome, Replacement};
use crate::{Config, Credentials, embedded, postgres};

pub const CONNECT_LIMIT: Duration = Duration::from_secs(1);
pub const READ_LIMIT: Duration = Duration::from_secs(1);
/// A slow disk may hold up a commit, and giving up on it would only add work. A store that is
/// silent is noticed sooner, by the reads.
pub const WRITE_LIMIT: Duration = Duration::from_secs(5);

/// Makes connections.
pub struct Connector {
    target: Target,
    pub credentials: Mutex<Credentials>,
}

enum Target {
    Embedded(String),
    Postgres(Box<postgres::Hosts>),
}

/// After an error, or a call that was given up, it must be dropped.
pub enum Connection {
    Embedded(embedded::Connection),
    Postgres(Box<postgres::Connection>),
}

impl Connector {
    /// No error quotes the URL, in case somebody has put a password in it.
    pub fn new(config: &Config, credentials: Credentials) -> Result<Connector> {
        let target = match config.url.split_once("://") {
            Some(("surefoot", address)) => {
                let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
                ensure!(port.is_some(), "store.url must be surefoot://HOST:PORT");
                ensure!(config.ca.is_none(), "store.ca is only for PostgreSQL");
                Target::Embedded(address.into())
            }
            Some(("postgres" | "postgresql", rest)) => {
                Target::Postgres(Box::new(postgres::Hosts::new(rest, config)?))
            }
            _ => bail!(
                "store.url must say where offline players are kept: postgres://USER@HOSTS/DATABASE, \
                 or surefoot://ADDRESS for a `surefoot store`"
            ),
        };
        Ok(Connector { target, credentials: credentials.into() })
    }

    pub fn is_embedded(&self) -> bool {
        matches!(self.target, Target::Embedded(_))
    }

    pub fn note_listed(&self, run: Run) {
        if let Target::Postgres(hosts) = &self.target {
            hosts.note_listed(run);
        }
    }

    /// Ends the connections to a primary whenever a standby is promoted. It never returns.
    pub async fn watch(&self) {
        if let Target::Postgres(hosts) = &self.target {
            hosts.watch(|| self.credentials.lock().password.clone()).await;
        }
        std::future::pending().await
    }

    pub async fn connect(&self) -> Result<Connection> {
        let Credentials { peers, password } = self.credentials.lock().clone();
        match &self.target {
            Target::Embedded(address) => {
                let opening = within(CONNECT_LIMIT, embedded::Connection::open(address, &peers));
                Ok(Connection::Embedded(opening.await.with_context(|| address.clone())?))
            }
            Target::Postgres(hosts) => {
                let primary = hosts.connect(password.as_deref()).await?;
                Ok(Connection::Postgres(
                    within(READ_LIMIT, postgres::Connection::open(primary)).await?.into(),
                ))
            }
        }
    }
}

impl Connection {
    /// Gives one outcome for each request, in order, until their rows fill a page. The others must
    /// be asked again.
    pub async fn read(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        match self {
            Connection::Embedded(it) => it.read(requests).await,
            Connection::Postgres(it) => it.read(requests).await,
        }
    }

    /// Gives one outcome for each request, in order, once all are durable.
    pub async fn write(&mut self, requests: &[Request]) -> Result<Vec<Outcome>> {
        match self {
            Connection::Embedded(it) => it.write(requests).await,
            Connection::Postgres(it) => it.write(requests).await,
        }
    }

    /// Returns once all that has been read here would survive the loss of the primary.
    pub async fn confirm_reads(&mut self) -> Result<()> {
        match self {
            // It shows a commit only once that is synced.
            Connection::Embedded(_) => Ok(()),
            Connection::Postgres(it) => within(WRITE_LIMIT, it.session.confirm_reads()).await,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self, Connection::Postgres(it) if it.session.client.is_closed())
    }

    pub async fn describe(&mut self) -> Result<Option<Description>> {
        match self {
            Connection::Embedded(it) => it.describe().await,
            Connection::Postgres(it) => it.describe().await,
        }
    }

    pub async fn game_history(&mut self) -> Result<GameHistory> {
        match self {
            Connection::Embedded(it) => it.game_history().await,
            Connection::Postgres(it) => it.game_history().await,
        }
    }

    /// Why a commit here could be lost, unless it could not or the configuration allows that.
    pub async fn unsafe_commits(&mut self) -> Result<Option<UnsafeCommits>> {
        match self {
            Connection::Embedded(_) => Ok(None),
            Connection::Postgres(it) => it.session.unsafe_commits().await,
        }
    }

    pub async fn unix_ms(&mut self) -> Result<u64> {
        match self {
            Connection::Embedded(it) => it.unix_ms().await,
            Connection::Postgres(it) => it.unix_ms().await,
        }
    }

    pub async fn count_readers(&mut self, cluster: u64) -> Result<u64> {
        match self {
            Connection::Embedded(it) => it.count_readers(cluster).await,
            Connection::Postgres(it) => it.count_readers(cluster).await,
        }
    }

    /// How many of one shard's players are saved in each version of the game.
    pub async fn count_versions(&mut self, shard: u16) -> Result<Vec<(u32, u64)>> {
        match self {
            Connection::Embedded(it) => it.count_versions(shard).await,
            Connection::Postgres(it) => it.count_versions(shard).await,
        }
    }

    pub async fn assign(&mut self, assignment: &Assignment) -> Result<Result<(), Failure>> {
        match self {
            Connection::Embedded(it) => it.assign(assignment).await,
            Connection::Postgres(it) => it.assign(assignment).await,
        }
    }

    pub async fn read_facts(&mut self, cluster: u64, after: u64) -> Result<Result<Page, Failure>> {
        match self {
            Connection::Embedded(it) => it.read_facts(cluster, after).await,
            Connection::Postgres(it) => it.read_facts(cluster, after).await,
        }
    }

    pub async fn append_facts(&mut self, append: &Append) -> Result<Result<(), Failure>> {
        match self {
            Connection::Embedded(it) => it.append_facts(append).await,
            Connection::Postgres(it) => it.append_facts(append).await,
        }
    }

    pub async fn replace(&mut self, page: &Replacement) -> Result<Result<(), Failure>> {
        match self {
            Connection::Embedded(it) => it.replace(page).await,
            Connection::Postgres(it) => it.replace(page).await,
        }
    }
}

pub async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, work).await.ok().with_context(|| format!("no answer within {limit:?}"))?
}
