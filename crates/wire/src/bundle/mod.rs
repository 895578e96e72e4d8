//! Bundles: many players' encrypted packets in one datagram, between a relay and a worker.
//!
//! A bundle adds nothing to the safety of a session, whose packets are encrypted end to end. Its own
//! encrypt only keeps strangers from posing as a relay, or from using one to reach its players.

mod bundler;
mod label;
pub mod map;
mod unbundler;

use std::num::NonZeroU32;
use std::time::Duration;

pub use bundler::Bundler;
pub use label::{CONNECTION_ID_LIMIT, ID_LIMITS, LABEL_BYTES};
pub use unbundler::{Contents, Unbundler, Unopened};

use crate::{Keyring, Kind, Secret, TAG_BYTES};

/// No bundle is larger.
pub const MAX_BUNDLE_BYTES: usize = 65_000;
/// The size that follows from an MTU stops here. A datagram's fixed cost is by then spread over
/// hundreds of inputs, and a larger one would only lose more at once.
pub const LARGEST_USEFUL_BYTES: u16 = 16_000;
/// A datagram this long is a bundle that is worth sending in one run with the next.
pub const LEAST_RUN_BYTES: usize = crate::MAX_PACKET_BYTES + 1;
/// The MTU that relays and servers assume of the network between them. Some clouds have no more.
pub const DEFAULT_MTU: u16 = 1_460;
/// The headers of IPv6 and UDP. Those of IPv4 are smaller.
const IP_AND_UDP_BYTES: u16 = 48;
/// What a bundle adds to a small packet that travels alone.
pub const OVERHEAD_BYTES: usize =
    HEADER_BYTES + SHAPE_BYTES + label::MEDIUM_LABEL_BYTES + TAG_BYTES;

/// The kind, the key's ID, the stream and the number.
const HEADER_BYTES: usize = 1 + 2 + 8 + 4;
const SHAPE_BYTES: usize = 4;

/// A relay's name for one player's address. Parcels without one are [`map`] messages.
pub type ConnectionId = NonZeroU32;

/// Which way a bundle goes. It is part of the nonce, so no bundle can be turned back on its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From a relay to a worker.
    Up,
    /// From a worker to a relay.
    Down,
}

/// How bundles are cut. It suits a path, so the relay chooses it and workers answer in kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// The largest UDP payload. A packet that would not fit even alone is sent all the same.
    pub bytes: u16,
    /// A bundle that is not full leaves at most this often. With 0, each end's passes set the pace.
    /// A wait saves datagrams between many relays and many workers: see `journal/decisions/naps.md`.
    pub wait_us: u16,
}

impl Default for Shape {
    fn default() -> Shape {
        Shape::for_mtu(DEFAULT_MTU)
    }
}

impl Shape {
    /// The default, for a network that carries IP packets of `mtu` bytes whole.
    pub fn for_mtu(mtu: u16) -> Shape {
        let bytes = mtu.saturating_sub(IP_AND_UDP_BYTES).min(LARGEST_USEFUL_BYTES);
        Shape { bytes, wait_us: 0 }
    }

    /// Says what is wrong, if anything.
    pub fn check(self) -> Result<Shape, &'static str> {
        if !(512..=MAX_BUNDLE_BYTES).contains(&self.bytes.into()) {
            return Err("a bundle's size must be from 512 to 65000 bytes");
        }
        if self.wait_us > 10_000 {
            return Err("a bundle's wait must be at most 10000 microseconds");
        }
        Ok(self)
    }

    /// The longest that a packet waits for its bundle, in each direction.
    pub fn wait(self) -> Duration {
        Duration::from_micros(self.wait_us.into())
    }
}

impl Direction {
    fn kind(self) -> Kind {
        match self {
            Direction::Up => Kind::BundleUp,
            Direction::Down => Kind::BundleDown,
        }
    }
}

impl Keyring {
    /// The keys of bundles.
    pub fn for_relays(secrets: &[Secret]) -> Result<Keyring, &'static str> {
        Keyring::new("surefoot 1 relays", secrets)
    }
}

/// Everything in the header is in the nonce.
fn nonce(header: &[u8]) -> [u8; 16] {
    let mut nonce = [0; 16];
    nonce[..HEADER_BYTES].copy_from_slice(&header[..HEADER_BYTES]);
    nonce
}
