//! The live dashboard: a page in the binary, and the one request that it repeats.
//!
//! The page is public and holds nothing. Its figures need the admin token.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;
use axum::{Json, Router};
use futures::future::join_all;
use serde::Serialize;
use surefoot_node::counters::Durations;
use surefoot_node::map::ServerId;
use surefoot_node::punctuality::LateCause;
use surefoot_node::status::ServerStatus;

use super::caller::{Facts, Shared};
use super::cluster;
use crate::Metrics;
use crate::api::ClusterStatus;
use crate::hub::Hub;
use crate::hub::problem::Answer;

pub const FIGURES_PATH: &str = "/dashboard/figures";

/// A frozen server must not hold up the news that it is frozen.
const PATIENCE: Duration = Duration::from_millis(400);
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
const FILES: [(&str, &str, &str); 5] = [
    ("/dashboard", "text/html", include_str!("index.html")),
    ("/dashboard/style.css", "text/css", include_str!("style.css")),
    ("/dashboard/main.js", "text/javascript", include_str!("main.js")),
    ("/dashboard/rates.js", "text/javascript", include_str!("rates.js")),
    ("/dashboard/view.js", "text/javascript", include_str!("view.js")),
];

#[derive(Serialize)]
pub struct Figures {
    status: ClusterStatus,
    /// Of the servers that answered.
    totals: BTreeMap<ServerId, Totals>,
    /// Of the servers that have players.
    punctuality: BTreeMap<ServerId, Judged>,
    /// Of the ejected servers: the cause, and what it means.
    ejections: BTreeMap<ServerId, (LateCause, &'static str)>,
    bounds_us: &'static [u64],
}

#[derive(Serialize)]
struct Judged {
    on_time_share: f64,
    /// The cause and what it means, if more inputs are late than is promised.
    breach: Option<(LateCause, &'static str)>,
}

/// One server's counters, over all its workers. The page makes rates of them.
#[derive(Serialize)]
struct Totals {
    inputs: f64,
    fillers: f64,
    dropped: f64,
    cpu_s: f64,
    /// How many replies were held for no longer than each bound, and then how many in all.
    held: Vec<f64>,
    /// For how many seconds it has not heard each relay and each view server, by address.
    relays: BTreeMap<String, f64>,
    views: BTreeMap<String, f64>,
}

pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)];
        routes.route(path, get(async move || (headers, text)))
    })
}

pub async fn figures(State(hub): Shared, facts: Facts) -> Answer<Json<Figures>> {
    let Json(status) = cluster::status(State(hub.clone()), facts, Default::default()).await?;
    let scrapes = join_all(status.servers.iter().map(|it| scrape(&hub, it.member.id))).await;
    let totals = scrapes.into_iter().flatten().collect();
    let judge = |server: &ServerStatus| {
        let punctuality = server.punctuality()?;
        let breach = punctuality.breach().map(|cause| (cause, cause.advice()));
        Some((server.member.id, Judged { on_time_share: punctuality.on_time_share(), breach }))
    };
    let punctuality = status.servers.iter().filter_map(judge).collect();
    let ejected = status.servers.iter().filter_map(|it| Some((it.member.id, it.ejected_for()?)));
    let ejections = ejected.map(|(id, cause)| (id, (cause, cause.advice()))).collect();
    Ok(Json(Figures { status, totals, punctuality, ejections, bounds_us: &Durations::BOUNDS_US }))
}

async fn scrape(hub: &Hub, server: ServerId) -> Option<(ServerId, Totals)> {
    let request = hub.call(reqwest::Method::GET, server, "/metrics")?.timeout(PATIENCE);
    let metrics = Metrics(request.send().await.ok()?.error_for_status().ok()?.text().await.ok()?);
    let total = |name| metrics.sum(&format!("surefoot_{name}_total"), &[]);
    let bounds = Durations::BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string());
    let held = bounds.chain(["+Inf".into()]);
    let held = held.map(|le| metrics.sum("surefoot_reply_hold_seconds_bucket", &[("le", &le)]));
    let [inputs, fillers, dropped, cpu_s] =
        ["inputs", "fillers", "dropped", "worker_cpu_seconds"].map(total);
    let [relays, views] =
        ["surefoot_relay_silence_seconds", "surefoot_view_silence_seconds"].map(|name| {
            let series = metrics.series(name);
            series.filter_map(|(labels, it)| Some((labels.split('"').nth(1)?.into(), it))).collect()
        });
    Some((server, Totals { inputs, fillers, dropped, cpu_s, held: held.collect(), relays, views }))
}
