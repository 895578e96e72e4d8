//! The buffers and budgets of what a worker sends and writes. The caller does the sending and writing.

pub mod allowance;
pub mod budget;
pub mod by_shard;
pub mod disk_queue;
pub mod outbox;
pub mod replay_window;
pub mod reply_buffers;
pub mod traced;
