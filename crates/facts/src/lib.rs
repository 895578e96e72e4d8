//! The world's facts: a log of changes in the store, which every server reads into a [`Mirror`].
//!
//! A server that changes a fact appends to the log, on condition that nobody else has meanwhile, so it
//! can judge the change by its own mirror. All I/O goes through a [`Host`], so the server and the
//! simulator run the same [`Service`].

mod atlas;
mod holding;
mod host;
mod keeper;
mod loans;
mod log;
mod markers;
mod mirror;
mod newcomer;
mod quorum;
pub mod receipts;
mod seen;
mod service;
mod turns;
mod witnesses;
mod writer;

pub use self::atlas::{Atlas, Sketch};
pub use self::host::{Host, Message, Migration, Unanswered};
pub use self::keeper::Keeper;
pub use self::log::{Append, Head, PAGE_RECORDS, Page, Record, Value};
pub use self::markers::{ACCEPTED_LOSS, Fence};
pub use self::mirror::{Loan, Mirror};
pub use self::seen::{Seen, Start};
pub use self::service::{Answer, Edit, Refusal, Service};
pub use self::writer::PassedOn;
