//! The plain types that Surefoot's crates share: what the coordinator, a disk, the player store and
//! the API exchange with a worker. Nothing here knows how a worker decides.

pub mod admin;
pub mod commands;
pub mod counters;
pub mod disk;
pub mod draft;
pub mod events;
pub mod facts;
pub mod facts_head;
pub mod incident;
pub mod kept_events;
pub mod map;
mod memory_disk;
mod memory_store;
pub mod punctuality;
pub mod rank;
pub mod settings;
pub mod status;
pub mod store;
pub mod trace;

pub use memory_disk::MemoryDisk;
pub use memory_store::MemoryStore;
