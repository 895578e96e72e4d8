//! The worker's side of the game's code: calling it safely, and what goes into and comes out of a step.

pub mod emitted;
pub mod guard;
pub mod surroundings;
