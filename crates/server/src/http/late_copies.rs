//! The one rule that keeps a request which its backend has given up from undoing a later one.
//!
//! A network or a balancer can deliver a request minutes late, and it then has the very bytes of a new one.
//! So a request must carry a deadline, unless [`guard`] says why it needs none. A route that is not named
//! there needs one. `journal/decisions/deadlines.md` has the options that lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, MatchedPath, Query, Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use surefoot_api::protocol::NOT_AFTER;
use surefoot_game::{TICK, WorldTime};
use utoipa::PartialSchema;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn, Paths};
use utoipa::openapi::{Required, ResponseBuilder};

use super::declared;
use crate::api::FactCondition;
use crate::hub::problem::{Answer, Refusal};
use crate::hub::{Hub, deadline};

/// Keys of facts are remembered for this long. A deadline that is further off is most likely in other units.
const FURTHEST_MS: u64 = 3_600_000;
const LACKS_DEADLINE: &str = "nothing was done: a change needs the header `Surefoot-Not-After`, \
    or a copy that the network holds up could undo a later one";
const DEADLINE: &str = "the world time at which you will give this try up: Unix time in ticks of \
    10 ms, at most an hour ahead";

/// What keeps a late copy of a request from doing harm.
enum Guard {
    /// It can do none.
    Harmless,
    /// Its deadline.
    Deadline,
    /// Its deadline, unless its query and its body have conditions that do as well.
    DeadlineUnless(fn(&Uri, &[u8]) -> bool),
}

fn guard(method: &Method, path: &str) -> Guard {
    match (method.as_str(), path) {
        ("GET" | "HEAD", _) => Guard::Harmless,
        // These only read. A token bars older ones only once it is used, and a late one reaches nobody.
        ("POST", "/v1/read" | "/v1/locate" | "/v1/command-outcomes" | "/v1/tokens")
        | ("POST", "/v1/try-facts" | "/v1/try-players" | "/v1/rewind") => Guard::Harmless,
        // A cursor acknowledges only what its reader had dealt with, and never moves a shard's place back.
        ("POST", "/v1/events") => Guard::Harmless,
        // A list has its own time, and replaces only an earlier one.
        ("POST", "/v1/figures") => Guard::Harmless,
        // The server that passes a change on gives it an expiry, which is no later than its deadline.
        _ if path.starts_with("/internal/") => Guard::Harmless,
        ("POST", "/v1/commands") => Guard::DeadlineUnless(|_, body| {
            parse::<Vec<Command>>(body).is_some_and(|all| all.iter().all(|it| it.expires.is_some()))
        }),
        ("PUT", "/v1/facts/{name}") => {
            Guard::DeadlineUnless(|_, body| parse(body).is_some_and(Put::names_a_revision))
        }
        ("DELETE", "/v1/facts/{name}") => Guard::DeadlineUnless(|uri, _| {
            Query::<FactCondition>::try_from_uri(uri).is_ok_and(|it| it.if_revision > Some(0))
        }),
        ("POST", "/v1/facts") => Guard::DeadlineUnless(|_, body| {
            parse(body).is_some_and(|Changes { put, delete, accept_loss }| {
                delete.is_empty() && !accept_loss && put.into_values().all(Put::names_a_revision)
            })
        }),
        _ => Guard::Deadline,
    }
}

