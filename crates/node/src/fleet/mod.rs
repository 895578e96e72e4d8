//! A worker's view of all the others, and the choices that it makes from that view.
//!
//! There is no central planner. Each leader picks its own followers and gives shards away by
//! itself. A wrong or old view can only make a poor choice, never an unsafe one.

pub mod admission;
pub mod balance;
pub mod copyset;
pub mod fitness;
pub mod gossip;
pub mod health;
pub mod limp;
