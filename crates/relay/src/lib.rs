//! A relay takes each player's own packets, bundles them for the workers that own the sessions,
//! and fans the replies out. It can read none of them, and has no say in anything.
//!
//! ```text
//!  players ◀─ any transport ─▶ Relay<P> ◀─ bundles, over UDP ─▶ workers
//! ```
//!
//! [`Relay`] is the logic, and opens no socket and reads no clock. [`RelayIo`] adds the socket
//! that faces the servers. Neither knows how players arrive: `P` is whatever names one, be it a
//! UDP address or a browser's connection. `surefoot relay` runs a relay I/O on each core.

mod connection_ids;
pub mod counters;
mod detours;
mod late_paths;
mod relay;
mod relay_io;
mod routes;
mod slots;
mod standing_queue;

pub use relay::{Limits, Relay, Setup};
pub use relay_io::RelayIo;
pub use standing_queue::StandingQueue;
pub use surefoot_wire::bundle::Shape;
