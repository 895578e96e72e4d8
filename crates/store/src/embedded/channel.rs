//! The messages between a server and `surefoot store`: a length of four bytes, and that many bytes
//! of postcard, inside TLS.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surefoot_facts::Append;
use surefoot_types::store::{Assignment, Request};
use surefoot_wire::Secret;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::tls::{self, Identity};
use crate::rules::Replacement;
use crate::unread_events::EventsCall;

const LENGTH_BYTES: usize = 4;
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// What a client sends. The reply is what [`crate::connection::Connection`]'s method returns.
#[derive(Serialize, Deserialize)]
pub enum Call<'a> {
    Read(Cow<'a, [Request]>),
    Write(Cow<'a, [Request]>),
    Describe,
    Assign(Assignment),
    Replace(Cow<'a, Replacement>),
    CountReaders(u64),
    CountVersions(u16),
    ReadFacts { cluster: u64, after: u64 },
    AppendFacts(Cow<'a, Append>),
    GameHistory,
    Date,
    Events(EventsCall),
}

pub struct Channel(Box<TlsStream<TcpStream>>);

impl Channel {
    pub async fn connect(address: &str, peers: &[Secret]) -> Result<Channel> {
        let ours = Identity::new(peers.first().context("a `peers` secret is needed")?)?;
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Channel(tls::connect(stream, ours).await?.into()))
    }

    pub async fn accept(
        stream: TcpStream,
        known: &[Arc<Identity>],
    ) -> Result<(Channel, Arc<Identity>)> {
        stream.set_nodelay(true)?;
        let (stream, proved) = tls::accept(stream, known).await?;
        Ok((Channel(stream.into()), proved))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut bytes = postcard::to_extend(message, vec![0; LENGTH_BYTES])?;
        let length = bytes.len() - LENGTH_BYTES;
        ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
        bytes[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        self.0.write_all(&bytes).await?;
        Ok(self.0.flush().await?)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(postcard::from_bytes(&self.receive_bytes().await?)?)
    }

    pub async fn receive_call(&mut self) -> Result<Call<'static>> {
        let call = postcard::from_bytes(&self.receive_bytes().await?);
        Ok(call.inspect_err(|why| {
            tracing::warn!("cannot read a call, which may be of another release: {why}")
        })?)
    }

    async fn receive_bytes(&mut self) -> Result<Vec<u8>> {
        let length = self.0.read_u32_le().await.context("the connection has ended")?;
        ensure!(length as usize <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
        // The buffer grows as bytes arrive, so a length alone costs no memory.
        let mut bytes = Vec::new();
        (&mut self.0).take(length.into()).read_to_end(&mut bytes).await?;
        // What is left of a message must not pass for a shorter one.
        ensure!(bytes.len() == length as usize, "the connection has ended");
        Ok(bytes)
    }
}
