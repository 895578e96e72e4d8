//! A leader's reads and writes of the player store, and the work that waits for them.

pub mod earlier_era;
pub mod eviction;
pub mod reads;
pub mod resume;
pub mod store_sync;
