//! Keeping a late copy of a backend's request from acting a second time.

use axum::http::HeaderMap;
use surefoot_api::protocol::KEY;
use surefoot_api::protocol::random;
use surefoot_game::SessionId;
use surefoot_node::admin::{Act, Request};

use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};

#[derive(utoipa::IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header")]
pub struct ActKey(
    /// The same for every repeat of this request, and different for any other of its kind for this player.
    Option<String>,
);

/// Without a key from the backend, only this server's own repeats are known as such.
pub fn once(session: SessionId, act: Act, headers: &HeaderMap) -> Answer<Request> {
    let drawn: [u8; 16] = random();
    let given = headers.get(KEY).map_or(&drawn[..], |it| it.as_bytes());
    if given.is_empty() {
        return Err(Refusal::bad_request("`Idempotency-Key` must not be empty"));
    }
    let kind = match act {
        Act::Kick { .. } => 0,
        Act::Release { drop_commands } => 1 + u8::from(drop_commands),
    };
    let hash = blake3::hash(&[&session.0.to_le_bytes()[..], &[kind], given].concat());
    let key = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    Ok(Request::Once { session, key, act })
}

/// The backend may have given up on this copy long ago, and have been answered by another server.
pub fn check_fresh(hub: &Hub) -> Answer<()> {
    let why = "this server was frozen, and cannot tell how old the request is: repeat it";
    if hub.workers[0].date.has_just_thawed() { Err(Refusal::unavailable(why)) } else { Ok(()) }
}

/// The same for a request whose key a player is sure to remember for some seconds.
pub fn check_remembered(hub: &Hub) -> Answer<()> {
    if hub.workers[0].date.has_just_thawed_from_long_freeze() { check_fresh(hub) } else { Ok(()) }
}
