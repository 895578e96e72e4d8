//! Finding the primary among PostgreSQL's hosts, and setting up a session on it.
//!
//! The driver would try the hosts in turn, and wait for a frozen one each time. Here all are asked
//! at once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use surefoot_types::store::Run;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::NoTls;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::session::Session;
use super::succession::{Candidate, Listing, Primary, Succession};
use super::tls::{self, Verify};
use super::url::Url;
use crate::Config;
use crate::connection::{CONNECT_LIMIT, READ_LIMIT, WRITE_LIMIT, within};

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

/// What a search for the primary learns of one host.
enum News {
    Standby(Session),
    Primary(Candidate, Session),
    Commits(bool),
    Failed(anyhow::Error),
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
        let mut succession = self.succession.subscribe();
        let listed = succession.borrow().listed.len();
        let (found, mut session) = self.find_primary(password, Succession::goes_on_with).await?;
        let is_deposed = move |it: &Succession| {
            it.chosen != Some(found.primary)
                || (it.listed.len() > listed && it.listing(found.run) == Listing::Left)
        };
        session.end_after(async move { _ = succession.wait_for(is_deposed).await });
        Ok(session)
    }

    /// Waits for a host to be the primary, and chooses it. A deposed one may be the quickest to
    /// answer, so only one that `suffices` is taken without a look at the others.
    async fn find_primary(
        &self,
        password: Option<&str>,
        suffices: fn(&Succession, &Candidate) -> bool,
    ) -> Result<(Candidate, Session)> {
        let ask = |host, standby| {
            let role = self.ask_role(host, password, standby);
            role.map(move |it| (host, it.unwrap_or_else(News::Failed))).boxed()
        };
        let mut asking: FuturesUnordered<_> =
            (0..self.hosts.len()).map(|it| ask(it, None)).collect();
        let (mut answers, mut found) = (vec![None; self.hosts.len()], BTreeMap::new());
        let deadline = Instant::now() + self.connect_limit;
        while let Ok(Some((host, news))) = timeout_at(deadline, asking.next()).await {
            match news {
                News::Standby(session) => {
                    asking.push(ask(host, Some(session)));
                    answers[host] = Some("it is a standby".into());
                }
                News::Primary(it, session) if suffices(&self.succession.borrow(), &it) => {
                    return Ok((it, session));
                }
                News::Primary(it, session) => {
                    found.insert(host, (it, session));
                    let trial = self.commits(host, password);
                    asking.push(trial.map(move |it| (host, News::Commits(it))).boxed());
                    answers[host] = Some("it seems to be deposed".into());
                }
                News::Commits(commits) => {
                    _ = found.entry(host).and_modify(|it| it.0.commits = Some(commits))
                }
                News::Failed(error) => answers[host] = Some(format!("{error:#}")),
            }
            let known = self.succession.borrow();
            let best = found.values().map(|it| it.0).max_by_key(|it| known.rank(it));
            if best
                .is_some_and(|it| known.is_decided(&it, found.len() > 1, !answers.contains(&None)))
            {
                break;
            }
        }
        let Some((best, session)) = self.best_of(found.into_values()) else {
            let answers = answers.into_iter().map(|it| it.unwrap_or("it is silent".into()));
            let reasons =
                self.hosts.iter().zip(answers).map(|(it, why)| format!("{}: {why}", it.0));
            bail!("no primary was found ({})", reasons.collect::<Vec<_>>().join("; "));
        };
        self.succession
            .send_if_modified(|it| it.chosen.replace(best.primary) != Some(best.primary));
        Ok((best, session))
    }

    /// A run that the cluster has left counts only if it commits, as when an operator has gone back to it.
    fn best_of(
        &self,
        found: impl Iterator<Item = (Candidate, Session)>,
    ) -> Option<(Candidate, Session)> {
        let known = self.succession.borrow();
        found
            .filter(|(it, _)| it.commits == Some(true) || known.listing(it.run) != Listing::Left)
            .max_by_key(|(it, _)| {
                known.rank(&Candidate { commits: it.commits.or(Some(false)), ..*it })
            })
    }

    /// A session outlives its standby's promotion, so it is used the moment that happens.
    async fn ask_role(
        &self,
        host: usize,
        password: Option<&str>,
        standby: Option<Session>,
    ) -> Result<News> {
        let session = match standby {
            Some(session) => {
                sleep(ASK_STANDBY_EVERY).await;
                session
            }
            None => self.open(host, password).await?,
        };
        let Some(timeline) = session.timeline().await? else { return Ok(News::Standby(session)) };
        let (primary, run) = (Primary { host, timeline }, session.run().await?);
        Ok(News::Primary(Candidate { primary, run, commits: None }, session))
    }

    /// It takes a session of its own, since a commit that waits holds that up.
    async fn commits(&self, host: usize, password: Option<&str>) -> bool {
        match within(self.connect_limit, self.open(host, password)).await {
            Ok(session) => within(READ_LIMIT, session.confirm_reads()).await.is_ok(),
            Err(_) => false,
        }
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
        let keep_watching = async |host| {
            let mut succession = self.succession.subscribe();
            let is_another = |it: &Succession| it.chosen.is_some_and(|it| it.host != host);
            while succession.wait_for(is_another).await.is_ok() {
                tokio::select! {
                    _ = self.watch_host(host, password()) => sleep(WATCH_AGAIN_AFTER).await,
                    () = async { _ = succession.wait_for(|it| !is_another(it)).await } => {}
                }
            }
        };
        join_all((0..self.hosts.len()).map(keep_watching)).await;
    }

    /// Chooses anew whenever this host is a primary that commits.
    async fn watch_host(&self, host: usize, password: Option<String>) -> Result<Infallible> {
        let session = within(self.connect_limit, self.open(host, password.as_deref())).await?;
        loop {
            if within(READ_LIMIT, session.timeline()).await?.is_some() {
                within(WRITE_LIMIT, session.confirm_reads()).await?;
                self.find_primary(password.as_deref(), |_, _| false).await?;
                sleep(WATCH_AGAIN_AFTER).await;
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
