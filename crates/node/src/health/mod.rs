//! A worker's verdict on itself: whether it is fit to lead, and has room for another player.

pub mod admission;
pub mod fitness;
pub mod limp;
pub mod pressure;
pub mod vitals;
