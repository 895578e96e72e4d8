//! A worker's verdict on itself: whether it is fit to lead, and has room for another player.

pub mod admission;
pub mod census;
pub mod controller;
pub mod disk_watch;
pub mod fitness;
pub mod lateness;
pub mod link_limit;
pub mod loss_watch;
pub mod on_time_limit;
pub mod outlier;
pub mod pressure;
mod reserve;
mod shedding;
pub mod store_watch;
mod usage;
pub mod vitals;
