//! Periods, and the date that the servers agree on.

pub mod interval;
pub mod wall_clock;
