//! Which cluster, build and server a call is meant for.
//!
//! An address proves none of these: another cluster may have it by now, and a server that was cut off
//! during a patch runs the old build until it hears of that. So each call names them in its headers.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName};
use axum::middleware::Next;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use surefoot_coordinator::ClusterRecord;
use surefoot_game::Digest;
use surefoot_node::map::ServerId;

use crate::http::problem::{Answer, Refusal};
use crate::hub::Hub;
use crate::staging::Release;

pub const CLUSTER: HeaderName = HeaderName::from_static("surefoot-cluster");
const PATCHES: HeaderName = HeaderName::from_static("surefoot-patches");
const PATCHED_TO: HeaderName = HeaderName::from_static("surefoot-patched-to");
const SERVER: HeaderName = HeaderName::from_static("surefoot-server");
/// What these paths carry has a meaning only within one origin.
const BETWEEN_SERVERS: &str = "/internal/v1/";

/// One cluster between two patches. Its builds may differ, since `admit_build` mixes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: u64,
    pub patches: u32,
    /// A digest of the last patch's release, or else 0. If the whole site is put back, so is the count
    /// of patches, which then no longer tells one release from another.
    pub patched_to: u64,
}

impl Origin {
    pub fn in_record(record: &ClusterRecord) -> Origin {
        let patched_to = record.patch.as_ref().filter(|it| it.count > 0).map_or(0, |patch| {
            let release = Release { build: patch.build.clone(), game: record.cluster.game };
            let digest = Digest::of(&[release.name().as_bytes()]).0;
            u64::from_le_bytes(*digest.first_chunk().expect("a digest has 8 bytes at least"))
        });
        Origin { cluster: record.cluster.id, patches: record.patches(), patched_to }
    }

    /// The origin that an answer names.
    pub fn of(headers: &HeaderMap) -> Option<Origin> {
        let text = |name| headers.get(name)?.to_str().ok();
        Some(Origin {
            cluster: text(CLUSTER)?.parse().ok()?,
            patches: text(PATCHES)?.parse().ok()?,
            patched_to: text(PATCHED_TO)?.parse().ok()?,
        })
    }

    /// Any server of another origin refuses a call with these.
    pub fn headers(self) -> HeaderMap {
        HeaderMap::from_iter([
            (CLUSTER, self.cluster.into()),
            (PATCHES, self.patches.into()),
            (PATCHED_TO, self.patched_to.into()),
        ])
    }

    /// So does any but this server.
    pub fn headers_for(self, server: ServerId) -> HeaderMap {
        let mut headers = self.headers();
        headers.insert(SERVER, server.0.into());
        headers
    }
}

impl Hub {
    pub fn origin(&self) -> Origin {
        Origin { cluster: self.cluster.id, patches: self.patches, patched_to: self.patched_to }
    }
}

/// Refuses a call that is meant for somebody else, and names this server's origin in any other answer.
pub async fn check(State(hub): State<Arc<Hub>>, request: Request, next: Next) -> Answer<Response> {
    let ours = hub.origin().headers_for(hub.me.id);
    for (name, why) in [
        (CLUSTER, "this server belongs to another cluster"),
        (PATCHES, "a patch has come between this server and the caller: begin again"),
        (PATCHED_TO, "this server and the caller have had different patches: begin again"),
        (SERVER, "another server has this address now"),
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
