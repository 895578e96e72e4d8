//! Clients that stop half-way, alone and in crowds.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::routing::{get, post};
use futures::{StreamExt, stream};
use surefoot_http::{Limits, Listener};
use surefoot_service::tls::{self, Identity, rustls::ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

const HEALTH: &str = "GET /healthz HTTP/1.1\r\n\r\n";
const STREAM: &str = "GET /stream HTTP/1.1\r\nSecret: yes\r\n\r\n";
const NEVER: Duration = Duration::from_secs(3_600);

fn start(tls: Option<ServerConfig>, limits: Limits) -> SocketAddr {
    let ticks = || {
        let tick = async |text| {
            sleep(Duration::from_millis(50)).await;
            anyhow::Ok(text)
        };
        Body::from_stream(stream::repeat("tick").then(tick))
    };
    let app = Router::new()
        .route("/healthz", get("healthy"))
        .route("/echo", post(async |body: Bytes| body))
        .route("/stream", get(async move || ticks()));
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), tls).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(listener.sparing(|headers| headers.contains_key("secret")).serve(app, limits));
    address
}

fn hasty() -> Limits {
    let patience = Duration::from_millis(500);
    Limits { patience, keep_alive: patience, ..Limits::default() }
}

fn patient(idle_per_machine: usize) -> Limits {
    Limits { connections: || 8, idle_per_machine, patience: NEVER, keep_alive: NEVER }
}

async fn send(address: SocketAddr, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

/// Whether `text` comes so many times before the connection ends.
async fn hears(stream: &mut TcpStream, text: &str, times: usize) -> bool {
    let mut heard = Vec::new();
    while String::from_utf8_lossy(&heard).matches(text).count() < times {
        let read = timeout(Duration::from_secs(20), stream.read_buf(&mut heard)).await;
        if read.expect("the connection neither speaks nor ends").unwrap_or(0) == 0 {
            return false;
        }
    }
    true
}

async fn ends(mut stream: TcpStream) -> bool {
    !hears(&mut stream, "what is never said", 1).await
}

#[tokio::test]
async fn a_connection_ends_wherever_its_client_falls_silent() {
    let address = start(None, hasty());
    let half_a_body = "POST /echo HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf";
    let half_a_second_request = format!("{HEALTH}GET /hea");
    for text in ["", "GET /healthz HTTP/1.1\r\nHo", half_a_body, HEALTH, &half_a_second_request] {
        assert!(ends(send(address, text).await).await, "{text:?}");
    }
}

#[tokio::test]
async fn a_connection_ends_if_its_tls_handshake_stalls() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
    let identity = Identity::follow(file.path(), file.path()).unwrap();
    let address = start(Some(tls::server(identity)), Limits { keep_alive: NEVER, ..hasty() });
    for text in ["", "\x16\x03\x01\x02\x00\x01"] {
        assert!(ends(send(address, text).await).await, "{text:?}");
    }
}

#[tokio::test]
async fn a_response_may_last_longer_than_any_limit() {
    assert!(hears(&mut send(start(None, hasty()), STREAM).await, "tick", 30).await);
}

#[tokio::test]
async fn a_crowd_shuts_out_no_newcomer_and_ends_no_response() {
    let address = start(None, patient(usize::MAX));
    let mut reader = send(address, STREAM).await;
    assert!(hears(&mut reader, "tick", 1).await);
    let mut crowd = Vec::new();
    for text in ["", "GET /hea", HEALTH].repeat(20) {
        crowd.push(send(address, text).await);
        assert!(hears(&mut send(address, HEALTH).await, "healthy", 1).await);
    }
    for evicted in crowd.drain(..50) {
        assert!(ends(evicted).await);
    }
    assert!(hears(&mut reader, "tick", 20).await);
}

#[tokio::test]
async fn one_machines_crowd_evicts_only_its_own() {
    let (address, socket) = (start(None, patient(4)), TcpSocket::new_v4().unwrap());
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let (mut other, mut crowd) = (socket.connect(address).await.unwrap(), Vec::new());
    for _ in 0..20 {
        crowd.push(send(address, "").await);
    }
    assert!(ends(crowd.remove(15)).await);
    other.write_all(HEALTH.as_bytes()).await.unwrap();
    assert!(hears(&mut other, "healthy", 1).await);
}

#[tokio::test]
async fn a_request_that_has_waited_through_a_slow_start_is_dropped() {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = listener.local_addr().unwrap();
    let mut early = send(address, HEALTH).await;
    sleep(Duration::from_millis(1_100)).await;
    tokio::spawn(listener.serve(Router::new().route("/healthz", get("healthy")), patient(8)));
    assert!(!hears(&mut early, "healthy", 1).await);
    assert!(hears(&mut send(address, HEALTH).await, "healthy", 1).await);
}

#[tokio::test]
async fn a_strangers_requests_in_progress_neither_fill_the_port_nor_exceed_its_share() {
    for (share, evicted) in [(usize::MAX, 12), (4, 16)] {
        let (address, mut crowd) = (start(None, patient(share)), Vec::new());
        for _ in 0..20 {
            let mut stranger = send(address, "GET /stream HTTP/1.1\r\n\r\n").await;
            assert!(hears(&mut stranger, "tick", 1).await);
            crowd.push(stranger);
        }
        assert!(hears(&mut send(address, HEALTH).await, "healthy", 1).await);
        assert!(!hears(&mut crowd[evicted], "tick", 400).await);
    }
}
