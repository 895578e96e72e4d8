//! Failures, which all reach the caller as a status code and a [`Problem`].

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use surefoot_api::protocol::CLUSTER;
use surefoot_node::admin::{self, Failure};

use crate::api::Problem;

pub type Answer<T> = Result<T, Refusal>;

pub struct Refusal(pub StatusCode, pub String);

impl Refusal {
    pub fn new(status: StatusCode, why: impl Display) -> Refusal {
        Refusal(status, why.to_string())
    }

    pub fn bad_request(why: impl Display) -> Refusal {
        Refusal::new(StatusCode::BAD_REQUEST, why)
    }

    pub fn not_found(why: impl Display) -> Refusal {
        Refusal::new(StatusCode::NOT_FOUND, why)
    }

    pub fn unavailable(why: impl Display) -> Refusal {
        Refusal::new(StatusCode::SERVICE_UNAVAILABLE, why)
    }

    pub fn game_is_stuck() -> Refusal {
        Refusal::unavailable("the game's code is stuck")
    }

    pub fn no_date() -> Refusal {
        Refusal::unavailable(crate::hub::NO_DATE)
    }

    pub fn worker_is_silent() -> Refusal {
        Refusal::unavailable("a worker does not answer")
    }

    /// For a response that is not of the kind which its request gives.
    pub fn unexpected(response: &admin::Response) -> Refusal {
        Refusal::unavailable(format!("the leader answered {response:?}"))
    }
}

impl From<Failure> for Refusal {
    fn from(failure: Failure) -> Refusal {
        match failure {
            Failure::NotLeader => {
                Refusal::unavailable("no leader answered in time: see the status")
            }
            Failure::Busy | Failure::TooLarge | Failure::Overtaken => Refusal::unavailable(failure),
            Failure::BadImport => Refusal::bad_request(failure),
            Failure::UnknownKey => {
                Refusal::new(StatusCode::GONE, "it has expired, or the player is offline")
            }
            Failure::Quarantined
            | Failure::NotImportable
            | Failure::TooManyCommands
            | Failure::Unreadable(_)
            | Failure::Unreplayed(_)
            | Failure::Unmigrated(_) => Refusal::new(StatusCode::CONFLICT, failure),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

/// A whole `answer`, unless there is a `refusal`. That then has what could be found, and what is `lacking`.
pub fn partly(answer: impl Serialize, refusal: Option<Refusal>, lacking: Problem) -> Response {
    let Some(Refusal(status, error)) = refusal else { return Json(answer).into_response() };
    let partial = serde_json::to_value(answer).ok();
    (status, Json(Problem { error, partial, ..lacking })).into_response()
}

/// Wraps the text of any failure, whether ours or that of axum's own parsers.
pub async fn as_json(response: Response) -> Response {
    let status = response.status();
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if status.is_success() || status.is_redirection() || is_json {
        return response;
    }
    // By this a client tells a server's refusal from a balancer's.
    let cluster = response.headers().get(CLUSTER).map(|it| [(CLUSTER, it.clone())]);
    let text = axum::body::to_bytes(response.into_body(), 1 << 16).await.unwrap_or_default();
    let error = match &*text {
        [] => status.to_string(),
        text => String::from_utf8_lossy(text).into(),
    };
    (status, cluster, Json(Problem { error, ..Problem::default() })).into_response()
}
