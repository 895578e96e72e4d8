//! WebTransport: a packet is a datagram, or, when too large for one, a stream of its own.
//!
//! QUIC promises room for under 1,200 bytes. A whole state is larger, and so is every packet of
//! a client that has been cut off for a while, so dropping those would lock a player out.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustix::net::sockopt;
use surefoot_service::tls::rustls;
use surefoot_wire::MAX_PACKET_BYTES;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;
use wtransport::endpoint::IncomingSession;
use wtransport::endpoint::endpoint_side::Server;
use wtransport::error::SendDatagramError;
use wtransport::quinn::TransportConfig;
use wtransport::{Connection, Endpoint, ServerConfig};

use crate::connection_slots::{ConnectionSlot, ConnectionSlots, PATIENCE};

/// What one browser can make us hold, of each kind. The defaults are megabytes.
const BUFFER_BYTES: u32 = 32 << 10;
/// A packet that its stream has not carried by then is not worth holding others up for.
const STREAM_WITHIN: Duration = Duration::from_millis(500);

/// Every browser's packets wait in this one queue. The kernel's default holds a few hundred of them.
const QUEUE_BYTES: usize = 16 << 20;

/// Without `CAP_NET_ADMIN`, `net.core.rmem_max` and `wmem_max` cap the queues.
pub(crate) fn bind(address: SocketAddr) -> std::io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    sockopt::set_socket_recv_buffer_size_force(&socket, QUEUE_BYTES)
        .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, QUEUE_BYTES))?;
    sockopt::set_socket_send_buffer_size_force(&socket, QUEUE_BYTES)
        .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, QUEUE_BYTES))?;
    Ok(socket)
}

pub(crate) fn config(socket: UdpSocket, mut tls: rustls::ServerConfig) -> ServerConfig {
    tls.alpn_protocols = vec![wtransport::tls::WEBTRANSPORT_ALPN.into()];
    let mut transport = TransportConfig::default();
    transport
        .datagram_receive_buffer_size(Some(BUFFER_BYTES as usize))
        .datagram_send_buffer_size(BUFFER_BYTES as usize)
        .receive_window((2 * BUFFER_BYTES).into())
        .send_window(BUFFER_BYTES.into())
        .max_concurrent_bidi_streams(2u8.into())
        // QUIC then stays at 1,200 bytes, which every path carries.
        .mtu_discovery_config(None)
        .max_idle_timeout(PATIENCE.try_into().ok());
    let builder = ServerConfig::builder().with_bind_socket(socket);
    builder.with_custom_tls_and_transport(tls, transport).build()
}

pub(crate) async fn serve(endpoint: &Endpoint<Server>, connection_slots: &Arc<ConnectionSlots>) {
    loop {
        let incoming = endpoint.accept().await;
        // Otherwise a forged source address could take a connection slot.
        if !incoming.remote_address_validated() {
            incoming.retry();
        } else if let Some(connection_slot) = connection_slots.take(incoming.remote_address().ip())
        {
            tokio::spawn(carry(incoming, connection_slot));
        } else {
            incoming.refuse();
        }
    }
}

/// Every browser leaves by an error of some kind, so nobody is told which.
async fn carry(incoming: IncomingSession, connection_slot: ConnectionSlot) -> Result<()> {
    let browser = timeout(PATIENCE, async { incoming.await?.accept().await }).await??;
    tokio::select! {
        ended = datagrams_up(&browser, &connection_slot) => ended,
        ended = streams_up(&browser, &connection_slot) => ended,
        ended = down(&browser, &connection_slot) => ended,
    }
}

async fn datagrams_up(browser: &Connection, connection_slot: &ConnectionSlot) -> Result<()> {
    loop {
        connection_slot.send(&browser.receive_datagram().await?).await;
    }
}

async fn streams_up(browser: &Connection, connection_slot: &ConnectionSlot) -> Result<()> {
    loop {
        let mut stream = browser.accept_uni().await?.take(MAX_PACKET_BYTES as u64 + 1);
        let mut packet = Vec::new();
        if let Ok(Ok(_)) = timeout(STREAM_WITHIN, stream.read_to_end(&mut packet)).await {
            connection_slot.send(&packet).await;
        }
    }
}

async fn down(browser: &Connection, connection_slot: &ConnectionSlot) -> Result<()> {
    while let Some(packet) = connection_slot.receive().await {
        match browser.send_datagram(&packet) {
            Err(SendDatagramError::TooLarge) => {
                // Dropping the stream finishes it, without waiting for the browser's ack.
                let send = async { Ok(browser.open_uni().await?.await?.write_all(&packet).await?) };
                let _: Result<Result<()>, _> = timeout(STREAM_WITHIN, send).await;
            }
            sent => sent?,
        }
    }
    Ok(())
}

#[test]
fn the_browsers_port_has_a_longer_queue_than_a_plain_socket() {
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let [ours, plain] = [bind(address), UdpSocket::bind(address)]
        .map(|it| sockopt::socket_recv_buffer_size(it.unwrap()).unwrap());
    assert!(ours > plain, "{ours} against {plain}");
}
