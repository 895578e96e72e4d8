//! What both ends of a call agree on beside its body: the headers, the limits, and how to connect.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use reqwest::header::{HeaderMap, HeaderName};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use surefoot_http::Limits;
use surefoot_service::tls::{self, Authorities};
use surefoot_types::map::ServerId;
use surefoot_types::settings::PEER_PROTOCOL;

/// The header that has the cluster's ID.
pub const CLUSTER: HeaderName = HeaderName::from_static("surefoot-cluster");
/// The header that has [`Origin::patches`].
pub const PATCHES: HeaderName = HeaderName::from_static("surefoot-patches");
/// The header that has [`Origin::patched_to`].
pub const PATCHED_TO: HeaderName = HeaderName::from_static("surefoot-patched-to");
/// The header that has the ID of the server that a call is meant for.
pub const SERVER: HeaderName = HeaderName::from_static("surefoot-server");
/// The header that has a request's key.
pub const KEY: &str = "idempotency-key";
/// The header that has the last world time at which a server may take the request.
pub const NOT_AFTER: &str = "surefoot-not-after";

/// What a byte takes on a link of 1 Mbit/s. Nothing tells how far requests have got on their way.
pub const SLOWEST_BYTE: Duration = Duration::from_micros(8);
/// Of one command or fact. The watchdog would take the reading of megabytes for a loop of the game's.
const MAX_JSON_BYTES: usize = 64 << 10;

/// One cluster between two patches. Its builds may differ, since `admit_build` mixes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster's ID.
    pub cluster: u64,
    /// How many times the cluster has switched builds.
    pub patches: u32,
    /// A digest of the last patch's release, or else 0. If the whole site is put back, so is the count
    /// of patches, which then no longer tells one release from another.
    pub patched_to: u64,
}

impl Origin {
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

    /// So does any but this server, and one that speaks another protocol to its peers.
    pub fn headers_for(self, server: ServerId) -> HeaderMap {
        let mut headers = self.headers();
        let name = format!("{}; protocol={PEER_PROTOCOL}", server.0);
        headers.insert(SERVER, name.try_into().expect("it is plain text"));
        headers
    }
}

/// How every client of the API connects. With `ca`, it trusts that file's authorities and no others.
pub fn client(ca: Option<&Path>) -> Result<reqwest::ClientBuilder> {
    let builder = reqwest::Client::builder().no_proxy().connect_timeout(Duration::from_secs(1));
    // A client gives an idle connection up first, so that no request meets one that is closing.
    let builder = builder.pool_idle_timeout(Limits::default().keep_alive / 2);
    let Some(ca) = ca else { return Ok(builder) };
    Ok(builder.use_preconfigured_tls(tls::client(Authorities::follow(ca)?, None)))
}

/// The JSON of one command or fact, unless it is too large to be given to the game.
pub fn read_json(text: &RawValue) -> Result<Value> {
    let bytes = text.get().len();
    ensure!(bytes <= MAX_JSON_BYTES, "its JSON has {bytes} bytes, and may have {MAX_JSON_BYTES}");
    Ok(serde_json::from_str(text.get())?)
}

/// Bytes from the operating system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("Linux always has randomness to give");
    bytes
}
