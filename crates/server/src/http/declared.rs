//! Refusing a query or a body that a route would not read, or would misread.
//!
//! A handler's extractors refuse the keys that they do not know, but a handler without one never looks.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::map_request_with_state;
use percent_encoding::percent_decode_str;
use serde_json::Value;
use surefoot_service::file::decode_text;
use utoipa::openapi::path::{Operation, ParameterIn, Paths};
use utoipa_axum::router::OpenApiRouter;

use crate::hub::problem::{Answer, Refusal};

/// Enough of a body that has no use to name its first key.
const MAX_UNUSED_BYTES: usize = 1 << 16;

/// Goes by the routes' own description, so that no new route can be forgotten.
pub fn refusing_the_rest<S: Clone + Send + Sync + 'static>(
    routes: OpenApiRouter<S>,
) -> OpenApiRouter<S> {
    let paths = Arc::new(routes.get_openapi().paths.clone());
    routes.route_layer(map_request_with_state(paths, check))
}

async fn check(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    request: Request,
) -> Answer<Request> {
    let Some(operation) = find(&paths, &path, request.method()) else { return Ok(request) };
    // The extractor would make U+FFFD of such bytes, and so one key of two.
    let query = percent_decode_str(request.uri().query().unwrap_or_default()).decode_utf8();
    let query = query.map_err(|_| Refusal::bad_request("the query is not UTF-8"))?;
    let mut parameters = operation.parameters.iter().flatten();
    if !query.is_empty() && !parameters.any(|it| it.parameter_in == ParameterIn::Query) {
        return Err(Refusal::bad_request(format!(
            "this route takes no query, but was given `{query}`"
        )));
    }
    if operation.request_body.is_some() {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    let refusal = |given: &str| Refusal::bad_request(format!("this route takes no body{given}"));
    let bytes = to_bytes(body, MAX_UNUSED_BYTES).await.map_err(|_| refusal(""))?;
    let text = decode_text(&bytes).map_err(|_| refusal(""))?;
    // Some clients cannot post nothing.
    match serde_json::from_str(&text) {
        Ok(Value::Object(ref keys)) if let Some(key) = keys.keys().next() => {
            return Err(refusal(&format!(", but was given `{key}`")));
        }
        Ok(Value::Object(_) | Value::Null) => {}
        _ if text.trim().is_empty() => {}
        _ => return Err(refusal("")),
    }
    Ok(Request::from_parts(head, Body::empty()))
}

/// The routes between servers have no description.
pub(super) fn find<'a>(
    paths: &'a Paths,
    path: &MatchedPath,
    method: &Method,
) -> Option<&'a Operation> {
    let item = paths.paths.get(path.as_str())?;
    match *method {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    }
}
