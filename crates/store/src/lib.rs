//! One worker's disk: [`surefoot_node::disk`] on real files. It never looks inside the bytes.
//!
//! ```text
//! worker ── submit ──▶ journal thread ── once synced ──▶ cold_store thread
//!    ▲                  │ Synced                          │ Read
//!    └────── poll ──────┴─────────────────────────────────┘
//! ```
//!
//! The journal is the only thing that a reply waits for. The cold store trails it, so the cold
//! store never holds what the journal might lose, and what the cold store loses the journal gives
//! back.

mod cold_store;
mod directory;
mod error;
mod head;
mod journal;
mod recovery;
pub mod segment;
mod shared;
mod store;

pub use error::Error;
pub use store::{Counters, Options, Store};
