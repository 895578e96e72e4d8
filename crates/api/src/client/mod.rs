//! A blocking client for the HTTP API, for the command line, the lab and tests.

mod backup;
mod figures;
mod late_copies;
mod views;
mod world;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use reqwest::blocking::{Client, ClientBuilder, RequestBuilder, Response};
use reqwest::header::{CONTENT_TYPE, HeaderMap};
use reqwest::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use surefoot_game::SessionId;
use surefoot_types::map::{Cluster, ServerId};
use surefoot_wire::{Secret, ShardId};

pub use self::figures::FigureSource;
pub use self::views::ViewClient;
use crate::protocol::Origin;
use crate::*;

/// For answers that one server gives from its own memory.
const QUICK: Duration = Duration::from_secs(1);
/// Longer than a server keeps trying to reach a shard's leader.
const PATIENT: Duration = Duration::from_secs(15);
/// For an answer that needs every row of the store.
const WHOLE_STORE: Duration = Duration::from_secs(600);
const NAMES_NO_ORIGIN: &str = "the server's answer lacks the header `surefoot-cluster`: if it runs an earlier release, use that release's command";

/// Makes one try, at the server with this URL.
trait Sender: FnMut(&AdminClient, &str, RequestBuilder) -> Result<Response, AdminError> {}

impl<F: FnMut(&AdminClient, &str, RequestBuilder) -> Result<Response, AdminError>> Sender for F {}

/// Talks to whichever of its servers answers. Every call is safe to repeat, so each moves on to
/// the next server if one fails. Clones share their connections.
///
/// A try that got no answer does nothing once its call has returned. For that, a change waits up to 15 s
/// before it fails, and a release or an operator's word also waits so long before it moves on.
#[derive(Clone)]
pub struct AdminClient {
    http: Client,
    urls: Vec<String>,
    token: Secret,
    preferred: Arc<AtomicUsize>,
    /// Since when every answer about the events of each part has lacked shards.
    lacks_shards_since: Arc<Mutex<BTreeMap<world::Part, Instant>>>,
    command_patience: Duration,
    time: Arc<late_copies::KnownTime>,
    /// If the client keeps to one origin, that of its first answer.
    origin: Option<Arc<OnceLock<Origin>>>,
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// No server answered.
    #[error("cannot reach the cluster")]
    Unreachable(#[from] reqwest::Error),
    /// The file of certificates to trust is unusable.
    #[error("{0:#}")]
    BadAuthorities(anyhow::Error),
    /// A server said no, with this HTTP status and reason.
    #[error("{1} ({0})")]
    Refused(StatusCode, String),
}

/// One server's metrics, in Prometheus's text form.
#[derive(Clone, Debug)]
pub struct Metrics(pub String);

impl Metrics {
    /// The sum of a metric's series that have all these labels. `sum("surefoot_sent_bytes_total",
    /// &[("link", "peers")])` adds up every worker's.
    pub fn sum(&self, name: &str, labels: &[(&str, &str)]) -> f64 {
        self.series(name)
            .filter(|(found, _)| labels.iter().all(|(k, v)| found.contains(&format!("{k}={v:?}"))))
            .map(|(_, value)| value)
            .sum()
    }

    /// Each series of a metric: its labels as they are written, and its value.
    pub fn series(&self, name: &str) -> impl Iterator<Item = (&str, f64)> {
        let series =
            self.0.lines().filter_map(move |line| line.strip_prefix(name)?.rsplit_once(' '));
        series
            .filter(|(labels, _)| labels.is_empty() || labels.starts_with('{'))
            .filter_map(|(labels, value)| Some((labels, value.parse().ok()?)))
    }
}

impl AdminClient {
    /// A client for servers that speak plain HTTP. Panics if there are none.
    pub fn new(servers: &[SocketAddr], token: &Secret) -> Result<AdminClient, AdminError> {
        AdminClient::connect(servers.iter().map(ToString::to_string), token, None)
    }

    /// A client for the servers in `SUREFOOT_CLUSTER`, with the file of secrets in `SUREFOOT_SECRETS`,
    /// and for HTTPS, the certificates in `SUREFOOT_CA`. `up` and the lab set these for a backend.
    pub fn from_env() -> anyhow::Result<AdminClient> {
        let servers = std::env::var("SUREFOOT_CLUSTER");
        let servers = anyhow::Context::context(servers, "SUREFOOT_CLUSTER must list the servers")?;
        let [secrets, ca] = ["SUREFOOT_SECRETS", "SUREFOOT_CA"].map(std::env::var_os);
        let token = crate::Secrets::load(secrets.as_ref().map(Path::new))?.admin.remove(0);
        let servers = servers.split(',').map(|it| it.trim().into());
        Ok(AdminClient::connect(servers, &token, ca.as_ref().map(Path::new))?)
    }

