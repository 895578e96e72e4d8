//! The HTTP/1.1 listener of every Surefoot program.
//!
//! Anyone can connect and then say nothing, or half of something. So every wait for a client has a
//! limit, and a newcomer to a full port takes the place of the connection that has been idle longest.
//! A stranger can keep a request in progress, so only one that shows a secret counts as work.

mod connections;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::HeaderMap;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use surefoot_service::Failures;
use surefoot_service::tls::rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use tower_http::timeout::TimeoutBody;

pub use self::connections::machine_of;
use self::connections::{Connection, Connections};

/// A peer that acknowledges nothing for this long, or takes nothing of a response, is given up.
const DEAD_AFTER: Duration = Duration::from_secs(30);
const KEEPALIVE_EVERY: Duration = Duration::from_secs(10);
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(10);
const SLOW_START: Duration = Duration::from_secs(1);
/// Linux's own cap, by default. A short queue drops newcomers in a burst of connections.
const BACKLOG: i32 = 4_096;

/// What clients may hold, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most connections at once. One that has become a WebSocket no longer counts. This is
    /// asked each time, since the limit on file descriptors can be changed while a program runs.
    pub connections: fn() -> usize,
    /// The most from one [machine](machine_of) that have no [spared](Listener::sparing) request in progress.
    pub idle_per_machine: usize,
    /// For the TLS handshake and the first request's headers together, and for each piece of a body.
    pub patience: Duration,
    /// From a response to the end of the next request's headers.
    pub keep_alive: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            // Without file descriptors to spare, every disk would fail at its next segment.
            connections: || (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2) as usize,
            idle_per_machine: usize::MAX,
            patience: Duration::from_secs(10),
            // Load balancers commonly keep a connection for 60 s, and should be the ones to close it.
            keep_alive: Duration::from_secs(75),
        }
    }
}

type Spares = Arc<dyn Fn(&HeaderMap) -> bool + Send + Sync>;

/// A bound port, so that a mistake in its address shows before the program goes further.
pub struct Listener {
    socket: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    bound_at: Instant,
    spares: Spares,
}

impl Listener {
    /// Binds `address`, for HTTPS if there are TLS settings. It needs no runtime yet.
    pub fn bind(address: SocketAddr, tls: Option<ServerConfig>) -> Result<Listener> {
        let socket = std::net::TcpListener::bind(address);
        let socket = socket.with_context(|| format!("cannot bind {address}"))?;
        rustix::net::listen(&socket, BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Listener {
            socket,
            tls: tls.map(|tls| Arc::new(tls).into()),
            bound_at: Instant::now(),
            spares: Arc::new(|_| false),
        })
    }

    /// No connection is evicted in the middle of a request whose headers `show_secret`.
    pub fn sparing(self, show_secret: impl Fn(&HeaderMap) -> bool + Send + Sync + 'static) -> Self {
        Listener { spares: Arc::new(show_secret), ..self }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Serves for ever, unless it cannot start. Handlers can ask for `ConnectInfo<SocketAddr>`.
    pub async fn serve(self, app: Router, limits: Limits) -> Result<()> {
        // Whoever has waited through a slow start may have repeated its request elsewhere.
        if self.bound_at.elapsed() > SLOW_START {
            self.socket.incoming().take(BACKLOG as usize + 1).map_while(Result::ok).for_each(drop);
        }
        let socket = TcpListener::from_std(self.socket)?;
        let (connections, mut failures) = (Connections::new(limits), Failures::default());
        loop {
            match socket.accept().await {
                Ok((stream, from)) => {
                    let Some(connection) = connections.admit(from.ip()) else { continue };
                    let client = Client {
                        from,
                        connection,
                        app: app.clone(),
                        limits,
                        spares: self.spares.clone(),
                    };
                    tokio::spawn(client.serve(stream, self.tls.clone()));
                    // Lets the newcomer be read, and an evicted connection close, before the next.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    if failures.is_new(&error) {
                        tracing::warn!("cannot accept a connection: {error}");
                    }
                    // The usual cause is a lack of file descriptors.
                    connections.evict_longest_idle();
                    sleep(ACCEPT_AGAIN_AFTER).await;
                }
            }
        }
    }
}

struct Client {
    from: SocketAddr,
    connection: Arc<Connection>,
    app: Router,
    limits: Limits,
    spares: Spares,
}

impl Client {
    /// Most connections end by an error of some kind, so nobody is told which.
    async fn serve(self, stream: TcpStream, tls: Option<TlsAcceptor>) {
        let talk = async {
            notice_death(&stream)?;
            stream.set_nodelay(true)?;
            match tls {
                Some(tls) => self.answer(tls.accept(stream).await?).await,
                None => self.answer(stream).await,
            }
        };
        let never_asks = async {
            sleep(self.limits.patience).await;
            if self.connection.has_asked() {
                std::future::pending().await
            }
        };
        tokio::select! {
            _ = talk => {}
            () = never_asks => {}
            () = self.connection.evicted() => {}
        }
    }

    async fn answer<S>(&self, stream: S) -> Result<()>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let service = service_fn(|request: Request<Incoming>| {
            let is_spared = (self.spares)(request.headers());
            let (busy, app) = (self.connection.begin_request(is_spared), self.app.clone());
            let mut request = request.map(|body| TimeoutBody::new(self.limits.patience, body));
            request.extensions_mut().insert(ConnectInfo(self.from));
            async move {
                // The request is in progress for as long as the response's body exists.
                let hold = move |error| (&busy, error).1;
                Ok::<_, Infallible>(app.oneshot(request).await?.map(|body| body.map_err(hold)))
            }
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(self.limits.keep_alive);
        Ok(http.serve_connection(TokioIo::new(stream), service).with_upgrades().await?)
    }
}

/// A machine that dies closes no connection.
fn notice_death(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_EVERY)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_EVERY)?;
    Ok(sockopt::set_tcp_user_timeout(stream, DEAD_AFTER.as_millis() as u32)?)
}
