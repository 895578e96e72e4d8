//! The HTTP API: its routes, who may use them, and how it fails.

mod asking;
mod backup;
mod bulk;
mod caller;
pub mod carried_events;
mod cluster;
mod commands;
pub mod dashboard;
mod declared;
mod eras;
mod event_cursor;
mod events;
mod facts;
mod feed;
mod figures;
mod frame;
pub mod keys;
mod late_copies;
mod loss;
mod metrics;
pub mod origin;
pub mod patch;
mod players;
mod quarantine;
mod store_loss;
mod trace;
pub mod view_feed;
mod vouching;

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state, map_request, map_response};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json};
use futures::StreamExt;
use surefoot_http::{Limits, Listener};
use surefoot_service::file::decode_text;
use surefoot_service::tls::{self, Identity};
use tokio::task::JoinSet;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::caller::bearer;
use self::caller::{Shared, is_admitted};
pub use self::feed::point;
pub use self::metrics::Scrape;
use crate::api;
use crate::config::Config;
use crate::facts::{CONFIRMED_PATH, EDITS_PATH, LOAN_PATH, MESSAGE_PATH};
use crate::hub::problem::{self, Answer, Refusal};
use crate::hub::{Hub, route};

/// Room for an import of [`api::MAX_BULK`] of the largest states.
const MAX_BODY_BYTES: usize = 16 << 20;
/// A batch of this size is treated as a single request is, so that a door waits behind no stream of commands.
const SMALL_BODY_BYTES: u64 = 1 << 10;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Surefoot",
        description = "Any server takes any request, and passes it to the shard's leader. Every \
            request is safe to repeat, and one that changes something needs a deadline. Every failure has a `Problem` as its body; after a 503, \
            the request may or may not have taken effect. Session IDs and ticks are 64-bit \
            numbers, written as decimal strings. Requests with the tag `views` go to a view \
            server's `--admin` port instead, with the `views` secret."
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
        .routes(routes!(patch::versions))
        .routes(routes!(loss::preview))
        .routes(routes!(store_loss::preview))
        .routes(routes!(eras::resume))
        .routes(routes!(eras::accept_loss))
        .routes(routes!(players::token))
        .routes(routes!(players::locate))
        .routes(routes!(players::read_one, players::delete))
        .routes(routes!(bulk::read_many))
        .routes(routes!(commands::command))
        .routes(routes!(facts::time))
        .routes(routes!(facts::read_fact, facts::put_fact, facts::delete_fact))
        .routes(routes!(bulk::command_outcomes))
        .routes(routes!(players::kick))
        .routes(routes!(players::suspects))
        .routes(routes!(players::online))
        .routes(routes!(quarantine::list))
        .routes(routes!(quarantine::release))
        .routes(routes!(players::export))
        .routes(routes!(players::import))
        .routes(routes!(backup::former_games))
        .routes(routes!(backup::restore_start))
        .routes(routes!(feed::feed))
        .route(dashboard::FIGURES_PATH, get(dashboard::figures))
        .route(route::FORWARDED_REQUESTS_PATH, post(forwarded_requests))
        .route(patch::PROGRESS_PATH, post(patch::progress))
        .route(patch::REHEARSAL_PATH, post(patch::rehearse))
        .route(patch::RESIDENTS_PATH, post(patch::residents))
        .route(MESSAGE_PATH, post(facts::answer_peer))
        .route(LOAN_PATH, post(facts::lend))
        .route(CONFIRMED_PATH, post(facts::lend_confirmed))
        .route(route::LEADERS_PATH, get(leaders))
}

/// These are guarded too, and [yield to the workers](yield_to_workers).
fn batch_routes() -> OpenApiRouter<Arc<Hub>> {
    OpenApiRouter::new()
        .routes(routes!(commands::commands))
        .routes(routes!(events::events))
        .routes(routes!(carried_events::export_events, carried_events::import_events))
        .routes(routes!(trace::trace))
        .routes(routes!(backup::export_facts))
        .routes(routes!(backup::try_facts))
        .routes(routes!(backup::try_players))
        .routes(routes!(backup::import_facts))
        .routes(routes!(facts::list_facts, facts::change_facts))
        .route(EDITS_PATH, post(facts::passed_on))
}

fn figure_routes() -> OpenApiRouter<Arc<Hub>> {
    OpenApiRouter::new().routes(routes!(figures::put_figures))
}

