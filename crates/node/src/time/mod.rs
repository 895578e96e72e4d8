//! Periods, and the date that the servers agree on.

mod falls;
pub mod interval;
pub mod wall_clock;
