//! The server around [`surefoot_node::Worker`], for any game: threads, HTTP and the command line.
//!
//! ```text
//!  players, peers ◀─ UDP ─▶ worker threads ◀─ queues ─▶ HTTP API (hub, route) ◀─▶ other servers
//!                            │         ▲
//!                            ▼         └─ queues ─▶ coordinator thread
//!                          disks
//! ```
//!
//! An input's path is all in `worker/pass.rs`. Nothing else here is ever waited for by a player.

mod admin_client;
pub mod api;
mod build;
mod cli;
pub mod config;
mod facts;
mod failovers;
mod founding;
mod http;
mod hub;
mod lookout;
mod members;
mod origin;
mod paced;
mod parser;
mod quotas;
mod relay;
mod route;
mod rules;
mod secrets;
mod serve;
mod staging;
mod stalls;
mod translator;
mod view;
mod view_servers;
mod worker;

use std::time::SystemTime;

pub use admin_client::{AdminClient, AdminError, FigureSource, Metrics, ViewClient};
pub use cli::{handle_signals, main};
pub use config::Config;
/// The global allocator for a server or a lab. It asks for huge pages, which spare a worker a walk of the
/// page tables for each session.
pub use mimalloc::MiMalloc as Allocator;
pub use rules::Served;
pub use secrets::Secrets;

/// The OpenAPI description of the servers' and the view servers' API, as `docs/openapi.json` holds it.
pub fn openapi() -> String {
    http::openapi(view::public_routes().into_openapi())
}

/// Bytes from the operating system's generator.
fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("Linux always has randomness to give");
    bytes
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Leaves the calling thread a tenth of a core that a worker wants too.
fn yield_to_workers() {
    // On Linux, each thread has a niceness of its own.
    rustix::process::nice(10).ok();
}
