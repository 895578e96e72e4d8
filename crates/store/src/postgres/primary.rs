//! Finding the primary among PostgreSQL's hosts, and setting up a session on it.
//!
//! The driver would try the hosts in turn, and wait for a frozen one each time. Here all are asked
//! at once.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use surefoot_node::store::Run;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::NoTls;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::session::Session;
use super::succession::{Primary, Succession, Timeline};
use super::tls::{self, Verify};
use super::url::Url;
use crate::Config;
use crate::connection::{CONNECT_LIMIT, within};
use crate::lane::READ_LIMIT;

const ASK_STANDBY_EVERY: Duration = Duration::from_millis(50);
/// How often the other hosts are asked while a primary is in use.
const WATCH_EVERY: Duration = Duration::from_millis(250);
const WATCH_AGAIN_AFTER: Duration = Duration::from_secs(1);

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

/// The hosts of `store.url`, each with its name and the way to connect to it.
pub struct Hosts {
    hosts: Vec<(String, tokio_postgres::Config)>,
    tls: Option<MakeRustlsConnect>,
    connect_limit: Duration,
    allows_unsafe_commits: bool,
    succession: watch::Sender<Succession>,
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
            succession: watch::Sender::default(),
        })
    }

    pub fn note_listed(&self, run: Run) {
        self.succession.send_modify(|it| it.listed.push(run));
    }

    /// A session on the primary, which ends once another is known to have taken over.
    pub async fn connect(&self, password: Option<&str>) -> Result<Session> {
        let (primary, mut session) = self.find_primary(password).await?;
        let run = within(READ_LIMIT, session.run()).await?;
        let mut succession = self.succession.subscribe();
        let listed = succession.borrow().listed.len();
        // An operator may have gone back to this database. Only then can it still commit.
        if succession.borrow().has_left(run) {
            let commit = within(READ_LIMIT, session.confirm_reads()).await;
            commit
                .with_context(|| format!("{} seems to be deposed", self.hosts[primary.host].0))?;
        }
        let is_deposed = move |it: &Succession| {
            it.has_passed(primary.timeline) || (it.listed.len() > listed && it.has_left(run))
        };
        session.end_after(async move { _ = succession.wait_for(is_deposed).await });
        Ok(session)
    }

    /// Waits for a host to be the primary. A deposed one may not know that it is, and may be the
    /// quickest to answer. So every host is waited for, unless one is as late as the latest known.
    async fn find_primary(&self, password: Option<&str>) -> Result<(Primary, Session)> {
        let ask =
            |host, standby| async move { (host, self.ask_role(host, password, standby).await) };
        let mut asking: FuturesUnordered<_> =
            (0..self.hosts.len()).map(|it| ask(it, None)).collect();
        let mut answers = vec![None; self.hosts.len()];
        let (deadline, mut best) =
            (Instant::now() + self.connect_limit, None::<(Primary, Session)>);
        while let Ok(Some((host, outcome))) = timeout_at(deadline, asking.next()).await {
            answers[host] = Some(match outcome {
                Ok((session, Some(timeline))) => {
                    let found = [(Primary { host, timeline }, session)];
                    best = found.into_iter().chain(best).max_by_key(|it| it.0.timeline);
                    "it is a primary".into()
                }
                Ok((session, None)) => {
                    asking.push(ask(host, Some(session)));
                    "it is a standby".into()
                }
                Err(error) => format!("{error:#}"),
            });
            let latest = self.succession.borrow().latest;
            if let Some((best, _)) = &best
                && (latest.is_some_and(|it| best.timeline >= it.timeline)
                    || !answers.contains(&None))
            {
                break;
            }
        }
        let Some((primary, session)) = best else {
            let answers = answers.into_iter().map(|it| it.unwrap_or("it is silent".into()));
            let reasons =
                self.hosts.iter().zip(answers).map(|(it, why)| format!("{}: {why}", it.0));
            bail!("no primary was found ({})", reasons.collect::<Vec<_>>().join("; "));
        };
        self.succession.send_if_modified(|it| it.latest.replace(primary) != Some(primary));
        Ok((primary, session))
    }

    /// A session outlives its standby's promotion, so it is used the moment that happens.
    async fn ask_role(
        &self,
        host: usize,
        password: Option<&str>,
        standby: Option<Session>,
    ) -> Result<(Session, Option<Timeline>)> {
        let session = match standby {
            Some(session) => {
                sleep(ASK_STANDBY_EVERY).await;
                session
            }
            None => self.open(host, password).await?,
        };
        let timeline = session.timeline().await?;
        Ok((session, timeline))
    }

    async fn open(&self, host: usize, password: Option<&str>) -> Result<Session> {
        let mut config = self.hosts[host].1.clone();
        password.map(|password| config.password(password));
        Ok(match self.tls.clone() {
            Some(tls) => Session::new(config.connect(tls).await?, self.allows_unsafe_commits),
            None => Session::new(config.connect(NoTls).await?, self.allows_unsafe_commits),
        })
    }

    /// Watches every host but the primary for a promotion, without end.
    pub async fn watch(&self, password: impl Fn() -> Option<String>) {
        let watch_host = async |host| {
            let mut succession = self.succession.subscribe();
            let is_another = |it: &Succession| it.latest.is_some_and(|it| it.host != host);
            while succession.wait_for(is_another).await.is_ok() {
                tokio::select! {
                    _ = self.report_promotions(host, password()) => sleep(WATCH_AGAIN_AFTER).await,
                    () = async { _ = succession.wait_for(|it| !is_another(it)).await } => {}
                }
            }
        };
        join_all((0..self.hosts.len()).map(watch_host)).await;
    }

    async fn report_promotions(&self, host: usize, password: Option<String>) -> Result<Infallible> {
        let session = within(self.connect_limit, self.open(host, password.as_deref())).await?;
        loop {
            if let Some(timeline) = within(READ_LIMIT, session.timeline()).await? {
                self.succession.send_if_modified(|it| {
                    let earlier = it.latest.as_mut().filter(|it| it.timeline < timeline);
                    earlier.map(|it| *it = Primary { host, timeline }).is_some()
                });
            }
            sleep(WATCH_EVERY).await;
        }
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