    /// A client for servers given as `host:port`. With `ca`, it speaks HTTPS and trusts the
    /// certificates in that PEM file. Blank addresses are skipped, and it fails if none is left.
    pub fn connect(
        servers: impl IntoIterator<Item = String>,
        token: &Secret,
        ca: Option<&Path>,
    ) -> Result<AdminClient, AdminError> {
        let builder = crate::protocol::client(ca).map_err(AdminError::BadAuthorities)?;
        let builder = ClientBuilder::from(builder).timeout(PATIENT);
        let scheme = if ca.is_some() { "https" } else { "http" };
        // With a blank address, the path's first word would pass for a host, and be sent the secret.
        let servers = servers.into_iter().filter(|at| !at.trim().is_empty());
        let urls = Vec::from_iter(servers.map(|at| format!("{scheme}://{}", at.trim())));
        if urls.is_empty() {
            let why = "no server's address was given";
            return Err(AdminError::Refused(StatusCode::BAD_REQUEST, why.into()));
        }
        let (token, preferred) = (token.clone(), Arc::default());
        Ok(AdminClient {
            http: builder.build()?,
            urls,
            token,
            preferred,
            lacks_shards_since: Arc::default(),
            command_patience: PATIENT,
            time: Arc::default(),
            origin: None,
        })
    }

    /// Gives up on a server that has not answered a command or a bulk read after this long. A
    /// machine that dies closes no connection, so only a time-out moves the call on to another.
    pub fn with_command_patience(self, command_patience: Duration) -> AdminClient {
        AdminClient { command_patience, ..self }
    }

    /// For work whose calls must all mean the same game. After the first answer, a server of another
    /// cluster refuses the client and its clones, and so does one on the other side of a patch.
    #[doc(hidden)]
    pub fn keeping_to_one_origin(self) -> AdminClient {
        AdminClient { origin: Some(Arc::default()), ..self }
    }

    /// Clients that each begin with another of the servers, and share their connections.
    pub fn one_for_each_server(&self) -> Vec<AdminClient> {
        (0..self.urls.len()).map(|at| self.beginning_with(at)).collect()
    }

    /// A client that makes its own choice of server from then on.
    fn beginning_with(&self, at: usize) -> AdminClient {
        let (preferred, lacks_shards_since) = (Arc::new(at.into()), Arc::default());
        AdminClient { preferred, lacks_shards_since, ..self.clone() }
    }

    /// The same client for other servers, such as all that a status names. Panics if there are none.
    pub fn with_servers(&self, servers: &[SocketAddr]) -> AdminClient {
        assert!(!servers.is_empty(), "a client needs a server");
        let (scheme, _) = self.urls[0].split_once(':').expect("each URL has its scheme");
        let urls = servers.iter().map(|at| format!("{scheme}://{at}")).collect();
        AdminClient { urls, ..self.beginning_with(0) }
    }

    /// Every server and shard.
    pub fn status(&self) -> Result<ClusterStatus, AdminError> {
        self.call(Method::GET, "/v1/status", |it| it.timeout(QUICK))
    }

    /// [`AdminClient::status`], in which no shard is protected by a server that has just died.
    pub fn fresh_status(&self) -> Result<ClusterStatus, AdminError> {
        let finish = |it: RequestBuilder| it.timeout(QUICK + Duration::from_millis(2_500));
        Ok(self.send(Method::GET, "/v1/status?fresh=true", finish)?.json()?)
    }

    /// The cluster's constants, with the key that maps sessions to shards.
    pub fn cluster(&self) -> Result<Cluster, AdminError> {
        self.get("/v1/cluster")
    }

    /// The metrics of the server that answers. Give the client only one to choose which.
    pub fn metrics(&self) -> Result<Metrics, AdminError> {
        Ok(Metrics(self.send(Method::GET, "/metrics", |it| it.timeout(QUICK))?.text()?))
    }

    /// The traced inputs of the server that answers. Give the client only one to choose which.
    pub fn trace(&self, wanted: TraceQuery) -> Result<Trace, AdminError> {
        self.call(Method::GET, "/v1/trace", |it| it.query(&wanted).timeout(QUICK))
    }

    /// Issues a connect token.
    pub fn token(&self, request: &TokenRequest) -> Result<IssuedToken, AdminError> {
        self.post("/v1/tokens", request)
    }

    /// Each session's shard and owner, in the order given. Takes any number.
    pub fn locate(&self, sessions: &[SessionId]) -> Result<Vec<Location>, AdminError> {
        self.post_in_bulk("/v1/locate", sessions)
    }

