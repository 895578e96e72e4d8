//! Where the store is.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// The `[store]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// `surefoot://ADDRESS`.
    pub url: String,
}

impl Config {
    /// For the `surefoot store` that listens at `address`.
    pub fn embedded(address: SocketAddr) -> Config {
        Config { url: format!("surefoot://{address}") }
    }

    /// The address in the URL.
    pub fn address(&self) -> Result<SocketAddr, &'static str> {
        let address = self.url.strip_prefix("surefoot://").and_then(|it| it.parse().ok());
        address.ok_or("store.url must be surefoot://ADDRESS")
    }
}
