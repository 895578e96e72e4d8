//! What a worker wants sent. The caller owns it, and empties it after each pass.

use std::hash::Hasher;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use surefoot_game::{SessionId, Tick};
use surefoot_wire::address::{AddressTag, Likeness};
use surefoot_wire::input::Report;

use crate::admin::{RequestId, Response};
use crate::commands::CommandLog;
use crate::map::{Cluster, Proposal, WorkerId};
use crate::store;

/// Where a player's packets come from and replies go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlayerAddress {
    /// The player's own address, or its relay's.
    pub socket: SocketAddr,
    /// For a relayed player, the relay's name for it.
    pub connection_id: Option<NonZeroU32>,
    /// The follower that carries its packets, if they cannot go straight. This is not replicated:
    /// each new leader tries the direct path first.
    #[serde(skip)]
    pub carrier: Option<WorkerId>,
}

/// Datagrams laid end to end, so that making one allocates nothing.
#[derive(Clone, Debug)]
pub struct Datagrams<To> {
    bytes: Vec<u8>,
    addresses: Vec<To>,
    lengths: Vec<u32>,
}

/// A place between two of the [`Datagrams`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Boundary {
    count: u32,
    bytes: u32,
}

impl Boundary {
    /// How many come before it.
    #[inline(always)]
    pub fn count(self) -> u32 {
        self.count
    }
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
    /// Whether the store is not in the run that was listed last, or seems to be a clone's. Look at it,
    /// and list its run in the coordinator if it is this cluster's.
    pub needs_store_review: bool,
    /// A shard has read the log of facts this far, and the worker has not. The server should do so now.
    pub needs_facts: Option<u64>,
    /// For the store of offline players.
    pub to_store: Vec<store::Request>,
    /// For the HTTP API.
    pub responses: Vec<(RequestId, Response)>,
    /// For a checker that watches the worker itself, and so cannot be late with a read as one
    /// that asks the API can. While this is `Some`, a list goes with each state and receipt.
    pub command_lists: Option<Vec<CommandList>>,
    /// For a checker of nonces, since carried packets reach the network out of order. While this is
    /// `Some`, it gets a copy of each packet that this worker has made for a player.
    pub made_for_players: Option<Datagrams<PlayerAddress>>,
}

/// Which commands a committed state has.
#[derive(Clone, Debug)]
pub struct CommandList {
    /// Whose state it is.
    pub session: SessionId,
    /// Its tick.
    pub tick: Tick,
    /// As a read of the player would give it.
    pub log: CommandLog,
}

/// A step that no client could predict, as a leader tells a checker of it. It may never be committed.
#[derive(Clone, Debug)]
pub struct ToldStep {
    /// Whose step it is.
    pub session: SessionId,
    /// Its leader's.
    pub epoch: surefoot_wire::Epoch,
    /// Its tick.
    pub tick: Tick,
    /// Whether it had no input.
    pub is_filler: bool,
    /// The states before and after it, if the leader wrote to the player's surroundings.
    pub states: Option<[Vec<u8>; 2]>,
    /// The offer of bodies that it saw, and the latest.
    pub offers: Vec<surefoot_game::DatedOffer>,
}

impl PlayerAddress {
    /// The same player, by way of `carrier`, or else directly.
    pub(crate) fn via(self, carrier: Option<WorkerId>) -> PlayerAddress {
        PlayerAddress { carrier, ..self }
    }

    /// What a client calls it, whichever way its packets go. That outlasts a connection, so that a client
    /// can ask for its address after a stranger has outrun its next login.
    pub(crate) fn tag(self, cluster: &Cluster) -> AddressTag {
        // Every replica must make the same, whatever its build.
        let mut hasher = SipHasher24::new_with_key(&cluster.shard_key);
        hasher.write(b"surefoot 1 address tag");
        match self.socket.ip() {
            // Servers on other subnets see a relay at other addresses. Its port names it to them all.
            _ if self.connection_id.is_some() => hasher.write(&self.socket.port().to_le_bytes()),
            IpAddr::V4(host) => hasher.write(&host.octets()),
            IpAddr::V6(host) => hasher.write(&host.octets()),
        }
        let host = hasher.finish();
        hasher.write(&self.socket.port().to_le_bytes());
        hasher.write(&self.connection_id.map_or(0, NonZeroU32::get).to_le_bytes());
        AddressTag::new(host, hasher.finish())
    }

    /// How close it is to the address that this report asks for.
    pub(crate) fn likeness_to_wanted(self, cluster: &Cluster, report: &Report) -> Likeness {
        report.wanted_address.map_or(Likeness::Unlike, |wanted| wanted.likeness(self.tag(cluster)))
    }
}

impl From<SocketAddr> for PlayerAddress {
    #[inline(always)]
    fn from(socket: SocketAddr) -> Self {
        PlayerAddress { socket, connection_id: None, carrier: None }
    }
}

impl<To> Default for Datagrams<To> {
    fn default() -> Self {
        Datagrams { bytes: Vec::new(), addresses: Vec::new(), lengths: Vec::new() }
    }
}

impl<To: Copy> Datagrams<To> {
    /// Adds the datagram that `write` appends to the buffer.
    #[inline(always)]
    pub fn push(&mut self, to: To, write: impl FnOnce(&mut Vec<u8>)) {
        self.push_measured(&to, write);
    }

    /// The same, and returns its length.
    #[inline(always)]
    pub(crate) fn push_measured(&mut self, to: &To, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.bytes.len();
        write(&mut self.bytes);
        let len = self.bytes.len() - start;
        self.addresses.push(*to);
        self.lengths.push(len as u32);
        len
    }

    #[inline(always)]
    pub(crate) fn end(&self) -> Boundary {
        Boundary { count: self.lengths.len() as u32, bytes: self.bytes.len() as u32 }
    }

    /// All of them, end to end.
    #[inline]
    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// Removes the newest, and returns its bytes.
    pub(crate) fn pop(&mut self) -> Vec<u8> {
        let start = self.bytes.len() - self.lengths.pop().unwrap_or(0) as usize;
        self.addresses.pop();
        self.bytes.split_off(start)
    }

    /// The datagrams, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (To, &[u8])> {
        let mut rest = &self.bytes[..];
        self.addresses.iter().zip(&self.lengths).map(move |(to, len)| {
            (*to, rest.split_off(..*len as usize).expect("the lengths add up to the bytes"))
        })
    }

    /// Appends some of them to `other`.
    #[inline]
    pub(crate) fn copy_to(&self, Range { start, end }: Range<Boundary>, other: &mut Datagrams<To>) {
        let places = start.count as usize..end.count as usize;
        other.bytes.extend_from_slice(&self.bytes[start.bytes as usize..end.bytes as usize]);
        other.addresses.extend_from_slice(&self.addresses[places.clone()]);
        other.lengths.extend_from_slice(&self.lengths[places]);
    }

    /// Offers each to `take`, oldest first, and keeps those for which it returns false.
    pub(crate) fn divert(&mut self, mut take: impl FnMut(To, &[u8]) -> bool) {
        for (to, packet) in std::mem::take(self).iter().filter(|(to, it)| !take(*to, it)) {
            self.push(to, |out| out.extend_from_slice(packet));
        }
    }

    /// Where they go, oldest first.
    pub(crate) fn addresses(&self) -> &[To] {
        &self.addresses
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub(crate) fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.addresses.shrink_to_fit();
        self.lengths.shrink_to_fit();
    }

    /// Forgets them, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.addresses.clear();
        self.lengths.clear();
    }
}
