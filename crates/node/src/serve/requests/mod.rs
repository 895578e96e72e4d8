//! What the studio's backend and operators ask of a leader.

pub mod admin;
pub mod deletion;
pub mod events;
pub mod expiry;
pub mod kick;
pub mod restore_start;
mod shown;
