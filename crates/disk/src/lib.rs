//! One worker's disk: [`surefoot_types::disk`] on real files. It never looks inside the bytes.

mod backlog;
mod directory;
mod disk;
mod error;
mod head;
mod held;
mod journal;
mod progress;
mod recovery;
pub mod segment;
mod shared;

pub use backlog::{Backlog, Frame};
pub use directory::FORMAT;
pub use disk::{Counters, Disk, Options};
pub use error::Error;
pub use held::Held;
pub use progress::Progress;
pub use recovery::{check_identity, read};
