//! The HTTP API: its routes, who may use them, and how it fails.

mod cluster;
pub mod dashboard;
mod eras;
mod feed;
mod frame;
mod loss;
mod metrics;
mod players;
pub mod problem;
mod quarantine;
mod store_loss;
pub mod view_feed;

use std::future::ready;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json};
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use futures::stream;
use rustix::process::{Resource, getrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::time::timeout;
use tower::{Layer, service_fn};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::feed::point;
pub use self::metrics::Scrape;
use self::problem::{Answer, Refusal};
use crate::config::Tls;
use crate::hub::Hub;
use crate::{Config, api, route};

/// Room for an import of [`api::MAX_BULK`] of the largest states.
const MAX_BODY_BYTES: usize = 16 << 20;

type Shared = State<Arc<Hub>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Surefoot",
        description = "Any server takes any request, and passes it to the shard's leader. Every \
            request is safe to repeat. Every failure has a `Problem` as its body; after a 503, \
            the request may or may not have taken effect. Session IDs and ticks are 64-bit \
            numbers, written as decimal strings."
    ),
    components(schemas(api::Problem)),
    security(("admin" = []))
)]
struct Description;

fn open_routes() -> OpenApiRouter<Arc<Hub>> {
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(cluster::healthz))
        .routes(routes!(cluster::readyz))
        .routes(routes!(metrics::metrics))
}

fn guarded_routes() -> OpenApiRouter<Arc<Hub>> {
    OpenApiRouter::new()
        .routes(routes!(cluster::status))
        .routes(routes!(cluster::constants))
        .routes(routes!(cluster::drain))
        .routes(routes!(cluster::retire))
        .routes(routes!(loss::preview))
        .routes(routes!(store_loss::preview))
        .routes(routes!(eras::resume))
        .routes(routes!(eras::accept_loss))
        .routes(routes!(players::token))
        .routes(routes!(players::locate))
        .routes(routes!(players::read_one, players::delete))
        .routes(routes!(players::read_many))
        .routes(routes!(players::command))
        .routes(routes!(players::command_outcomes))
        .routes(routes!(players::kick))
        .routes(routes!(players::suspects))
        .routes(routes!(players::online))
        .routes(routes!(quarantine::list))
        .routes(routes!(quarantine::release))
        .routes(routes!(players::export))
        .routes(routes!(players::import))
        .routes(routes!(feed::feed))
        .route(dashboard::FIGURES_PATH, get(dashboard::figures))
        .route(route::FORWARDED_REQUESTS_PATH, post(forwarded_requests))
        .route(route::LEADERS_PATH, get(leaders))
}

/// The API's OpenAPI description, as `docs/openapi.json` holds it.
pub fn openapi() -> String {
    let mut description = open_routes().merge(guarded_routes()).into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("admin", bearer);
    description.to_pretty_json().expect("a description is plain data") + "\n"
}

pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

fn is_admitted(hub: &Hub, headers: &HeaderMap) -> bool {
    bearer(headers).is_some_and(|bearer| hub.secrets.read().admits(bearer))
}

async fn authorize_view(State(hub): Shared, request: Request, next: Next) -> Answer<Response> {
    if !bearer(request.headers()).is_some_and(|bearer| hub.secrets.read().admits_view(bearer)) {
        return Err(Refusal::new(StatusCode::UNAUTHORIZED, "the view secret is missing or wrong"));
    }
    Ok(next.run(request).await)
}

async fn authorize(State(hub): Shared, request: Request, next: Next) -> Answer<Response> {
    if !is_admitted(&hub, request.headers()) {
        return Err(Refusal::new(StatusCode::UNAUTHORIZED, "the admin token is missing or wrong"));
    }
    Ok(next.run(request).await)
}

