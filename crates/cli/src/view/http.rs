//! A view server's HTTP port: who is near a point, health checks and metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Uri};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use surefoot_game::Presence;
use surefoot_http::{Limits, Listener};
use surefoot_server::http::{Scrape, point};
use surefoot_server::hub::problem::{self, Answer, Refusal};
use surefoot_wire::view::Range;

use super::board::{Board, no_frames};
use super::rewind::Rewinder;

/// The header that says of how many shards an answer may lack players.
const MISSING_SHARDS: &str = "surefoot-missing-shards";
const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1_000;
/// A thread that has left no report for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(1);

type Shared = State<Arc<Board>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Near {
    at_mm: String,
    radius_mm: Option<u64>,
    limit: Option<usize>,
    #[serde(default)]
    partial: bool,
}

/// 64-bit numbers are decimal strings, as in the servers' API.
#[derive(Serialize)]
struct Nearby {
    session: String,
    tick: String,
    position_mm: [i64; 3],
    appearance: String,
    visibility: String,
}

pub async fn serve(
    board: Arc<Board>,
    (range, shards): (Range, u16),
    rewinder: Arc<Rewinder>,
) -> Result<()> {
    let listener = Listener::bind(board.me.admin, None)?;
    let near = move |board, uri, headers, asked| near((range, shards), board, uri, headers, asked);
    let rewinds = rewinder.clone().routes();
    let routes = Router::new()
        .route("/v1/near", get(near))
        .route("/healthz", get(healthz))
        .route("/readyz", get(readyz))
        .route("/metrics", get(move |board| metrics(board, rewinder)))
        .with_state(board.clone())
        .merge(rewinds)
        .layer(map_response(problem::as_json));
    let listener = listener.sparing(move |headers| board.authorize(headers).is_ok());
    listener.serve(routes, Limits::default()).await
}

/// The game hides nobody from a gameplay server.
async fn near(
    (range, shards): (Range, u16),
    State(board): Shared,
    uri: Uri,
    headers: HeaderMap,
    Query(asked): Query<Near>,
) -> Answer<Response> {
    board.authorize(&headers)?;
    let at = point(&asked.at_mm)?;
    let (most_mm, limit) = (range.enter_mm(), asked.limit.unwrap_or(DEFAULT_LIMIT));
    let radius_mm = asked.radius_mm.unwrap_or(most_mm);
    if radius_mm > most_mm || limit > MAX_LIMIT {
        let rule = format!("radius_mm can be {most_mm} at most, and limit {MAX_LIMIT}");
        return Err(Refusal::bad_request(rule));
    }
    let world = board.latest();
    let home = world.home_of(range.tile_of(at)).filter(|_| world.is_fresh(board.now()));
    let home = home.ok_or_else(no_frames)?;
    if home != board.me {
        return Ok(Redirect::temporary(&format!("http://{}{uri}", home.admin)).into_response());
    }
    let known = world.known_shards(board.now(), board.me, range.tile_of(at));
    let missing = usize::from(shards).saturating_sub(known);
    if missing > 0 && !asked.partial {
        return Err(Refusal::unavailable(format!(
            "{missing} of {shards} shards are not known at that place: ask again, or give `partial`"
        )));
    }
    let nearby = |(_, it): (u64, &Presence)| Nearby {
        session: it.session.to_string(),
        tick: it.tick.0.to_string(),
        position_mm: it.position_mm,
        appearance: hex::encode(it.appearance),
        visibility: it.visibility.to_string(),
    };
    let found = world.nearest(at, radius_mm, limit, |_| true);
    let found = Json(Vec::from_iter(found.into_iter().map(nearby)));
    Ok(([(MISSING_SHARDS, missing)], found).into_response())
}

async fn healthz(State(board): Shared) -> Answer<&'static str> {
    let is_running = board.now() - board.report.lock().made_at < STUCK_AFTER;
    is_running.then_some("ok\n").ok_or_else(|| Refusal::unavailable("a thread is stuck"))
}

async fn readyz(State(board): Shared) -> Answer<&'static str> {
    board.latest().is_fresh(board.now()).then_some("ok\n").ok_or_else(no_frames)
}

async fn metrics(State(board): Shared, rewinder: Arc<Rewinder>) -> Answer<impl IntoResponse> {
    let (mut scrape, report) = (Scrape::default(), board.report.lock().clone());
    for (count, &total) in &report.counters {
        let name: &str = count.into();
        let help = format!("The view server's count of {}.", name.replace('_', " "));
        scrape.add(&format!("view_{name}_total"), &help, &[], total as f64);
    }
    let figures = board.figures.lock().players();
    for (name, help, value) in [
        (
            "view_ready",
            "Whether its frames are fresh.",
            board.latest().is_fresh(board.now()).into(),
        ),
        ("view_watchers", "Clients that it serves.", report.watchers as u64),
        ("view_players", "Players in its tiles or in range.", board.latest().players() as u64),
        ("view_figures", "Figures in its tiles or in range.", figures as u64),
        ("view_feed_bytes_total", "Bytes of frames received.", board.feed_bytes.load(Relaxed)),
    ] {
        scrape.add(name, help, &[], value as f64);
    }
    rewinder.add_metrics(&mut scrape);
    board.offers.add_metrics(&mut scrape);
    scrape.add_link("view_players", &report.link);
    scrape.into_response().map_err(Refusal::unavailable)
}
