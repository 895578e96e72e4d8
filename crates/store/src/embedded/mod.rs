//! `surefoot store`: one process that owns one file, for a cluster that must need nothing installed.
//!
//! It reads a whole call before it begins a transaction, so a frozen server holds no lock.

mod channel;
mod client;
mod facts;
mod file;
mod server;
mod tls;
mod unread_events;

pub(crate) use client::Connection;
pub use server::Server;
