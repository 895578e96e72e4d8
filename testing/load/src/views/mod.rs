//! Simulated players who watch their neighbours, and the judge of what they are shown.
//!
//! Each crowd writes its players' saved states into one [`Ledger`]. An [`Audience`] runs the real
//! client's watcher for some of those players, on another thread, and checks its views against that.

mod audience;
mod judge;
mod ledger;

pub use audience::Audience;
pub use judge::{Staleness, ViewReport, ViewTally};
pub use ledger::Ledger;
pub(crate) use ledger::Page;
