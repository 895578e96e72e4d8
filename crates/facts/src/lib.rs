//! The world's facts: a log of changes in the store, which every server reads into a [`Mirror`].
//!
//! A server that changes a fact appends to the log, on condition that nobody else has meanwhile, so it
//! can judge the change by its own mirror. It answers once shard 0 has logged the new tip, and only then do
//! players learn the change. A store that is behind a mirror is replaced whole, and one that is behind
//! shard 0 is not used.
//!
//! All I/O goes through a [`Host`], so the server and the simulator run the same [`Service`].

mod atlas;
mod gate;
mod head;
mod holding;
mod host;
mod keeper;
mod loans;
mod log;
mod markers;
mod mirror;
mod notes;
pub mod receipts;
mod rounds;
mod service;
mod turns;
mod writer;

pub use self::atlas::{Atlas, Sketch};
pub use self::host::{Holds, Host, Message, Migration, Unanswered};
pub use self::keeper::Keeper;
pub use self::loans::ConfirmedFacts;
pub use self::log::{Append, Head, PAGE_RECORDS, Page, Record, Value};
pub use self::markers::Fence;
pub use self::mirror::{Loan, Mirror};
pub use self::service::{Answer, Edit, Refusal, Service};
pub use self::writer::{Committed, PassedOn};
