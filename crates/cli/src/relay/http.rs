//! A relay's health checks and metrics. It has no other API.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use surefoot_http::{Limits, Listener};
use surefoot_net::LinkState;
use surefoot_server::http::Scrape;

use super::pass::{Board, Report};

/// A thread that has left no report for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(1);

type Boards = Arc<[Arc<Board>]>;
type Browsers = Option<Arc<surefoot_gateway::Counters>>;
type Trouble = (StatusCode, &'static str);

pub async fn serve(address: SocketAddr, boards: Boards, browsers: Browsers) -> Result<()> {
    let routes = Router::new()
        .route("/healthz", get(healthz))
        .route("/readyz", get(readyz))
        .route("/metrics", get(move |boards| metrics(boards, browsers)));
    Listener::bind(address, None)?.serve(routes.with_state(boards), Limits::default()).await
}

fn reports(boards: &Boards) -> Result<Vec<Report>, Trouble> {
    let is_fresh = |report: &Report| report.made_at.elapsed() < STUCK_AFTER;
    let reports = boards.iter().map(|board| board.report.lock().clone().filter(is_fresh));
    reports.collect::<Option<_>>().ok_or((StatusCode::SERVICE_UNAVAILABLE, "a thread is stuck\n"))
}

async fn healthz(State(boards): State<Boards>) -> Result<&'static str, Trouble> {
    reports(&boards).map(|_| "ok\n")
}

async fn readyz(State(boards): State<Boards>) -> Result<&'static str, Trouble> {
    let reports = reports(&boards)?;
    if let Some(link) =
        reports.iter().find_map(|it| it.players.link.filter(|it| *it != LinkState::Up))
    {
        return Err((StatusCode::SERVICE_UNAVAILABLE, link.describe()));
    }
    let is_ready = reports.iter().all(|report| report.is_ready);
    let why = "no whole map from any server: check --servers and the `relays` secret\n";
    is_ready.then_some("ok\n").ok_or((StatusCode::SERVICE_UNAVAILABLE, why))
}

async fn metrics(
    State(boards): State<Boards>,
    browsers: Browsers,
) -> Result<impl IntoResponse, Trouble> {
    let mut scrape = Scrape::default();
    if let Some(it) = browsers {
        let [refused, dropped] = [&it.refused, &it.dropped].map(|it| it.load(Relaxed) as f64);
        scrape.add("relay_browsers", "Browsers connected.", &[], it.browsers.load(Relaxed).into());
        scrape.add(
            "relay_browsers_refused_total",
            "Browsers with no connection slot.",
            &[],
            refused,
        );
        scrape.add("relay_browser_dropped_total", "Their packets not passed on.", &[], dropped);
    }
    for (index, report) in reports(&boards)?.iter().enumerate() {
        scrape.worker = Some(index.to_string());
        let counters = &report.counters;
        for (count, &total) in &counters.counts {
            let name: &str = count.into();
            let help = format!("The relay's count of {}.", name.replace('_', " "));
            scrape.add(&format!("relay_{name}_total"), &help, &[], total as f64);
        }
        for (cause, &total) in &counters.dropped {
            let labels = [("cause", cause.into())];
            scrape.add("relay_dropped_total", "Packets ignored.", &labels, total as f64);
        }
        for (name, help, value) in [
            ("relay_players", "Addresses that servers send states to.", counters.players as f64),
            ("relay_strangers", "Other addresses with a connection ID.", counters.strangers as f64),
            ("relay_ready", "Whether it follows the shard map.", report.is_ready.into()),
            ("relay_cpu_seconds_total", "The thread's CPU time.", report.cpu_time.as_secs_f64()),
        ] {
            scrape.add(name, help, &[], value);
        }
        scrape.add_link("relay_players", &report.players);
        scrape.add_link("relay_servers", &report.servers);
    }
    scrape.into_response().map_err(|_| (StatusCode::INTERNAL_SERVER_ERROR, "cannot encode\n"))
}
