//! Where the store is, and how a server proves itself to it.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use surefoot_wire::Secret;

/// The `[store]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// `postgres://USER@HOST,HOST,HOST/DATABASE`, or `surefoot://ADDRESS`.
    pub url: String,
    /// A PEM file with the certificate that signed PostgreSQL's, in place of the system's roots.
    pub ca: Option<PathBuf>,
    /// Use a PostgreSQL that has `fsync` off or no synchronous standby. It needs one machine and
    /// commits sooner, but one failure can then lose saved players, so turn this on only for
    /// development, or if the database's storage is replicated beneath it. See journal/decisions/store-runs.md.
    pub allow_unsafe_commits: bool,
}

/// The secrets that open the store.
#[derive(Clone, Default)]
pub struct Credentials {
    /// The cluster's `peers` secrets, for `surefoot store`.
    pub peers: Vec<Secret>,
    /// The password of PostgreSQL's user.
    pub password: Option<String>,
}

impl Config {
    /// For the `surefoot store` that listens at `address`.
    pub fn embedded(address: SocketAddr) -> Config {
        Config { url: format!("surefoot://{address}"), ..Config::default() }
    }
}
