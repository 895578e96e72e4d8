//! The whole system, as real processes under `surefoot-lab`, at a load that two cores can carry.
//!
//! These tests assert safety and the 2 s limit. The 20 ms belongs to benchmarks on quiet cores.

mod bad_machines;
mod commands;
mod crashes;
mod fleet;
mod half_failures;
mod harness;
mod memif;
mod operations;
mod patches;
mod players;
mod poison;
mod relays;
mod store;
mod trace;
mod views;
mod xdp;
