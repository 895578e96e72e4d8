//! Simulated players who watch their neighbours, and the judge of what they are shown.
//!
//! Each crowd writes its players' saved states into one [`Ledger`]. An [`Audience`] runs the real
//! client's watcher for some of those players, on another thread, and checks its views against that.

mod audience;
mod figures;
mod herd;
mod judge;
mod ledger;
mod rewinds;
mod screen;

pub use audience::Audience;
pub use herd::Herd;
pub use judge::{Quantiles, SightingReport, ViewReport, ViewTally, objection, true_nearest};
pub use ledger::Ledger;
pub(crate) use ledger::{Page, Watching};
pub use rewinds::{RewindJudge, RewindReport, Shooter};
pub use screen::ScreenReport;
