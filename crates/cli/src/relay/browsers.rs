//! The flags for browsers, of a relay or a view server. Its [`Gateway`] runs beside the HTTP port.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use surefoot_gateway::{Certificate, Gateway, Setup};

#[derive(Args)]
pub struct Browsers {
    /// Also take browsers: over WebTransport at this UDP port, and WebSocket at this TCP port
    #[arg(long, value_name = "IP:PORT")]
    browsers: Option<SocketAddr>,
    /// The PEM chain to show them [default: a self-signed one, and no TLS on TCP]
    #[arg(long, value_name = "FILE", requires_all = ["browsers", "browser_key"])]
    browser_cert: Option<PathBuf>,
    /// Its PEM private key
    #[arg(long, value_name = "FILE", requires = "browser_cert")]
    browser_key: Option<PathBuf>,
    /// The most browsers at once
    #[arg(long, value_name = "N", default_value_t = 1_000)]
    max_browsers: u32,
    /// The most from one IP address. Raise it behind a proxy [default: a quarter of --max-browsers]
    #[arg(long, value_name = "N")]
    max_browsers_per_address: Option<u32>,
}

impl Browsers {
    pub async fn gateway(&self, endpoints: Vec<SocketAddr>) -> Result<Option<Gateway>> {
        let Some(address) = self.browsers else { return Ok(None) };
        // The usual soft limit is 1,024 descriptors, and a browser takes up to two.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let files = self.browser_cert.clone().zip(self.browser_key.clone());
        let certificate =
            files.map_or(Certificate::SelfSigned, |(chain, key)| Certificate::Files { chain, key });
        let max_browsers = self.max_browsers;
        let max_browsers_per_address =
            self.max_browsers_per_address.unwrap_or(max_browsers.div_ceil(4));
        let setup =
            Setup { address, endpoints, certificate, max_browsers, max_browsers_per_address };
        Gateway::bind(setup).await.map(Some)
    }
}
