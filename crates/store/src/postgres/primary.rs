//! Finding the primary among PostgreSQL's hosts, and setting up a session on it.
//!
//! The driver would try the hosts in turn, and wait for a frozen one each time. Here all are asked
//! at once.

use std::future::poll_fn;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Config;

const SCHEMA_VERSION: i32 = 2;
const DEFAULT_PORT: u16 = 5432;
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
    case when not pg_is_in_recovery() then left(pg_walfile_name(pg_current_wal_lsn()), 8) end,
    current_setting('synchronous_standby_names') <> '' and current_setting('fsync')::boolean";

/// The hosts of `store.url`, each with its name and the way to connect to it.
pub struct Hosts {
    hosts: Vec<(String, tokio_postgres::Config)>,
    tls: MakeRustlsConnect,
    warn_of_one_copy: Once,
}

/// An open session. Dropping it closes the socket, even if a statement is under way.
pub struct Session {
    pub client: Client,
    warnings: Arc<AtomicU64>,
    driver: AbortHandle,
}

struct Primary {
    timeline: String,
    is_replicated: bool,
    session: Session,
}

impl Hosts {
    pub fn new(config: &Config) -> Result<Hosts> {
        // The driver does not know this name for what we always do.
        let url = config.url.replace("sslmode=verify-full", "sslmode=require");
        let given: tokio_postgres::Config = url.parse().context("bad store.url")?;
        let rule = "store.url must hold no password: put it in the secrets, as `store_password`";
        ensure!(given.get_password().is_none(), rule);
        let user = given.get_user().context("store.url must name a user: postgres://USER@HOST")?;
        ensure!(!given.get_hosts().is_empty(), "store.url must name a host");
        let is_plain = given.get_ssl_mode() == SslMode::Disable;
        ensure!(!is_plain || config.ca.is_none(), "store.ca is of no use with sslmode=disable");

        let mut common = tokio_postgres::Config::new();
        common.user(user).dbname(given.get_dbname().unwrap_or(user));
        common.application_name(given.get_application_name().unwrap_or("surefoot"));
        common.options(SETTINGS.map(|setting| format!("-c {setting}")).join(" "));
        common.ssl_mode(if is_plain { SslMode::Disable } else { SslMode::Require });
        common.channel_binding(given.get_channel_binding());
        let ports = given.get_ports();
        let hosts = given.get_hosts().iter().enumerate().map(|(index, host)| {
            let port = ports.get(index).or(ports.first()).copied().unwrap_or(DEFAULT_PORT);
            let name = match host {
                Host::Tcp(name) => name.clone(),
                Host::Unix(path) => path.display().to_string(),
            };
            (format!("{name}:{port}"), common.clone().host(name).port(port).clone())
        });
        let roots = if is_plain { RootCertStore::empty() } else { roots(config.ca.as_deref())? };
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with cc alone"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let tls = MakeRustlsConnect::new(tls.with_root_certificates(roots).with_no_client_auth());
        Ok(Hosts { hosts: hosts.collect(), tls, warn_of_one_copy: Once::new() })
    }

    /// Waits for a host to be the primary. A deposed primary may not know yet that it is, so of
    /// two, this takes the one that was promoted later.
    pub async fn find_primary(&self, password: Option<&str>, limit: Duration) -> Result<Session> {
        let ask = |index| async move { (index, self.until_primary(index, password).await) };
        let mut asking: FuturesUnordered<_> = (0..self.hosts.len()).map(ask).collect();
        let mut reasons = vec!["it is silent, or a standby".to_owned(); self.hosts.len()];
        let (mut deadline, mut primaries) = (Instant::now() + limit, Vec::new());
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
        if !primary.is_replicated {
            self.warn_of_one_copy.call_once(|| {
                tracing::warn!(
                    "PostgreSQL has no synchronous standby, or fsync is off: it may lose saved players"
                );
            });
        }
        Ok(primary.session)
    }

    /// A session outlives its standby's promotion, so it is used the moment that happens.
    async fn until_primary(&self, index: usize, password: Option<&str>) -> Result<Primary> {
        let mut config = self.hosts[index].1.clone();
        password.map(|password| config.password(password));
        let session = Session::open(&config, self.tls.clone()).await?;
        loop {
            let role = session.client.query_typed_one(ASK_ROLE, &[]).await?;
            if let Some(timeline) = role.try_get(0)? {
                session.check_schema().await?;
                return Ok(Primary { timeline, is_replicated: role.try_get(1)?, session });
            }
            sleep(ASK_STANDBY_EVERY).await;
        }
    }
}

impl Session {
    async fn open(config: &tokio_postgres::Config, tls: MakeRustlsConnect) -> Result<Session> {
        let (client, mut connection) = config.connect(tls).await?;
        let warnings = Arc::new(AtomicU64::new(0));
        let counter = warnings.clone();
        let drive = async move {
            while let Some(Ok(message)) = poll_fn(|cx| connection.poll_message(cx)).await {
                if let AsyncMessage::Notice(notice) = message {
                    tracing::warn!("PostgreSQL says: {}", notice.message());
                    counter.fetch_add(1, SeqCst);
                }
            }
        };
        Ok(Session { client, warnings, driver: tokio::spawn(drive).abort_handle() })
    }

    /// Runs a statement, and takes a warning for a failure. If a commit's wait for the standbys is
    /// cancelled or times out, PostgreSQL only warns, and then reports success.
    pub async fn unless_warned<T>(&self, statement: impl Future<Output = T>) -> Result<T> {
        let before = self.warnings.load(SeqCst);
        let outcome = statement.await;
        ensure!(self.warnings.load(SeqCst) == before, "the standbys may not have the commit");
        Ok(outcome)
    }

    /// A database with no schema passes: it is an empty store.
    async fn check_schema(&self) -> Result<()> {
        let found = self.client.query_typed("select version from surefoot.schema", &[]).await;
        let Some(row) = unless_missing(found)?.and_then(|mut rows| rows.pop()) else {
            return Ok(());
        };
        let version: i32 = row.try_get(0)?;
        ensure!(
            version == SCHEMA_VERSION,
            "its schema has version {version}, and this build needs version {SCHEMA_VERSION}"
        );
        Ok(())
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

fn roots(ca: Option<&Path>) -> Result<RootCertStore> {
    let certificates = match ca {
        None => rustls_native_certs::load_native_certs().certs,
        Some(file) => CertificateDer::pem_file_iter(file)
            .and_then(Iterator::collect)
            .map_err(|error| anyhow!("cannot read store.ca, {}: {error}", file.display()))?,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    ensure!(!roots.is_empty(), "there is no certificate to verify PostgreSQL's by: set store.ca");
    Ok(roots)
}
