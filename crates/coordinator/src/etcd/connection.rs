//! One logged-in connection to one etcd member, and the calls that we make on it.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result, anyhow};
use futures::stream::{self, StreamExt};
use hyper_util::rt::TokioIo;
use prost::Message;
use surefoot_service::tls::{self, Authorities, Identity};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Streaming};
use tonic_prost::ProstCodec;

use super::proto::*;
use crate::keys::is_nested;
use crate::{Config, Entry, Write};

const KEYS_PER_PAGE: i64 = 1_000;
/// Enough for a page, or for the changes that a watch has fallen behind on.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const CONNECT_WITHIN: Duration = Duration::from_secs(1);
/// Longer than an election, during which a healthy member answers nothing.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// All that is needed to connect to one member.
#[derive(Clone)]
pub struct Dialer {
    pub url: String,
    prefix: String,
    tls: Option<TlsConnector>,
    login: Option<AuthenticateRequest>,
}

/// One TCP connection, which is never replaced. So whatever answers on it is the etcd process that
/// answered first.
#[derive(Clone)]
pub struct Connection {
    grpc: Grpc<Channel>,
    token: Option<AsciiMetadataValue>,
    prefix: String,
}

/// Why a call has failed.
#[derive(Debug)]
pub struct Failure(pub tonic::Status);

impl Dialer {
    pub fn new(url: &str, config: &Config, password: Option<&str>) -> Result<Dialer> {
        let login = match (config.user.clone(), password) {
            (Some(name), Some(it)) => Some(AuthenticateRequest { name, password: it.into() }),
            (Some(_), None) => return Err(anyhow!("coordinator.user needs the etcd_password")),
            (None, _) => None,
        };
        let tls = tls_connector(config).context("bad TLS files for etcd")?;
        let dialer = Dialer { url: url.into(), prefix: config.prefix.clone(), tls, login };
        dialer.endpoint().map(|_| dialer)
    }

    /// The same, for another member.
    pub fn to(&self, url: &str) -> Dialer {
        Dialer { url: url.into(), ..self.clone() }
    }

    fn endpoint(&self) -> Result<Endpoint> {
        Endpoint::from_shared(self.url.clone())
            .with_context(|| format!("`{}` is not a URL", self.url))
    }

    pub async fn connect(&self) -> Result<Connection> {
        let endpoint = self.endpoint()?;
        let (uri, usual_port) = (endpoint.uri(), if self.tls.is_some() { 443 } else { 80 });
        let host = uri.host().unwrap_or_default();
        let dial = TcpStream::connect(format!("{host}:{}", uri.port_u16().unwrap_or(usual_port)));
        let stream = timeout(CONNECT_WITHIN, dial).await.context("it did not answer")??;
        stream.set_nodelay(true)?;
        let channel = timeout(ANSWER_WITHIN, async {
            let Some(tls) = &self.tls else { return channel_over(&endpoint, stream).await };
            let name = host.trim_matches(['[', ']']).to_owned().try_into()?;
            channel_over(&endpoint, tls.connect(name, stream).await?).await
        });
        let grpc = Grpc::new(channel.await.context("it did not answer")??);
        let grpc = grpc.max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut connection = Connection { grpc, token: None, prefix: self.prefix.clone() };
        if let Some(login) = self.login.clone() {
            match connection.call::<_, AuthenticateResponse>(AUTHENTICATE, login).await {
                // Servers get their password first. We log in once etcd asks for it.
                Err(it) if it.0.message().contains("authentication is not enabled") => {}
                granted => connection.token = Some(granted?.token.parse()?),
            }
        }
        Ok(connection)
    }
}

fn tls_connector(config: &Config) -> Result<Option<TlsConnector>> {
    let Some(ca) = &config.ca else { return Ok(None) };
    let pair = config.cert.as_ref().zip(config.key.as_ref());
    let identity = pair.map(|(cert, key)| Identity::follow(cert, key)).transpose()?;
    let mut settings = tls::client(Authorities::follow(ca)?, identity);
    settings.alpn_protocols = vec![b"h2".into()];
    Ok(Some(Arc::new(settings).into()))
}

/// Left to itself, tonic would dial again, and send a write to an etcd that has been restored.
async fn channel_over<S>(endpoint: &Endpoint, stream: S) -> Result<Channel>
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let mut stream = Some(TokioIo::new(stream));
    let only_once = tower::service_fn(move |_| {
        std::future::ready(stream.take().ok_or(io::Error::from(io::ErrorKind::NotConnected)))
    });
    Ok(endpoint.connect_with_connector(only_once).await?)
}

impl Connection {
    /// Every entry, and in which cluster and at which revision they stood so.
    pub async fn snapshot(&self) -> Result<(Vec<Entry>, Header), Failure> {
        let (key, range_end) = self.range();
        let mut request = RangeRequest { key, range_end, limit: KEYS_PER_PAGE, revision: 0 };
        let mut page: RangeResponse = self.call(RANGE, request.clone()).await?;
        let (mut entries, header) = (Vec::new(), page.header.clone());
        request.revision = header.revision;
        loop {
            entries.extend(page.kvs.iter().filter_map(|kv| self.entry(kv)));
            let Some(last) = page.kvs.last().filter(|_| page.more) else {
                return Ok((entries, header));
            };
            request.key = [&last.key[..], &[0]].concat();
            page = self.call(RANGE, request.clone()).await?;
        }
    }

