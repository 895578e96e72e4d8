//! What every handler is given, and who may call it.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;

use crate::hub::Hub;

pub type Shared = State<Arc<Hub>>;
/// The facts are built on the hub, so they are handed over beside it.
pub type Facts = Extension<crate::facts::Handle>;

pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

pub fn is_admitted(hub: &Hub, headers: &HeaderMap) -> bool {
    bearer(headers).is_some_and(|bearer| hub.secrets.read().admits(bearer))
}
