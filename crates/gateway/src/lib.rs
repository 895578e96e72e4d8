//! Browsers cannot send UDP. A gateway takes their packets over WebTransport, or over a WebSocket
//! where that fails, and gives each browser a UDP socket of its own towards a relay.
//!
//! ```text
//!  browser ◀─ QUIC datagrams, or TCP ─▶ Gateway ◀─ UDP on loopback ─▶ relay ◀─ bundles ─▶ workers
//! ```
//!
//! So the relay's own loop knows nothing of browsers, and its limits hold for them too. The
//! gateway never knows what the bytes mean. `docs/build/browser.md` is its manual.

mod certificate;
mod connection_slots;
mod quota;
mod websocket;
mod webtransport;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use surefoot_http::{Limits, Listener};
use surefoot_service::tls;
use wtransport::Endpoint;
use wtransport::endpoint::endpoint_side::Server;

pub use certificate::Certificate;
use certificate::Credentials;
use connection_slots::ConnectionSlots;
pub use connection_slots::Counters;

/// Beside its WebSocket, a browser may keep this many connections open to ask for the certificate.
const HTTP_CONNECTIONS: usize = 6;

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
    tcp: Listener,
    limits: Limits,
    credentials: Arc<Credentials>,
    connection_slots: Arc<ConnectionSlots>,
}

impl Gateway {
    /// Reads or makes the certificate, and binds both ports.
    pub async fn bind(setup: Setup) -> Result<Gateway> {
        let address = setup.address;
        let credentials = Arc::new(Credentials::load(setup.certificate)?);
        let tls = tls::server(credentials.clone());
        let is_trusted = matches!(*credentials, Credentials::Files(_));
        let tcp = Listener::bind(address, is_trusted.then(|| tls.clone()))?;
        let quic = webtransport::bind(tcp.local_addr()?)
            .and_then(|socket| Endpoint::server(webtransport::config(socket, tls)));
        let per_address = setup.max_browsers_per_address;
        let connection_slots =
            ConnectionSlots::new(setup.endpoints, setup.max_browsers, per_address)?;
        // The browsers' own sockets and the admin port need file descriptors too.
        let connections = || (Limits::default().connections)() / 2;
        let idle_per_machine = 2 * per_address as usize + HTTP_CONNECTIONS;
        Ok(Gateway {
            quic: quic.with_context(|| format!("cannot bind UDP {address}"))?,
            tcp,
            limits: Limits { connections, idle_per_machine, ..Limits::default() },
            credentials,
            connection_slots: Arc::new(connection_slots),
        })
    }

    /// Its figures, which stay live while it serves.
    pub fn counters(&self) -> Arc<Counters> {
        self.connection_slots.counters.clone()
    }

    /// Returns only if it fails.
    pub async fn serve(self) -> Result<()> {
        let Gateway { quic, tcp, limits, credentials, connection_slots } = self;
        let routes = websocket::routes(connection_slots.clone(), credentials);
        tokio::select! {
            failed = tcp.serve(routes, limits) => failed,
            () = webtransport::serve(&quic, &connection_slots) => Ok(()),
        }
    }
}