    /// Succeeds only if the member is in touch with a quorum. It also keeps our token alive.
    pub async fn probe(&self) -> Result<(), Failure> {
        self.call(RANGE, RangeRequest { key: self.range().0, ..RangeRequest::default() }).await
    }

    pub async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        let key = format!("{}{key}", self.prefix).into_bytes();
        let found: RangeResponse =
            self.call(RANGE, RangeRequest { key, ..RangeRequest::default() }).await?;
        Ok(found.kvs.first().and_then(|it| self.entry(it)))
    }

    /// This connection, logged in as `other` is. Every member takes the same tokens.
    pub fn with_login_of(&self, other: &Connection) -> Connection {
        Connection { token: other.token.clone(), ..self.clone() }
    }

    pub async fn members(&self) -> Result<Vec<ListedMember>, Failure> {
        self.call(MEMBER_LIST, ()).await.map(|it: MemberListResponse| it.members)
    }

    /// Commits writes together, each of which wins or loses on its own.
    pub async fn commit(&self, writes: &[Write]) -> Result<(), Failure> {
        let nested = |write: &Write| {
            let key = format!("{}{}", self.prefix, write.key);
            let compare = vec![Compare { key: key.clone(), version: Some(write.expected.into()) }];
            let put = Some(PutRequest { key, value: write.value.clone() });
            let success = vec![RequestOp { put, txn: None }];
            RequestOp { put: None, txn: Some(TxnRequest { compare, success }) }
        };
        let success = writes.iter().map(nested).collect();
        self.call(TXN, TxnRequest { compare: Vec::new(), success }).await
    }

    pub async fn delete(&self, key: &str) -> Result<(), Failure> {
        let key = format!("{}{key}", self.prefix).into_bytes();
        self.call(DELETE_RANGE, RangeRequest { key, ..RangeRequest::default() }).await
    }

    pub async fn watch(&self, start_revision: i64) -> Result<Streaming<WatchResponse>> {
        let (key, range_end) = self.range();
        let create = WatchCreateRequest { key, range_end, start_revision };
        let request =
            self.request(stream::iter([WatchRequest { create }]).chain(stream::pending()));
        let (mut grpc, path) = (self.ready().await?, PathAndQuery::from_static(WATCH));
        let stream = grpc.streaming(request, path, ProstCodec::default()).await;
        Ok(stream.map_err(Failure)?.into_inner())
    }

    /// `None` if the key is another cluster's.
    pub fn entry(&self, kv: &KeyValue) -> Option<Entry> {
        let key = String::from_utf8_lossy(kv.key.get(self.prefix.len()..).unwrap_or_default());
        (!is_nested(&key)).then(|| Entry {
            key: key.into(),
            version: kv.version as u32,
            value: String::from_utf8_lossy(&kv.value).into(),
        })
    }

    /// From the prefix to the first key that does not start with it.
    fn range(&self) -> (Vec<u8>, Vec<u8>) {
        let start = self.prefix.clone().into_bytes();
        let mut end = start.clone();
        *end.last_mut().expect("the config was checked") += 1;
        (start, end)
    }

    async fn call<In, Out>(&self, path: &'static str, message: In) -> Result<Out, Failure>
    where
        In: Message + 'static,
        Out: Message + Default + 'static,
    {
        let (mut grpc, path) = (self.ready().await?, PathAndQuery::from_static(path));
        let call = grpc.unary(self.request(message), path, ProstCodec::default());
        let silence = || tonic::Status::deadline_exceeded("it has no quorum, or does not answer");
        let answer = timeout(ANSWER_WITHIN, call).await.unwrap_or_else(|_| Err(silence()));
        Ok(answer.map_err(Failure)?.into_inner())
    }

    async fn ready(&self) -> Result<Grpc<Channel>, Failure> {
        let mut grpc = self.grpc.clone();
        grpc.ready().await.map_err(|error| Failure(tonic::Status::from_error(error.into())))?;
        Ok(grpc)
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Some(token) = self.token.clone() {
            request.metadata_mut().insert("token", token);
        }
        request
    }
}

impl Failure {
    /// A token has expired, etcd's users have changed, or it has begun to ask for one. No write succeeds
    /// until we log in again.
    pub fn needs_login(&self) -> bool {
        // Older releases of etcd give the second no code of its own.
        self.0.code() == Code::Unauthenticated
            || self.0.message().contains("revision of auth store is old")
            || self.0.message().contains("user name is empty")
    }

    /// Whether the connection itself has failed. Neither etcd's own answers nor silence have a source.
    pub fn is_of_transport(&self) -> bool {
        std::error::Error::source(self).is_some()
    }

    /// Whether etcd has answered that it will not write: it is full or corrupt, the user may not, or
    /// its limits are too low.
    pub fn is_refusal(&self) -> bool {
        use Code::{DataLoss, InvalidArgument, PermissionDenied, ResourceExhausted};
        let code = self.0.code();
        matches!(code, ResourceExhausted | DataLoss | PermissionDenied | InvalidArgument)
            && !self.needs_login()
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.message())
    }
}

impl std::error::Error for Failure {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.0.source()
    }
}