async fn forwarded_requests(State(hub): Shared, headers: HeaderMap, body: Bytes) -> Answer<Body> {
    let forwarded_requests = postcard::from_bytes(&body).map_err(Refusal::bad_request)?;
    let takes_progress = headers.contains_key(route::TAKES_PROGRESS);
    let has_news = Arc::new(AtomicBool::new(false));
    let news = has_news.clone();
    let run = Box::pin(async move {
        let note = || news.store(takes_progress, Relaxed);
        postcard::to_stdvec(&hub.run_forwarded_requests(forwarded_requests, note).await)
    });
    let pieces = stream::unfold(Some((run, has_news)), async |running| {
        let (mut run, has_news) = running?;
        loop {
            if let Ok(responses) = timeout(Duration::from_secs(1), &mut run).await {
                return Some((responses, None));
            } else if has_news.swap(false, Relaxed) {
                return Some((Ok(vec![route::PROGRESS]), Some((run, has_news))));
            }
        }
    });
    Ok(Body::from_stream(pieces))
}

async fn leaders(State(hub): Shared) -> Json<route::Leaders> {
    Json(hub.mapped_leaders())
}

/// The API's port, bound early so that a mistake shows before the server joins the cluster.
pub struct Listener {
    socket: TcpListener,
    tls: Option<RustlsConfig>,
}

impl Listener {
    pub fn bind(config: &Config) -> Result<Listener> {
        let address = config.admin.bind;
        let socket =
            TcpListener::bind(address).with_context(|| format!("cannot bind {address}"))?;
        socket.set_nonblocking(true)?;
        let tls = config.tls.as_ref().map(server_tls).transpose();
        Ok(Listener { socket, tls: tls.context("bad tls.cert or tls.key")? })
    }

    pub async fn serve(self, hub: Arc<Hub>) -> Result<()> {
        let guarded = guarded_routes().route_layer(from_fn_with_state(hub.clone(), authorize));
        let for_views = axum::Router::new()
            .route(view_feed::FRAME_PATH, get(view_feed::frame))
            .route(view_feed::GAME_PATH, get(view_feed::game))
            .route_layer(from_fn_with_state(hub.clone(), authorize_view));
        let app = axum::Router::from(open_routes().merge(guarded))
            .merge(for_views)
            .merge(dashboard::page())
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .layer(map_response(problem::as_json))
            .with_state(hub);
        // Each connection holds a clone, so that they can be counted.
        let open = Arc::new(());
        let app = service_fn(move |_: SocketAddr| {
            let has_room = Arc::strong_count(&open) as u64 <= most_connections();
            let service = has_room.then(|| Extension(open.clone()).layer(app.clone()));
            ready(service.ok_or("too many connections"))
        });
        let server = axum_server::from_tcp(self.socket)?;
        let ended = match self.tls.map(RustlsAcceptor::new) {
            Some(tls) => server.acceptor(tls.acceptor(NoDelayAcceptor)).serve(app).await,
            None => server.acceptor(NoDelayAcceptor).serve(app).await,
        };
        ended.context("the HTTP API failed")
    }
}

/// Anyone can connect and say nothing. If that used up the process's file descriptors, every disk
/// would fail at its next segment.
fn most_connections() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2
}

fn server_tls(tls: &Tls) -> Result<RustlsConfig> {
    let chain = CertificateDer::pem_slice_iter(&read(&tls.cert)?).collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(&read(&tls.key)?)?;
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with cc alone")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = rustls::ServerConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
    Ok(RustlsConfig::from_config(Arc::new(builder.with_single_cert(chain, key)?)))
}

/// For calls to the other servers.
pub fn client(config: &Config) -> Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder().no_proxy().tls_built_in_root_certs(false);
    if let Some(tls) = &config.tls {
        builder = builder.add_root_certificate(reqwest::Certificate::from_pem(&read(&tls.ca)?)?);
    }
    builder.connect_timeout(Duration::from_secs(1)).build().context("bad tls.ca")
}

fn read(file: &Path) -> Result<Vec<u8>> {
    std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}
