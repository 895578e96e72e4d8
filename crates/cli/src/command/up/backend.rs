//! `up` as the studio's backend: it serves the game's page, and uses the admin token on the
//! page's behalf. It takes any player's word for who they are, so it listens only on loopback.

use std::net::SocketAddr;
use std::path::Path as FilePath;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::extract::{Path, Request, State};
use axum::http::header::{CACHE_CONTROL, HOST, ORIGIN, X_FRAME_OPTIONS};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::{Next, from_fn, map_request, map_response};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use surefoot_game::SessionId;
use surefoot_http::{Limits, Listener};
use surefoot_node::map::{Member, ServerId};
use surefoot_node::status::{Condition, Exposure};
use surefoot_server::http::{dashboard, decode_json};
use surefoot_server::hub::problem::{self, Answer, Refusal};
use surefoot_server::process;
use surefoot_server::process::staging::Staging;
use surefoot_wire::Token;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tower_http::services::ServeDir;

use crate::api::{ClusterStatus, CommandRequest, Commanded, Location, TokenRequest};
use crate::{AdminClient, AdminError};

const REPAIR_WITHIN: Duration = Duration::from_secs(20);
/// A state is saved on two.
const SERVERS_TO_SURVIVE: usize = 3;

type Shared = State<Arc<Backend>>;

pub struct Backend {
    pub cluster: AdminClient,
    pub staging: Staging,
    /// How many `up` runs.
    pub servers: usize,
    /// Where the relay takes browsers.
    pub gateway: SocketAddr,
    /// The view server's address, and where it takes browsers.
    pub view: (SocketAddr, SocketAddr),
    /// To the loop that owns the processes.
    pub kills: mpsc::Sender<ServerId>,
    /// The others take a moment to find it gone, and the status looks whole until then.
    pub last_killed: Mutex<Option<Member>>,
}

impl Backend {
    /// Serves on other threads until the process ends.
    pub fn start(self, address: SocketAddr, page: Option<&FilePath>) -> Result<()> {
        let api = Router::new()
            .route("/play/world", get(world))
            .route("/play/{session}/ticket", post(ticket))
            .route("/play/{session}/location", get(async |it, id| locate(it, id).await.map(Json)))
            .route("/play/{session}/command", post(command))
            .route("/play/{session}/kill-owner", post(kill_owner))
            .route(dashboard::FIGURES_PATH, get(figures))
            .layer(map_request(decode_json))
            .layer(map_response(problem::as_json))
            .merge(dashboard::page());
        let app = match page {
            Some(dir) => {
                ensure!(dir.join("index.html").exists(), "{} has no index.html", dir.display());
                api.fallback_service(ServeDir::new(dir))
            }
            None => api.route("/", get(Redirect::temporary("/dashboard"))),
        };
        let app = app.layer(from_fn(keep_other_sites_out)).with_state(Arc::new(self));
        let serve = Listener::bind(address, None)?.serve(app, Limits::default());
        let runtime = process::runtime()?;
        std::thread::spawn(move || runtime.block_on(serve));
        Ok(())
    }

    async fn ask<T: Send + 'static>(
        &self,
        call: impl FnOnce(&AdminClient) -> Result<T, AdminError> + Send + 'static,
    ) -> Answer<T> {
        let cluster = self.cluster.clone();
        let answer = tokio::task::spawn_blocking(move || call(&cluster)).await;
        answer.map_err(Refusal::unavailable)?.map_err(|error| match error {
            AdminError::Refused(status, why) => Refusal::new(status, why),
            unreachable => Refusal::unavailable(unreachable),
        })
    }
}

/// Any site that the user visits can aim requests at loopback. `Origin` gives those away, unless
/// the site has pointed its own name at loopback, and then `Host` does.
fn is_from_our_page(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(HOST).unwrap_or_default();
    matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"))
        && text(ORIGIN).is_none_or(|origin| origin.strip_prefix("http://") == Some(host))
}

async fn keep_other_sites_out(request: Request, next: Next) -> Response {
    if !is_from_our_page(request.headers()) {
        return (StatusCode::FORBIDDEN, "only this machine's own page may ask").into_response();
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    response
}

async fn ticket(State(backend): Shared, Path(session): Path<SessionId>) -> Answer<Json<Value>> {
    let request = TokenRequest { relayed: true, ..TokenRequest::new(session) };
    let text = backend.ask(move |cluster| cluster.token(&request)).await?.token;
    let token: Token = text.parse().map_err(|_| Refusal::unavailable("the token is unreadable"))?;
    Ok(Json(json!({
        "token": text,
        "world_seed": token.world_seed.to_string(),
        "relays": { token.endpoints[0].to_string(): format!("http://{}/", backend.gateway) },
        "views": { backend.view.0.to_string(): format!("http://{}/", backend.view.1) },
        "local": true,
    })))
}

/// A patch may have replaced the file that `up` was given.
async fn world(State(backend): Shared) -> Answer<Vec<u8>> {
    let game = backend.ask(AdminClient::cluster).await?.game;
    backend.staging.world_of(game).map_err(Refusal::unavailable)
}

async fn locate(State(backend): Shared, Path(session): Path<SessionId>) -> Answer<Location> {
    let found = backend.ask(move |cluster| cluster.locate(&[session])).await?.pop();
    found.ok_or_else(|| Refusal::unavailable("the cluster did not say"))
}

async fn command(
    State(backend): Shared,
    Path(session): Path<SessionId>,
    Json(request): Json<CommandRequest>,
) -> Answer<Json<Commanded>> {
    backend.ask(move |cluster| cluster.send_command(session, &request)).await.map(Json)
}

/// The promise is for one crash at a time, so it waits for the last to be repaired.
async fn kill_owner(backend: Shared, session: Path<SessionId>) -> Answer<Json<ServerId>> {
    let deadline = Instant::now() + REPAIR_WITHIN;
    let mut last_killed = backend.last_killed.lock().await;
    let status = loop {
        let status = backend.ask(AdminClient::status).await?;
        let is_back = status.servers.iter().all(|it| Some(&it.member) != last_killed.as_ref());
        let exposure = status.shards.iter().find_map(|it| it.exposure);
        let is_up = is_back && is_everybody_up(&status);
        if is_up && status.is_protected() {
            break status;
        } else if backend.servers < SERVERS_TO_SURVIVE {
            let why = format!("a kill would stop play: it takes {SERVERS_TO_SURVIVE} servers");
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        } else if Instant::now() > deadline {
            let otherwise = if is_up { "a shard is not served" } else { "a server is down" };
            let why = exposure.map_or(otherwise, Exposure::advice);
            return Err(Refusal::unavailable(format!("a kill could stop play: {why}")));
        }
        sleep(Duration::from_millis(100)).await;
    };
    let owner = locate(backend.clone(), session).await?.owner;
    let server = owner.ok_or_else(|| Refusal::unavailable("the player has no owner"))?.server;
    backend.kills.send(server).map_err(Refusal::unavailable)?;
    *last_killed = status.servers.into_iter().map(|it| it.member).find(|it| it.id == server);
    Ok(Json(server))
}

fn is_everybody_up(status: &ClusterStatus) -> bool {
    let mut loads = status.servers.iter().flat_map(|server| &server.loads);
    loads.all(|load| load.condition != Condition::Down)
}

async fn figures(State(backend): Shared) -> Answer<Json<Value>> {
    backend.ask(|cluster| cluster.get(dashboard::FIGURES_PATH)).await.map(Json)
}
