//! Which cluster, build and server a call is meant for.
//!
//! An address proves none of these: another cluster may have it by now, and a server that was cut off
//! during a patch runs the old build until it hears of that. So each call names them in its headers.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use surefoot_api::protocol::{CLUSTER, Origin, PATCHED_TO, PATCHES, SERVER};
use surefoot_coordinator::ClusterRecord;
use surefoot_game::Digest;

use crate::hub::Hub;
use crate::hub::problem::{Answer, Refusal};
use crate::process::staging::Release;

/// What these paths carry has a meaning only within one origin.
const BETWEEN_SERVERS: &str = "/internal/v1/";

/// The origin of the cluster that this record describes.
pub fn in_record(record: &ClusterRecord) -> Origin {
    let patched_to = record.patch.as_ref().filter(|it| it.count > 0).map_or(0, |patch| {
        let release = Release { build: patch.build.clone(), game: record.cluster.game };
        let digest = Digest::of(&[release.name().as_bytes()]).0;
        u64::from_le_bytes(*digest.first_chunk().expect("a digest has 8 bytes at least"))
    });
    Origin { cluster: record.cluster.id, patches: record.patches(), patched_to }
}

/// Refuses a call that is meant for somebody else, and names this server's origin in any other answer.
pub async fn check(State(hub): State<Arc<Hub>>, request: Request, next: Next) -> Answer<Response> {
    let ours = hub.origin().headers_for(hub.me.id);
    for (name, why) in [
        (CLUSTER, "this server belongs to another cluster"),
        (PATCHES, "a patch has come between this server and the caller: begin again"),
        (PATCHED_TO, "this server and the caller have had different patches: begin again"),
        (SERVER, "another server has this address now, or one of another release"),
    ] {
        if request.headers().get(&name).is_some_and(|theirs| theirs != ours[&name]) {
            return Err(Refusal::unavailable(why));
        }
    }
    let mut response = next.run(request).await;
    response.headers_mut().extend(hub.origin().headers());
    Ok(response)
}

/// A server that names nobody runs a release from before an upgrade.
pub async fn require_between_servers(request: Request) -> Answer<Request> {
    let is_named = [CLUSTER, PATCHES, SERVER].iter().all(|it| request.headers().contains_key(it));
    if !is_named && request.uri().path().starts_with(BETWEEN_SERVERS) {
        return Err(Refusal::unavailable("a call between servers must name its origin"));
    }
    Ok(request)
}
