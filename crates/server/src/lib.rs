//! The server around [`surefoot_node::Worker`], for any game: threads and HTTP.
//!
//! ```text
//!  players, peers ◀─ UDP ─▶ worker threads ◀─ queues ─▶ HTTP API (hub, route) ◀─▶ other servers
//!                            │         ▲
//!                            ▼         └─ queues ─▶ coordinator thread
//!                          disks
//! ```
//!
//! An input's path is all in `worker/pass.rs`. Nothing else here is ever waited for by a player.
//! The hidden modules are public only for `surefoot-cli`, which has the command line.

pub mod config;
#[doc(hidden)]
pub mod facts;
#[doc(hidden)]
pub mod founding;
#[doc(hidden)]
pub mod game;
#[doc(hidden)]
pub mod http;
#[doc(hidden)]
pub mod hub;
#[doc(hidden)]
pub mod process;
#[doc(hidden)]
pub mod start;
mod worker;

pub use config::Config;
pub use game::rules::Served;
/// The global allocator for a server or a lab. It asks for huge pages, which spare a worker a walk of the
/// page tables for each session.
pub use mimalloc::MiMalloc as Allocator;
pub use surefoot_api::{
    self as api, AdminClient, AdminError, FigureSource, Metrics, Secrets, ViewClient,
};