    /// One player's saved state, with its view, or `None` if it has never played.
    pub fn player(&self, session: SessionId) -> Result<Option<Player>, AdminError> {
        match self.get(&format!("/v1/players/{session}")) {
            Err(AdminError::Refused(StatusCode::NOT_FOUND, _)) => Ok(None),
            other => other.map(Some),
        }
    }

    /// The saved states of those of `sessions` that have ever played. Takes any number.
    pub fn players(&self, sessions: &[SessionId]) -> Result<Vec<Player>, AdminError> {
        self.post_in_bulk("/v1/read", sessions)
    }

    /// Applies a command, given as bytes, once for each `key`.
    pub fn command(
        &self,
        session: SessionId,
        key: &str,
        bytes: &[u8],
    ) -> Result<Commanded, AdminError> {
        let hex = Some(hex::encode(bytes));
        self.send_command(session, &CommandRequest { key: key.into(), command: None, hex })
    }

    /// Applies a command in either form.
    pub fn send_command(
        &self,
        session: SessionId,
        request: &CommandRequest,
    ) -> Result<Commanded, AdminError> {
        let path = format!("/v1/players/{session}/commands");
        let finish = |it: RequestBuilder| it.json(request).timeout(self.command_patience);
        self.change(Method::POST, &path, finish, Response::json)
    }

    /// Ends a player's connection, and bars the tokens that it has used.
    pub fn kick(&self, session: SessionId) -> Result<(), AdminError> {
        self.change(Method::POST, &format!("/v1/players/{session}/kick"), |it| it, Ok).map(drop)
    }

    /// Kicks a player, unless a kick with this key has done so. Use it if you repeat a call that has failed.
    pub fn kick_once(&self, session: SessionId, key: &str) -> Result<(), AdminError> {
        let path = format!("/v1/players/{session}/kick");
        let finish = |it: RequestBuilder| it.headers(late_copies::key_of(key.as_bytes()));
        self.change(Method::POST, &path, finish, Ok).map(drop)
    }

    /// Deletes a player, unless a deletion with this key has done so already.
    pub fn delete(&self, session: SessionId, key: &str) -> Result<(), AdminError> {
        let path = format!("/v1/players/{session}");
        self.change(Method::DELETE, &path, |it| it.query(&[("key", key)]), Ok).map(drop)
    }

    /// What has become of up to [`MAX_BULK`] confirmed commands.
    pub fn command_outcomes(
        &self,
        commands: &[ConfirmedCommand],
    ) -> Result<Vec<CommandOutcome>, AdminError> {
        self.post("/v1/command-outcomes", &commands)
    }

    /// The online players that have sent something that an honest client does not.
    pub fn suspects(&self) -> Result<Vec<Player>, AdminError> {
        self.get("/v1/suspects")
    }

    /// How many players are online, by every leader's own count.
    pub fn online(&self) -> Result<u64, AdminError> {
        self.get("/v1/online")
    }

    /// How many of those have logged in, and so would be spared by a restore.
    #[doc(hidden)]
    pub fn visitors(&self) -> Result<u64, AdminError> {
        self.get("/v1/online?visitors=true")
    }

    /// The quarantined players of the shards that answer, and the shards that do not.
    #[doc(hidden)]
    pub fn quarantine_within_reach(&self) -> anyhow::Result<(Vec<Incident>, Vec<ShardId>)> {
        // Another server may reach more.
        let mut best = Err(anyhow::anyhow!("no server was asked"));
        for url in &self.urls {
            match self.quarantine_at(url) {
                Ok(whole) if whole.1.is_empty() => return Ok(whole),
                partial => best = best.or(partial),
            }
        }
        best
    }

    fn quarantine_at(&self, url: &str) -> anyhow::Result<(Vec<Incident>, Vec<ShardId>)> {
        let request =
            self.http.get(format!("{url}/v1/quarantine")).bearer_auth(self.token.reveal());
        let response = request.send().map_err(AdminError::from)?;
        let status = response.status();
        if status.is_success() {
            return Ok((response.json()?, Vec::new()));
        }
        let Problem { error, partial, missing_shards, .. } = response.json()?;
        let partial = partial.ok_or(AdminError::Refused(status, error))?;
        Ok((serde_json::from_value(partial)?, missing_shards))
    }

    /// How many players the store has in each version of the game.
    pub fn versions(&self) -> Result<BTreeMap<u32, u64>, AdminError> {
        self.call(Method::GET, "/v1/versions", |it| it.timeout(WHOLE_STORE))
    }

