//! The players of a load test, and the judge of what they got.
//!
//! This crate opens no socket and reads no clock, so the lab and the simulator drive the same
//! code. Parse a [`Scenario`], play each part of it with a [`Crowd`], merge their [`Tally`]s,
//! and turn the sum into a [`Report`].

mod batch;
mod crowd;
mod fleet;
mod ids;
mod link;
mod mail;
mod offline;
mod player;
pub mod report;
pub mod scenario;
mod stage;
mod stranger;
mod tally;
mod tracer;
pub mod views;
mod wheel;

pub use batch::Batch;
pub use crowd::{Crowd, DeviceAddress, Hit, Setup};
pub use offline::OfflinePlayers;
pub use player::LeanShare;
pub use report::{Replay, Report, Rigour, ServerSide};
pub use scenario::{Scenario, ScenarioError};
pub use tally::{Spread, Tally};

const NEVER: surefoot_game::Time = surefoot_game::Time(u64::MAX);
