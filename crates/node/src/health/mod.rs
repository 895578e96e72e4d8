//! A worker's verdict on itself: whether it is fit to lead, and has room for another player.

pub mod admission;
pub mod fitness;
mod lateness;
pub mod limp;
pub mod pressure;
#[expect(missing_docs, reason = "only the server and the simulator call it")]
pub mod strain;
pub mod vitals;