/// The API's OpenAPI description, together with that of the view servers'.
pub fn openapi(of_views: utoipa::openapi::OpenApi) -> String {
    let mut description = open_routes()
        .merge(guarded_routes())
        .merge(batch_routes())
        .merge(figure_routes())
        .into_openapi()
        .merge_from(of_views);
    late_copies::describe(&mut description.paths);
    for secret in ["admin", "figures", "views"] {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme(secret, bearer);
    }
    description.to_pretty_json().expect("a description is plain data") + "\n"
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

/// Has a request read and answered on the thread for batches, where it holds up no player's input.
async fn yield_to_workers(State(hub): Shared, request: Request, next: Next) -> Answer<Response> {
    if request.method() == Method::POST
        && request.size_hint().exact().is_some_and(|it| it <= SMALL_BODY_BYTES)
    {
        return Ok(next.run(request).await);
    }
    // The set ends its task if the backend hangs up.
    let mut task = JoinSet::new();
    task.spawn_on(next.run(request), &hub.for_batches);
    task.join_next().await.expect("it has a task").map_err(Refusal::unavailable)
}

/// Takes a JSON body as editors and shells save it, with or without a byte order mark.
pub async fn decode_json(request: Request) -> Answer<Request> {
    let kind = request.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
    if !kind.is_some_and(|kind| kind.to_ascii_lowercase().contains("json")) {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    let bytes = Bytes::from_request(Request::from_parts(head.clone(), body), &()).await;
    let bytes = bytes.map_err(|why| Refusal::new(why.status(), why.body_text()))?;
    let text =
        decode_text(&bytes).map_err(|why| Refusal::bad_request(format!("the body: {why}")))?;
    Ok(Request::from_parts(head, text.into_owned().into()))
}

async fn forwarded_requests(State(hub): Shared, headers: HeaderMap, body: Bytes) -> Answer<Body> {
    let expires = headers.get(route::EXPIRES_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    let forwarded_requests: Vec<_> = postcard::from_bytes(&body).map_err(Refusal::bad_request)?;
    if !crate::hub::deadline::within(expires, hub.takes_in_time(&forwarded_requests)).await {
        return Err(Refusal::unavailable("the requests may have been too long on their way"));
    }
    let pieces = hub.run_forwarded_requests(forwarded_requests).map(|batch| {
        let frames: postcard::Result<Vec<_>> = batch.iter().map(postcard::to_stdvec_cobs).collect();
        frames.map(|it| it.concat())
    });
    Ok(Body::from_stream(pieces))
}

async fn leaders(State(hub): Shared) -> Json<crate::hub::Leaders> {
    Json(hub.mapped_leaders())
}

/// The API's port, bound early so that a mistake shows before the server joins the cluster.
pub fn bind(config: &Config) -> Result<Listener> {
    Listener::bind(config.admin.bind, identity(config)?.map(|it| tls::server(it)))
}

/// The API's certificate and key, if it has any.
pub fn identity(config: &Config) -> Result<Option<Arc<Identity>>> {
    let identity = config.tls.as_ref().map(|it| Identity::follow(&it.cert, &it.key));
    identity.transpose().context("bad tls.cert or tls.key")
}

pub async fn serve(listener: Listener, hub: Arc<Hub>, facts: crate::facts::Handle) -> Result<()> {
    let described = Arc::new(guarded_routes().merge(batch_routes()).into_openapi().paths);
    let guard_against_late_copies =
        from_fn_with_state((hub.clone(), described), late_copies::enforce);
    let batches = batch_routes()
        .route_layer(guard_against_late_copies.clone())
        .route_layer(map_request(decode_json))
        .route_layer(from_fn_with_state(hub.clone(), yield_to_workers));
    let guarded = guarded_routes()
        .route_layer(guard_against_late_copies)
        .route_layer(map_request(decode_json))
        .merge(batches);
    let guarded = declared::refusing_the_rest(guarded)
        .route_layer(map_request(origin::require_between_servers))
        .route_layer(from_fn_with_state(hub.clone(), authorize));
    let for_sources = declared::refusing_the_rest(figure_routes())
        .route_layer(from_fn_with_state(hub.clone(), figures::authorize));
    let for_views = axum::Router::new()
        .route(view_feed::FRAME_PATH, get(view_feed::frame))
        .route(view_feed::FIGURES_PATH, get(view_feed::figures))
        .route(view_feed::OFFERS_PATH, post(view_feed::offers))
        .route(view_feed::GAME_PATH, get(view_feed::game))
        .route(view_feed::CONFIRMATION_PATH, get(view_feed::confirm_origin))
        .route_layer(from_fn_with_state(hub.clone(), view_feed::forward))
        .route_layer(from_fn_with_state(hub.clone(), authorize_view));
    let app = axum::Router::from(open_routes().merge(guarded).merge(for_sources))
        .merge(for_views)
        .merge(dashboard::page())
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(hub.clone(), origin::check))
        .layer(map_response(problem::as_json))
        .layer(Extension(facts))
        .with_state(hub.clone());
    let listener = listener.sparing(move |headers| {
        let secrets = hub.secrets.read();
        let opens =
            |it| secrets.admits(it) || secrets.admits_view(it) || secrets.admits_figures(it);
        bearer(headers).is_some_and(opens)
    });
    listener.serve(app, Limits::default()).await.context("the HTTP API failed")
}
