//! Where a cluster keeps its members and its shard map. It is never on an input's path.
//!
//! [`Kv`] is a small linearizable store, backed by etcd or by a file on one machine.
//! [`Coordinator`] puts the records of [`surefoot_types::map`] in it.

mod config;
mod embedded;
mod etcd;
mod history;
mod keys;
mod kv;
mod mirror;
mod patch;
mod records;
pub mod roll_call;
mod spent;
mod vouching;

pub use config::Config;
pub use history::Versions;
pub use kv::{Entry, Kv, Write};
pub use patch::{ClusterRecord, Patch, Stage};
pub use records::{Coordinator, Map, Record};
pub use vouching::{OpenDoubt, Witness};
