//! What a worker wants sent. The caller owns it, and empties it after each pass.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use crate::admin::{RequestId, Response};
use crate::map::Proposal;

/// Where a player's packets come from and replies go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PlayerAddress {
    /// The player's own address, or its relay's.
    pub socket: SocketAddr,
    /// For a relayed player, the relay's name for it.
    pub connection_id: Option<NonZeroU32>,
}

/// Datagrams laid end to end, so that making one allocates nothing.
#[derive(Clone, Debug)]
pub struct Datagrams<To> {
    bytes: Vec<u8>,
    ends: Vec<(To, usize)>,
}

/// Everything that leaves a worker, but for its disk's batches.
#[derive(Debug, Default)]
pub struct Outbox {
    /// For other workers. Send these first: replies are waiting for them.
    pub to_peers: Datagrams<SocketAddr>,
    /// For players.
    pub to_players: Datagrams<PlayerAddress>,
    /// For the coordinator.
    pub proposals: Vec<Proposal>,
    /// For the HTTP API.
    pub responses: Vec<(RequestId, Response)>,
}

impl From<SocketAddr> for PlayerAddress {
    fn from(socket: SocketAddr) -> Self {
        PlayerAddress { socket, connection_id: None }
    }
}

impl<To> Default for Datagrams<To> {
    fn default() -> Self {
        Datagrams { bytes: Vec::new(), ends: Vec::new() }
    }
}

impl<To: Copy> Datagrams<To> {
    /// Adds the datagram that `write` appends to the buffer.
    #[inline]
    pub fn push(&mut self, to: To, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.bytes);
        self.ends.push((to, self.bytes.len()));
    }

    /// The datagrams, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (To, &[u8])> {
        let mut start = 0;
        self.ends
            .iter()
            .map(move |(to, end)| (*to, &self.bytes[std::mem::replace(&mut start, *end)..*end]))
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub(crate) fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
    }

    /// Forgets them, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }
}
