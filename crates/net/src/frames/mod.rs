//! Datagrams as whole Ethernet frames, which is how AF_XDP and memif both carry them.

mod arp;
mod endpoint;
mod frame;
mod hops;
mod queue;
mod queues;
mod routes;
mod tray;

pub(crate) use arp::Host;
pub use endpoint::FrameEndpoint;
pub use frame::Mac;
pub(crate) use frame::for_each_word;
pub use hops::{Hop, Hops};
pub(crate) use queue::Queue;
pub use queues::Queues;
pub(crate) use queues::Wire;
pub(crate) use routes::{Routes, Way};
