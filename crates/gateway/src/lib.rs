//! Browsers cannot send UDP. A gateway takes their packets over WebTransport, or over a WebSocket
//! where that fails, and gives each browser a UDP socket of its own towards a relay.
//!
//! ```text
//!  browser ◀─ QUIC datagrams, or TCP ─▶ Gateway ◀─ UDP on loopback ─▶ relay ◀─ bundles ─▶ workers
//! ```
//!
//! So the relay's own loop knows nothing of browsers, and its limits hold for them too. The
//! gateway never knows what the bytes mean. `docs/browser.md` is its manual.

mod certificate;
mod connection_slots;
mod quota;
mod tcp;
mod websocket;
mod webtransport;

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result};
use wtransport::Endpoint;
use wtransport::endpoint::endpoint_side::Server;

pub use certificate::Certificate;
use certificate::Credentials;
use connection_slots::ConnectionSlots;
pub use connection_slots::Counters;
use quota::Quota;
use tcp::Acceptor;

/// Beside its WebSocket, a browser may keep this many connections open to ask for the certificate.
const HTTP_CONNECTIONS: u32 = 6;

/// What a gateway needs to start.
#[derive(Clone, Debug)]
pub struct Setup {
    /// WebTransport takes this UDP port, and WebSockets the TCP port with the same number.
    pub address: SocketAddr,
    /// The relay's UDP ports. Browsers are dealt round them.
    pub endpoints: Vec<SocketAddr>,
    /// What it shows to browsers.
    pub certificate: Certificate,
    /// The most browsers at once. Each takes one or two file descriptors.
    pub max_browsers: u32,
    /// The most of them from one IPv4 address, or one /64 of IPv6.
    pub max_browsers_per_address: u32,
}

/// Both transports, bound and ready to serve.
pub struct Gateway {
    quic: Endpoint<Server>,
    tcp: TcpListener,
    acceptor: Acceptor,
    credentials: Arc<Credentials>,
    connection_slots: Arc<ConnectionSlots>,
}

impl Gateway {
    /// Reads or makes the certificate, and binds both ports.
    pub async fn bind(setup: Setup) -> Result<Gateway> {
        let address = setup.address;
        let (credentials, identity) = Credentials::load(setup.certificate).await?;
        let tcp = TcpListener::bind(address).with_context(|| format!("cannot bind {address}"))?;
        tcp.set_nonblocking(true)?;
        let quic = Endpoint::server(webtransport::config(tcp.local_addr()?, identity));
        let per_address = setup.max_browsers_per_address;
        let connection_slots =
            ConnectionSlots::new(setup.endpoints, setup.max_browsers, per_address)?;
        Ok(Gateway {
            quic: quic.with_context(|| format!("cannot bind UDP {address}"))?,
            tcp,
            acceptor: Acceptor(Quota::new(
                per_address.saturating_mul(2).saturating_add(HTTP_CONNECTIONS),
            )),
            credentials: Arc::new(credentials),
            connection_slots: Arc::new(connection_slots),
        })
    }

    /// Its figures, which stay live while it serves.
    pub fn counters(&self) -> Arc<Counters> {
        self.connection_slots.counters.clone()
    }

    /// Returns only if it fails.
    pub async fn serve(self) -> Result<()> {
        let Gateway { quic, tcp, acceptor, credentials, connection_slots } = self;
        tokio::select! {
            failed = websocket::serve(tcp, acceptor, connection_slots.clone(), credentials.clone()) => failed,
            () = webtransport::serve(&quic, &connection_slots) => Ok(()),
            () = credentials.keep_fresh(&quic) => Ok(()),
        }
    }
}
