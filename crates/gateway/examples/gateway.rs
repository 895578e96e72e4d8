//! `gateway ADDRESS ENDPOINT`: a gateway alone, in front of any UDP port. The browser's tests use
//! it.

use anyhow::{Context, Result};
use surefoot_gateway::{Certificate, Gateway, Setup};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut given = std::env::args().skip(1).map(|address| address.parse());
    let (address, endpoint) =
        given.next().zip(given.next()).context("usage: gateway ADDRESS ENDPOINT")?;
    let certificate = Certificate::SelfSigned;
    let setup = Setup {
        address: address?,
        endpoints: vec![endpoint?],
        certificate,
        max_browsers: 8,
        max_browsers_per_address: 8,
    };
    Gateway::bind(setup).await?.serve().await
}
