//! Everything that a worker decides. It opens no socket or file, reads no clock and starts no
//! thread, so the server and the simulator run the very same code. Start at [`Worker`].
//!
//! | Folder | Owns |
//! | --- | --- |
//! | `replica` | a shard's replicated state: sessions, log entries, checkpoints |
//! | `leader` | answering players: logins, inputs, fillers, held replies, the choice of followers |
//! | `shard` | one replica's part in replication and takeover |
//! | `peer` | sealed links between workers, and telling when one is down |
//! | `fleet` | gossip, who is fit, and deciding where shards should be |

pub mod admin;
pub mod commands;
mod context;
pub mod counters;
pub mod disk;
mod disk_queue;
mod fleet;
mod gate;
pub mod guard;
pub mod incident;
mod leader;
pub mod map;
mod memory_disk;
pub mod outbox;
mod peer;
pub mod players_port;
pub mod pressure;
mod replica;
pub mod settings;
mod shard;
pub mod status;
mod wall_clock;
mod worker;

pub use memory_disk::MemoryDisk;
pub use worker::{Setup, Worker};
