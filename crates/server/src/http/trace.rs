//! The route for traced inputs.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use surefoot_node::trace::{TRACED_ONE_IN, WorkerTime};

use super::caller::Shared;
use crate::api::{Trace, TraceQuery};
use crate::hub::problem::{Answer, Refusal};

/// The stages of a sample of this server's latest inputs, and where its workers' time has gone.
///
/// It is not passed on, so ask each server.
#[utoipa::path(get, path = "/v1/trace", tag = "operate", params(TraceQuery),
    responses((status = 200, body = Trace)))]
pub async fn trace(State(hub): Shared, Query(asked): Query<TraceQuery>) -> Answer<Json<Trace>> {
    if asked.one_in == 0 || !asked.one_in.is_multiple_of(TRACED_ONE_IN) {
        return Err(Refusal::bad_request(format!(
            "one_in must be a multiple of {TRACED_ONE_IN}, above 0"
        )));
    }
    let last = Duration::from_millis(asked.last_ms.into());
    let inputs = hub.workers.iter().flat_map(|it| it.traces.latest(last, asked.one_in)).collect();
    let times = hub.reports().await.map(|reports| reports.into_iter().map(|it| it.time));
    Ok(Json(Trace { inputs, worker_time: times.and_then(|all| all.reduce(WorkerTime::plus)) }))
}