    /// Every quarantined player, and why it is so.
    pub fn quarantine(&self) -> Result<Vec<Incident>, AdminError> {
        self.get("/v1/quarantine")
    }

    /// Lets a quarantined player log in again.
    ///
    /// Only one server is asked, since a release that has ended it would end the next one too.
    pub fn release(&self, session: SessionId, how: Release) -> Result<(), AdminError> {
        let path = format!("/v1/players/{session}/release");
        self.post_to_one(&path, |it| it.query(&how), Self::send_expiring).map(drop)
    }

    /// For a request that may end the server which gets it.
    fn post_to_one(
        &self,
        path: &str,
        finish: impl FnOnce(RequestBuilder) -> RequestBuilder,
        mut send: impl Sender,
    ) -> Result<Response, AdminError> {
        // This finds a server that answers.
        self.status()?;
        let url = &self.urls[self.preferred.load(Relaxed)];
        let request = self.http.post(format!("{url}{path}")).headers(late_copies::new_key());
        let request = finish(request.bearer_auth(self.token.reveal()));
        send(self, url, request.timeout(self.command_patience))
    }

    /// Tells a server to hand its shards over. Returns at once.
    pub fn drain(&self, server: ServerId) -> Result<(), AdminError> {
        let path = format!("/v1/servers/{}/drain", server.0);
        self.try_each_server(Method::POST, &path, |it| it, Self::send_expiring, Ok).map(drop)
    }

    /// Retires a server that is gone for good.
    pub fn retire(&self, server: ServerId) -> Result<(), AdminError> {
        let path = format!("/v1/servers/{}/retire", server.0);
        self.try_each_server(Method::POST, &path, |it| it, Self::send_expiring, Ok).map(drop)
    }

    /// What accepting the loss of each stalled shard would keep. It changes nothing.
    pub fn preview_loss(&self) -> Result<Vec<LossPreview>, AdminError> {
        self.get("/v1/loss-preview")
    }

    /// Which shards the player store has lost writes of. It changes nothing.
    pub fn preview_store_loss(&self) -> Result<StoreLoss, AdminError> {
        self.get("/v1/store-loss")
    }

    /// Says that the stalled shards' disks are the latest, and returns the shards once they are served.
    pub fn resume(&self, absent: AbsentServers) -> Result<Vec<ShardId>, AdminError> {
        Ok(self.give_word::<Resumed>("/v1/resume", &absent)?.shards)
    }

    /// Moves shards to a new era, and returns them.
    pub fn accept_loss(&self, which: AcceptLoss) -> Result<Vec<ShardId>, AdminError> {
        Ok(self.give_word::<LossAccepted>("/v1/accept-loss", &which)?.shards)
    }

    /// The next page of a shard's players, in order of ID. An empty page is the end.
    pub fn export(&self, shard: ShardId, page: Page) -> Result<Vec<Player>, AdminError> {
        let path = format!("/v1/shards/{}/players", shard.0);
        self.call(Method::GET, &path, |it| it.query(&page))
    }

    /// Restores up to [`MAX_BULK`] exported players.
    pub fn import(&self, players: &[Player], restore: Restore) -> Result<Imported, AdminError> {
        // The server may have to pass the players on, over a slow link.
        let body = serde_json::to_vec(players).expect("players are plain data");
        let patience = self.command_patience + crate::protocol::SLOWEST_BYTE * body.len() as u32;
        let finish = |it: RequestBuilder| {
            it.query(&restore)
                .header(CONTENT_TYPE, "application/json")
                .body(body.clone())
                .timeout(patience)
        };
        let path = "/v1/import";
        // A repeat does no harm, unless it puts a player back in quarantine who has been released.
        match players.iter().any(|it| it.quarantined) {
            true => self.try_each_server(
                Method::POST,
                path,
                finish,
                Self::send_expiring,
                Response::json,
            ),
            false => self.change(Method::POST, path, finish, Response::json),
        }
    }

    /// Subscribes to the feed. It ends when the connection does.
    pub fn feed(
        &self,
        subscription: &Subscription,
    ) -> Result<impl Iterator<Item = Frame> + use<>, AdminError> {
        let stream = self.send(Method::GET, "/v1/feed", |it| it.query(subscription))?;
        Ok(BufReader::new(stream).lines().map_while(|line| serde_json::from_str(&line.ok()?).ok()))
    }

    #[doc(hidden)]
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, AdminError> {
        self.call(Method::GET, path, |it| it)
    }

    #[doc(hidden)]
    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, AdminError> {
        self.call(Method::POST, path, |it| it.json(body))
    }

