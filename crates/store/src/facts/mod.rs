//! The world's facts, as a store keeps them: a log of changes, with only the last for each name.
//!
//! Every server reads that log into a [`Mirror`]. One that changes a fact appends to the log, on
//! condition that nobody else has meanwhile, so it can judge the change by its own mirror.

mod log;
mod markers;
mod mirror;

pub use self::log::{Append, Head, PAGE_RECORDS, Page, Record, Value};
pub use self::markers::{ACCEPTED_LOSS, Fence};
pub use self::mirror::{Loan, Mirror};
