//! Finding the primary among PostgreSQL's hosts, and setting up a session on it.
//!
//! The driver would try the hosts in turn, and wait for a frozen one each time. Here all are asked
//! at once.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, Connection, NoTls, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::{self, Verify};
use super::url::Url;
use crate::Config;
use crate::connection::CONNECT_LIMIT;

const ASK_STANDBY_EVERY: Duration = Duration::from_millis(50);
/// Once one host says that it is the primary, the others have this long to say so too.
const WAIT_FOR_RIVALS: Duration = Duration::from_millis(30);

/// These override whatever the database is set to, for our sessions alone.
const SETTINGS: [&str; 12] = [
    // A commit waits for the disks of the primary and of its synchronous standbys.
    "synchronous_commit=on",
    // A wait for the standbys that is cut short is reported only by a warning.
    "client_min_messages=warning",
    // A statement that its server has given up must not keep its locks and its connection.
    "statement_timeout=4s",
    "client_connection_check_interval=500ms",
    r"default_transaction_isolation=read\ committed",
    // A plan that was made while the table was empty must still use the index when it is large.
    "enable_seqscan=off",
    "plan_cache_mode=force_generic_plan",
    "jit=off",
    // The sessions of a machine that has vanished end within about 10 s.
    "tcp_keepalives_idle=4",
    "tcp_keepalives_interval=2",
    "tcp_keepalives_count=3",
    "tcp_user_timeout=10000",
];

/// The first eight digits of the name of a WAL file are its timeline, which each promotion raises.
const ASK_ROLE: &str = "select
    case when not pg_is_in_recovery() then left(pg_walfile_name(pg_current_wal_lsn()), 8) end";

const ASK_DURABILITY: &str =
    "select current_setting('fsync')::boolean, current_setting('synchronous_standby_names') <> ''";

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

/// The hosts of `store.url`, each with its name and the way to connect to it.
pub struct Hosts {
    hosts: Vec<(String, tokio_postgres::Config)>,
    tls: Option<MakeRustlsConnect>,
    connect_limit: Duration,
    allows_unsafe_commits: bool,
}

/// An open session. Dropping it closes the socket, even if a statement is under way.
pub struct Session {
    pub client: Client,
    /// Counts the commits that stopped waiting for the standbys.
    unreplicated: Arc<AtomicU64>,
    allows_unsafe_commits: bool,
    driver: AbortHandle,
}

struct Primary {
    timeline: String,
    session: Session,
}

impl Hosts {
    /// `url` is what follows `postgres://` in `config`.
    pub fn new(url: &str, config: &Config) -> Result<Hosts> {
        let url = Url::parse(url).context("bad store.url")?;
        let names_two = url.root_certificates.is_some() && config.ca.is_some();
        ensure!(!names_two, "give either store.ca or `sslrootcert` in store.url, and not both");
        let ca = url.root_certificates.or(config.ca.clone());
        ensure!(
            url.verify.is_some() || ca.is_none(),
            "store.ca and `sslrootcert` are of no use with sslmode=disable"
        );
        // Anybody can get some certificate from one of the system's roots.
        ensure!(
            url.verify != Some(Verify::Issuer) || ca.is_some(),
            "sslmode=verify-ca needs store.ca or `sslrootcert`"
        );
        let tls = url.verify.map(|it| tls::connector(it, ca.as_deref())).transpose()?;

        let mut common = tokio_postgres::Config::new();
        common.user(url.user).dbname(url.dbname).application_name(url.application_name);
        common.options(with_our_settings(&url.options)?).channel_binding(url.channel_binding);
        common.ssl_mode(if url.verify.is_some() { SslMode::Require } else { SslMode::Disable });
        let hosts = url.hosts.into_iter().map(|(name, port)| {
            (format!("{name}:{port}"), common.clone().host(name).port(port).clone())
        });
        Ok(Hosts {
            hosts: hosts.collect(),
            tls,
            connect_limit: url.connect_timeout.unwrap_or(CONNECT_LIMIT),
            allows_unsafe_commits: config.allow_unsafe_commits,
        })
    }

    /// Waits for a host to be the primary. A deposed primary may not know yet that it is, so of
    /// two, this takes the one that was promoted later.
    pub async fn find_primary(&self, password: Option<&str>) -> Result<Session> {
        let ask = |index| async move { (index, self.until_primary(index, password).await) };
        let mut asking: FuturesUnordered<_> = (0..self.hosts.len()).map(ask).collect();
        let mut reasons = vec!["it is silent, or a standby".to_owned(); self.hosts.len()];
        let (mut deadline, mut primaries) = (Instant::now() + self.connect_limit, Vec::new());
        while let Ok(Some((index, outcome))) = timeout_at(deadline, asking.next()).await {
            match outcome {
                Ok(primary) => {
                    deadline = deadline.min(Instant::now() + WAIT_FOR_RIVALS);
                    primaries.push(primary);
                }
                Err(error) => reasons[index] = format!("{error:#}"),
            }
        }
        let Some(primary) = primaries.into_iter().max_by(|a, b| a.timeline.cmp(&b.timeline)) else {
            let reasons =
                self.hosts.iter().zip(reasons).map(|(it, why)| format!("{}: {why}", it.0));
            bail!("no primary was found ({})", reasons.collect::<Vec<_>>().join("; "));
        };
        Ok(primary.session)
    }

    /// A session outlives its standby's promotion, so it is used the moment that happens.
    async fn until_primary(&self, index: usize, password: Option<&str>) -> Result<Primary> {
        let mut config = self.hosts[index].1.clone();
        password.map(|password| config.password(password));
        let session = match self.tls.clone() {
            Some(tls) => Session::new(config.connect(tls).await?, self.allows_unsafe_commits),
            None => Session::new(config.connect(NoTls).await?, self.allows_unsafe_commits),
        };
        loop {
            let role = session.client.query_typed_one(ASK_ROLE, &[]).await?;
            if let Some(timeline) = role.try_get(0)? {
                return Ok(Primary { timeline, session });
            }
            sleep(ASK_STANDBY_EVERY).await;
        }
    }
}

impl Session {
    fn new<T: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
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
        let driver = tokio::spawn(drive).abort_handle();
        Session { client, unreplicated, allows_unsafe_commits, driver }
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

impl Drop for Session {
    fn drop(&mut self) {
        self.driver.abort();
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

/// Ours would win over the URL's `options`, so a setting that is in both is refused.
fn with_our_settings(options: &str) -> Result<String> {
    let given = options.to_lowercase().replace('-', "_");
    for (name, _) in SETTINGS.iter().filter_map(|it| it.split_once('=')) {
        ensure!(
            !given.contains(&format!("{name}=")),
            "bad store.url: `options` may not set `{name}`, which the servers set themselves"
        );
    }
    Ok(format!("{options} -c {}", SETTINGS.join(" -c ")))
}
