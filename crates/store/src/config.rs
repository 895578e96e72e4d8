//! Where the store is, and how a server proves itself to it.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
pub use surefoot_types::store::Credentials;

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

impl Config {
    /// For the `surefoot store` that listens at `address`.
    pub fn embedded(address: SocketAddr) -> Config {
        Config { url: format!("surefoot://{address}"), ..Config::default() }
    }
}