#[derive(Deserialize)]
struct Command {
    expires: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Put {
    if_revision: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Changes {
    put: BTreeMap<String, Put>,
    delete: Vec<IgnoredAny>,
    accept_loss: bool,
}

impl Put {
    /// Any later change ends that revision for good. But 0 holds again after each deletion.
    fn names_a_revision(self) -> bool {
        self.if_revision > Some(0)
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    serde_json::from_slice(body).ok()
}

/// It must run after the body has been read, since that may be the part that was held up.
pub async fn enforce(
    State((hub, described)): State<(Arc<Hub>, Arc<Paths>)>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Answer<Response> {
    // The router has a better refusal for a method that the route does not take.
    if described.paths.contains_key(path.as_str())
        && declared::find(&described, &path, request.method()).is_none()
    {
        return Ok(next.run(request).await);
    }
    let guard = guard(request.method(), path.as_str());
    let text = match (request.headers().get(NOT_AFTER), &guard) {
        (_, Guard::Harmless) => return Ok(next.run(request).await),
        (Some(text), _) => text,
        (None, Guard::DeadlineUnless(is_conditional)) => {
            let (head, body) = request.into_parts();
            let body = Bytes::from_request(Request::from_parts(head.clone(), body), &()).await;
            let body = body.map_err(|why| Refusal::new(why.status(), why.body_text()))?;
            return match is_conditional(&head.uri, &body) {
                true => Ok(next.run(Request::from_parts(head, Body::from(body))).await),
                false => Err(lacks_deadline()),
            };
        }
        (None, _) => return Err(lacks_deadline()),
    };
    let ticks = text.to_str().ok().and_then(|it| it.parse::<u64>().ok());
    let ticks = ticks
        .ok_or_else(|| Refusal::bad_request(format!("`Surefoot-Not-After` must be {DEADLINE}")))?;
    let not_after = ticks.saturating_mul(TICK.as_millis() as u64);
    check_distance(&hub, not_after, path.as_str()).await?;
    deadline::within(Some(not_after), async {
        deadline::check(&hub)?;
        Ok(next.run(request).await)
    })
    .await
}

/// A command's expiry stands in for a deadline only if it is no further off than one may be.
pub fn check_expiry(hub: &Hub, expires_unix_ms: u64) -> Answer<()> {
    let is_far = hub.last_unix_ms().is_some_and(|today| expires_unix_ms > today + FURTHEST_MS);
    if is_far && deadline::unix_ms().is_none() { Err(lacks_deadline()) } else { Ok(()) }
}

fn lacks_deadline() -> Refusal {
    Refusal::new(StatusCode::PRECONDITION_REQUIRED, format!("{LACKS_DEADLINE}. Give {DEADLINE}"))
}

/// Facts and eras need the date before they act, and may have a more useful refusal to give first. A drain
/// and a retirement go ahead unjudged, since retiring a server may be the way to an agreed date.
fn is_let_in_without_a_date(path: &str) -> bool {
    ["/v1/facts", "/v1/resume", "/v1/accept-loss", "/v1/servers/"]
        .iter()
        .any(|it| path.starts_with(it))
}

async fn check_distance(hub: &Hub, not_after_unix_ms: u64, path: &str) -> Answer<()> {
    match hub.await_last_unix_ms().await {
        Some(today) if not_after_unix_ms > today + FURTHEST_MS => {
            let now = WorldTime::from_unix_ms(today).0;
            let why = format!("nothing was done: `Surefoot-Not-After` must be {DEADLINE} of {now}");
            Err(Refusal::new(StatusCode::PRECONDITION_REQUIRED, why))
        }
        None if !is_let_in_without_a_date(path) => Err(Refusal::no_date()),
        _ => Ok(()),
    }
}

/// Adds the header, and the refusal for the lack of it, to the routes that need it.
pub fn describe(paths: &mut Paths) {
    for (path, item) in &mut paths.paths {
        let operations = [
            (Method::POST, &mut item.post),
            (Method::PUT, &mut item.put),
            (Method::DELETE, &mut item.delete),
        ];
        for (method, operation) in operations {
            let Some(operation) = operation else { continue };
            let (required, exception) = match guard(&method, path) {
                Guard::Harmless => continue,
                Guard::Deadline => (Required::True, ""),
                Guard::DeadlineUnless(_) => (
                    Required::False,
                    " It is needed unless every change has `expires`, or an `if_revision` above 0.",
                ),
            };
            let header = ParameterBuilder::new()
                .name("Surefoot-Not-After")
                .parameter_in(ParameterIn::Header)
                .required(required)
                .description(Some(format!("The deadline, which is {DEADLINE}.{exception}")))
                .schema(Some(u64::schema()));
            operation.parameters.get_or_insert_default().push(header.build());
            let refusal = ResponseBuilder::new().description("It lacks a usable deadline");
            operation.responses.responses.insert("428".into(), refusal.into());
        }
    }
}
