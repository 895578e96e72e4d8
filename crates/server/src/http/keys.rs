//! Keeping a late copy of a backend's request from acting a second time.

use axum::http::HeaderMap;
use surefoot_api::protocol::KEY;
use surefoot_api::protocol::random;
use surefoot_game::{SessionId, TICK};
use surefoot_node::admin::{Act, Request};
use surefoot_node::commands::REMEMBERED_FOR;

use crate::hub::problem::{Answer, Refusal};
use crate::hub::{Hub, deadline};

const MINUTE_MS: u64 = 60_000;

#[derive(utoipa::IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header")]
pub struct ActKey(
    /// The same for every repeat of this request, and different for any other of its kind for this player.
    Option<String>,
);

/// The request's key, if it has one. An empty one is a backend's mistake, and would make its requests one.
pub fn given(headers: &HeaderMap) -> Answer<Option<&[u8]>> {
    match headers.get(KEY).map(|it| it.as_bytes()) {
        Some([]) => Err(Refusal::bad_request("`Idempotency-Key` must not be empty")),
        key => Ok(key),
    }
}

/// Without a key from the backend, only this server's own repeats are known as such.
pub fn once(session: SessionId, act: Act, headers: &HeaderMap) -> Answer<Request> {
    let drawn: [u8; 16] = random();
    let given = given(headers)?.unwrap_or(&drawn);
    let kind = match act {
        Act::Kick { .. } => 0,
        Act::Release { drop_commands } => 1 + u8::from(drop_commands),
    };
    let hash = blake3::hash(&[&session.0.to_le_bytes()[..], &[kind], given].concat());
    let key = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    Ok(Request::Once { session, key, act })
}

/// What must succeed before a backend is told that its command or deletion is saved, if a copy of that could
/// be taken for longer than a player remembers keys by itself. A command also ends when it `expires_unix_ms`.
pub fn hold(hub: &Hub, (session, key): (SessionId, u128), expires_unix_ms: u64) -> Option<Request> {
    let life_ms = deadline::or_sooner(expires_unix_ms).saturating_sub(hub.last_unix_ms()?);
    // Whole minutes, so that a repeat mostly finds its hold. The spare one is for a player's credit.
    let held_ms = (life_ms / MINUTE_MS + 2).saturating_mul(MINUTE_MS);
    let ticks = held_ms / TICK.as_millis() as u64;
    (life_ms > REMEMBERED_FOR.as_millis() as u64).then_some(Request::HoldKey {
        session,
        key,
        ticks,
    })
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
