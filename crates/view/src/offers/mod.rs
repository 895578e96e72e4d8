//! Offers of bodies: how a view server makes them, and which of them a server takes.
//!
//! ```text
//!  Snapshot ──▶ Offerer ── bytes, by shard ──▶ Intake ──▶ the worker that leads the shard
//! ```

mod intake;
mod offerer;

pub use self::intake::{Intake, OfferDrop, OfferDrops};
pub use self::offerer::{OfferSettings, Offerer};
