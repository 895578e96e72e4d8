//! A TCP connection on which both ends hold one of the cluster's `peers` secrets.
//!
//! The client sends [`MAGIC`], the ID of its key and 16 random bytes, and the server 16 of its own.
//! Both derive the connection's key from these, so nothing recorded earlier can be replayed. Then
//! come messages: a length of four bytes, and that many sealed bytes. The nonce counts the messages
//! of each direction. The client's first message is empty, and proves that it has the key.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surefoot_node::store::{Assignment, Request};
use surefoot_wire::{Key, Keyring, Secret, TAG_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rules::Replacement;

/// Its last byte is the version of the protocol.
const MAGIC: [u8; 8] = *b"surefoo\x03";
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
}

pub struct Channel {
    stream: TcpStream,
    key: Key,
    is_client: bool,
    sent: u64,
    received: u64,
}

pub fn keyring(peers: &[Secret]) -> Result<Keyring> {
    Keyring::new("surefoot 1 store", peers).map_err(|rule| anyhow!("bad `peers` secrets: {rule}"))
}

impl Channel {
    pub async fn connect(address: &str, keys: &Keyring) -> Result<Channel> {
        let mut stream = TcpStream::connect(address).await?;
        let ((id, key), ours) = (keys.current(), random()?);
        stream.write_all(&[&MAGIC[..], &id, &ours].concat()).await?;
        let theirs = read_array(&mut stream).await;
        let theirs = theirs.context("it hung up: does it have this server's `peers` secrets?")?;
        let mut channel = Channel::new(stream, key, [ours, theirs], true)?;
        channel.send(&()).await?;
        Ok(channel)
    }

    pub async fn accept(mut stream: TcpStream, keys: &Keyring) -> Result<Channel> {
        ensure!(read_array(&mut stream).await? == MAGIC, "it does not speak this protocol");
        let key = keys.find(read_array(&mut stream).await?).context("it has another secret")?;
        let (theirs, ours) = (read_array(&mut stream).await?, random()?);
        stream.write_all(&ours).await?;
        let mut channel = Channel::new(stream, key, [theirs, ours], false)?;
        channel.receive_up_to(TAG_BYTES).await.map(|()| channel)
    }

    fn new(stream: TcpStream, key: Key, salts: [[u8; 16]; 2], is_client: bool) -> Result<Channel> {
        stream.set_nodelay(true)?;
        let mut hasher = blake3::Hasher::new_derive_key("surefoot 1 store connection");
        let mut derived = Key([0; 16]);
        hasher.update(&key.0).update(salts.as_flattened()).finalize_xof().fill(&mut derived.0);
        Ok(Channel { stream, key: derived, is_client, sent: 0, received: 0 })
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut bytes = postcard::to_extend(message, vec![0; LENGTH_BYTES])?;
        let length = bytes.len() - LENGTH_BYTES + TAG_BYTES;
        ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
        bytes[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        self.sent += 1;
        self.key.seal(&nonce(self.is_client, self.sent), &mut bytes, LENGTH_BYTES, LENGTH_BYTES);
        Ok(self.stream.write_all(&bytes).await?)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.receive_up_to(MAX_MESSAGE_BYTES).await
    }

    async fn receive_up_to<T: DeserializeOwned>(&mut self, most_bytes: usize) -> Result<T> {
        let length = self.stream.read_u32_le().await.context("the connection has ended")?;
        ensure!(length as usize <= most_bytes, "a message of {length} bytes is too long");
        // The buffer grows as bytes arrive, so a length alone costs no memory.
        let mut bytes = Vec::new();
        (&mut self.stream).take(length.into()).read_to_end(&mut bytes).await?;
        self.received += 1;
        let body = self.key.open(&nonce(!self.is_client, self.received), &mut bytes, 0)?;
        Ok(postcard::from_bytes(body.rest())?)
    }
}

fn nonce(from_client: bool, count: u64) -> [u8; 16] {
    (u128::from(from_client) << 64 | u128::from(count)).to_le_bytes()
}

fn random() -> Result<[u8; 16]> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

async fn read_array<const N: usize>(stream: &mut TcpStream) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}
