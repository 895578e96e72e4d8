//! One logged-in connection to one etcd member, and the calls that we make on it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::stream::{self, StreamExt};
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

use super::proto::*;
use crate::{Config, Entry, Write};

/// Enough for a snapshot of the most shards that a cluster can have.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// All that is needed to connect to one member.
pub struct Dialer {
    endpoint: Endpoint,
    login: Option<AuthenticateRequest>,
    prefix: String,
}

#[derive(Clone)]
pub struct Connection {
    grpc: Grpc<Channel>,
    token: Option<AsciiMetadataValue>,
    prefix: String,
}

impl Dialer {
    pub fn new(url: &str, config: &Config, password: Option<&str>) -> Result<Dialer> {
        let read = |file: &Path| {
            std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))
        };
        let mut endpoint = Endpoint::from_shared(url.to_owned())
            .with_context(|| format!("`{url}` is not a URL"))?
            .connect_timeout(Duration::from_secs(1));
        if let Some(ca) = &config.ca {
            let mut tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read(ca)?));
            if let (Some(cert), Some(key)) = (&config.cert, &config.key) {
                tls = tls.identity(Identity::from_pem(read(cert)?, read(key)?));
            }
            endpoint = endpoint.tls_config(tls).context("bad TLS files for etcd")?;
        }
        let login = match (config.user.clone(), password) {
            (Some(name), Some(it)) => Some(AuthenticateRequest { name, password: it.into() }),
            (Some(_), None) => return Err(anyhow!("coordinator.user needs the etcd_password")),
            (None, _) => None,
        };
        Ok(Dialer { endpoint, login, prefix: config.prefix.clone() })
    }

    pub fn url(&self) -> String {
        self.endpoint.uri().to_string()
    }

    pub async fn connect(&self) -> Result<Connection> {
        let grpc = Grpc::new(self.endpoint.connect().await?);
        let grpc = grpc.max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut connection = Connection { grpc, token: None, prefix: self.prefix.clone() };
        if let Some(login) = self.login.clone() {
            let granted: AuthenticateResponse = connection.call(AUTHENTICATE, login).await?;
            connection.token = Some(granted.token.parse()?);
        }
        Ok(connection)
    }
}

impl Connection {
    /// Every entry, and in which cluster and at which revision they stood so.
    pub async fn snapshot(&self) -> Result<(Vec<Entry>, Header)> {
        let (key, range_end) = self.range();
        let found: RangeResponse = self.call(RANGE, RangeRequest { key, range_end }).await?;
        Ok((found.kvs.iter().map(|kv| self.entry(kv)).collect(), found.header))
    }

    /// Succeeds only if the member is in touch with a quorum. It also keeps our token alive.
    pub async fn probe(&self) -> Result<()> {
        self.call(RANGE, RangeRequest { key: self.range().0, range_end: Vec::new() }).await
    }

    /// Commits writes together, each of which wins or loses on its own.
    pub async fn commit(&self, writes: &[Write]) -> Result<()> {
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

    /// Drops the history before `revision`. It also succeeds if somebody else has done that.
    pub async fn compact(&self, revision: i64) -> Result<()> {
        match self.call(COMPACT, CompactionRequest { revision }).await {
            Err(error) if error.to_string().contains("has been compacted") => Ok(()),
            outcome => outcome,
        }
    }

    pub async fn watch(&self, start_revision: i64) -> Result<Streaming<WatchResponse>> {
        let (key, range_end) = self.range();
        let create = WatchCreateRequest { key, range_end, start_revision };
        let request =
            self.request(stream::iter([WatchRequest { create }]).chain(stream::pending()));
        let (mut grpc, path) = (self.ready().await?, PathAndQuery::from_static(WATCH));
        Ok(grpc.streaming(request, path, ProstCodec::default()).await.map_err(plain)?.into_inner())
    }

    pub fn entry(&self, kv: &KeyValue) -> Entry {
        let key = kv.key.get(self.prefix.len()..).unwrap_or_default();
        Entry {
            key: String::from_utf8_lossy(key).into(),
            version: kv.version as u32,
            value: String::from_utf8_lossy(&kv.value).into(),
        }
    }

    /// From the prefix to the first key that does not start with it.
    fn range(&self) -> (Vec<u8>, Vec<u8>) {
        let start = self.prefix.clone().into_bytes();
        let mut end = start.clone();
        *end.last_mut().expect("the config was checked") += 1;
        (start, end)
    }

    async fn call<In, Out>(&self, path: &'static str, message: In) -> Result<Out>
    where
        In: Message + 'static,
        Out: Message + Default + 'static,
    {
        let (mut grpc, path) = (self.ready().await?, PathAndQuery::from_static(path));
        let answer = grpc.unary(self.request(message), path, ProstCodec::default()).await;
        Ok(answer.map_err(plain)?.into_inner())
    }

    async fn ready(&self) -> Result<Grpc<Channel>> {
        let mut grpc = self.grpc.clone();
        grpc.ready().await?;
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

pub fn plain(status: tonic::Status) -> anyhow::Error {
    anyhow!("{}", status.message())
}