    /// A server may have to vouch for the coordinator before it ends a stall, and each takes its time.
    fn give_word<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, AdminError> {
        let finish = |it: RequestBuilder| it.json(body).timeout(2 * PATIENT);
        self.try_each_server(Method::POST, path, finish, Self::send_expiring, Response::json)
    }

    fn post_in_bulk<T: DeserializeOwned>(
        &self,
        path: &str,
        sessions: &[SessionId],
    ) -> Result<Vec<T>, AdminError> {
        let mut all = Vec::new();
        for chunk in sessions.chunks(MAX_BULK) {
            let body = Sessions { sessions: chunk.to_vec() };
            let finish = |it: RequestBuilder| it.json(&body).timeout(self.command_patience);
            all.extend(self.call::<Vec<T>>(Method::POST, path, finish)?);
        }
        Ok(all)
    }

    /// An answer that is cut short counts as none.
    fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, AdminError> {
        self.try_each_server(method, path, finish, Self::send_plain, Response::json)
    }

    fn send(
        &self,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, AdminError> {
        self.try_each_server(method, path, finish, Self::send_plain, Ok)
    }

    fn send_plain(&self, _url: &str, request: RequestBuilder) -> Result<Response, AdminError> {
        accepted(request.send()?)
    }

    /// For a server whose answer lacked what another may reach. Calls turn to the next one only once
    /// it has answered a quick one, since they would wait much longer for a dead one.
    fn find_another_server(&self) {
        let left = self.preferred.load(Relaxed);
        let scout = self.beginning_with((left + 1) % self.urls.len());
        if scout.send(Method::GET, "/healthz", |it| it.timeout(QUICK)).is_ok() {
            self.prefer(left, scout.preferred.load(Relaxed));
        }
    }

    /// Leaves it be if a clone has turned elsewhere since this one saw `former`.
    fn prefer(&self, former: usize, server: usize) {
        self.preferred.compare_exchange(former, server, Relaxed, Relaxed).ok();
    }

    /// Starts with the last that answered.
    fn try_each_server<T>(
        &self,
        method: Method,
        path: &str,
        finish: impl Fn(RequestBuilder) -> RequestBuilder,
        mut send: impl Sender,
        read: fn(Response) -> reqwest::Result<T>,
    ) -> Result<T, AdminError> {
        let key = if method.is_safe() { HeaderMap::new() } else { late_copies::new_key() };
        let first = self.preferred.load(Relaxed);
        let mut last_error = None;
        for index in (first..self.urls.len()).chain(0..first) {
            let request = self.http.request(method.clone(), format!("{}{path}", self.urls[index]));
            let origin = self.origin.as_ref().and_then(|it| it.get());
            let request = request.headers(origin.map(|it| it.headers()).unwrap_or_default());
            let request = finish(request.headers(key.clone()).bearer_auth(self.token.reveal()));
            match send(self, &self.urls[index], request) {
                Ok(response) => {
                    if let Some(kept) = &self.origin {
                        let unnamed = || {
                            AdminError::Refused(
                                StatusCode::UPGRADE_REQUIRED,
                                NAMES_NO_ORIGIN.into(),
                            )
                        };
                        let told = Origin::of(response.headers()).ok_or_else(unnamed)?;
                        kept.get_or_init(|| told);
                    }
                    match read(response) {
                        Ok(answer) => {
                            self.prefer(first, index);
                            return Ok(answer);
                        }
                        Err(cut) => last_error = Some(cut.into()),
                    }
                }
                Err(error @ AdminError::Refused(status, _)) if status.is_client_error() => {
                    // A list of figures may be refused only because dead servers have used up its time.
                    self.prefer(first, index);
                    return Err(error);
                }
                // What one server said tells more than that a later one is down.
                Err(AdminError::Unreachable(_))
                    if matches!(last_error, Some(AdminError::Refused(..))) => {}
                Err(error) => last_error = Some(error),
            }
        }
        Err(last_error.expect("there is at least one server"))
    }
}

fn accepted(response: Response) -> Result<Response, AdminError> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let text = response.text()?;
    let reason = serde_json::from_str(&text).map_or(text, |problem: Problem| problem.error);
    Err(AdminError::Refused(status, reason))
}

#[cfg(test)]
mod address_tests {
    use super::*;

    #[test]
    fn a_blank_address_names_no_server() {
        let token = Secret([7; 32]);
        let urls = |list: &str| {
            AdminClient::connect(list.split(',').map(Into::into), &token, None)
                .ok()
                .map(|it| it.urls)
        };
        assert_eq!(urls("127.0.0.1:7600, ").unwrap(), ["http://127.0.0.1:7600"]);
        assert_eq!(urls(""), None);
    }
}
