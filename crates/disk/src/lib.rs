//! One worker's disk: [`surefoot_types::disk`] on real files. It never looks inside the bytes.

mod backlog;
mod directory;
mod disk;
mod error;
mod head;
mod journal;
mod recovery;
pub mod segment;
mod shared;

pub use directory::FORMAT;
pub use disk::{Counters, Disk, Options};
pub use error::Error;
pub use recovery::{check_identity, read};
