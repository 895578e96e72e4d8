//! A whole player: the client, the players around it, and a ready socket loop.
//!
//! A native game starts at [`UdpPlayer`], and calls it once a frame. [`Player`] is the same with no
//! socket and no clock, for a game that brings its own. The bindings for C, C#, Bevy and browsers
//! are all built on these two.

mod player;
#[cfg(not(target_family = "wasm"))]
mod sockets;
mod ticket;
#[cfg(not(target_family = "wasm"))]
mod udp;

pub use player::{Player, Tally};
#[cfg(not(target_family = "wasm"))]
pub use sockets::Sockets;
pub use ticket::{BadTicket, Ticket, parse_addresses};
#[cfg(not(target_family = "wasm"))]
pub use udp::UdpPlayer;
