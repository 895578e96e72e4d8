//! What a worker is told when it starts.

use serde::{Deserialize, Serialize};
use surefoot_wire::bundle::{DEFAULT_MTU, LARGEST_USEFUL_BYTES};
use surefoot_wire::{Keyring, Secret};

/// Room in a packet for the headers of IPv6 and UDP, and for those of an overlay network.
const HEADER_ROOM_BYTES: u16 = 100;
/// It goes into the peers' key and into calls between servers, so builds that would misread each other
/// hear nothing instead.
pub const PEER_PROTOCOL: u8 = 20;

/// What must have happened to a state before a client may see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Saved {
    /// It is in the memory of two servers, or of three with three followers. Their disks follow a little later.
    #[default]
    Memory,
    /// It is synced to the disks of as many.
    Disk,
}

/// What a reply tells a state by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Replies {
    /// What has changed since a state that the client holds.
    #[default]
    Delta,
    /// A digest, which the client compares with its prediction. A delta is sent only when the client
    /// cannot have predicted the state, or says that it has not.
    Digest,
    /// Every byte.
    Whole,
}

/// Which logins a worker takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admit {
    /// As many as it has measured that it can carry, with room left for the failures that it should survive.
    #[default]
    Measured,
    /// All of them, however overloaded it gets. This is for measuring capacity.
    Everyone,
}

/// However many `neighbours` a server has, each of its workers uses no more than these.
pub const MOST_PEERS: u16 = 8;

/// The operator's choices. Servers may differ in them, so they can be changed by rolling restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// What "saved" means.
    pub saved: Saved,
    /// How many followers a shard gets: 1, 2 or 3. With 3, a state is saved on three servers of four,
    /// and any two may crash at once. That costs capacity, so it is not the default: choose it where
    /// servers fail together. `journal/decisions/four-replicas.md` has the figures.
    pub followers: u8,
    /// How many other servers this one's followers are on, zones and failures allowing: an even
    /// number. With fewer, flows between machines are fuller, but each inherits more if this dies.
    pub neighbours: u16,
    /// Which logins it takes.
    pub admit: Admit,
    /// If set, a worker takes no login beyond this many sessions, whatever `admit` allows.
    pub max_sessions_per_worker: Option<u32>,
    /// A new cluster hands out no shard until this many servers are up. At least 2.
    pub founding_servers: u16,
    /// A peer is suspected after this long without a round trip.
    pub suspect_after_ms: u32,
    /// The largest IP packet that the network between servers carries whole: at least 612.
    pub mtu: u16,
    /// What a reply tells a state by.
    pub replies: Replies,
    /// How often each online player is written to the player store, which bounds what the loss of
    /// every replica costs. With 0, a player is written only after it has left.
    pub store_online_every_ms: u32,
    /// Whether a worker gives shards away for balance or lateness while anybody plays. Turn it off only to measure one
    /// server, which then keeps a whole crowd: see `journal/decisions/memif.md`.
    pub balances_players: bool,
}

/// The keys in force. They can be replaced while a worker runs.
#[derive(Clone, Debug)]
pub struct Keys {
    /// They open players' tokens.
    pub tokens: Keyring,
    /// They encrypt what workers say to each other.
    pub peers: Keyring,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            saved: Saved::default(),
            followers: 2,
            neighbours: 6,
            admit: Admit::default(),
            max_sessions_per_worker: None,
            founding_servers: 3,
            suspect_after_ms: 220,
            mtu: DEFAULT_MTU,
            replies: Replies::default(),
            store_online_every_ms: 300_000,
            balances_players: true,
        }
    }
}

impl Settings {
    /// The largest datagram between workers.
    pub fn peer_datagram_bytes(&self) -> u16 {
        self.mtu.saturating_sub(HEADER_ROOM_BYTES).min(LARGEST_USEFUL_BYTES)
    }

    /// Says what is wrong, if anything.
    pub fn check(&self) -> Result<(), &'static str> {
        let rules = [
            ((1..=3).contains(&self.followers), "followers must be 1, 2 or 3"),
            (
                self.neighbours >= 2 && self.neighbours.is_multiple_of(2),
                "neighbours must be even, and at least 2",
            ),
            (self.max_sessions_per_worker != Some(0), "max_sessions_per_worker must be at least 1"),
            (self.founding_servers >= 2, "founding_servers must be at least 2"),
            (self.suspect_after_ms >= 100, "suspect_after_ms must be at least 100"),
            (self.peer_datagram_bytes() >= 512, "mtu must be at least 612"),
        ];
        rules.into_iter().try_for_each(|(holds, rule)| if holds { Ok(()) } else { Err(rule) })
    }
}

impl Keys {
    /// Derives the keys. In each list the first secret encrypts, and any opens.
    pub fn new(cluster_id: u64, tokens: &[Secret], peers: &[Secret]) -> Result<Keys, &'static str> {
        Keys::after_patches(0, cluster_id, tokens, peers)
    }

    /// The same for a cluster that has been patched so many times. A server that has missed a patch
    /// then hears none that has not, so two versions of the rules never share a shard.
    pub fn after_patches(
        patches: u32,
        cluster_id: u64,
        tokens: &[Secret],
        peers: &[Secret],
    ) -> Result<Keys, &'static str> {
        let patch = if patches > 0 { format!(", patch {patches}") } else { String::new() };
        Ok(Keys {
            tokens: Keyring::for_tokens(tokens)?,
            // Incarnations, and so nonces, start again in each cluster.
            peers: Keyring::new(
                &format!("surefoot {PEER_PROTOCOL} peers of cluster {cluster_id}{patch}"),
                peers,
            )?,
        })
    }
}
