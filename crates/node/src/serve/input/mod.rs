//! The main job: from a player's packet, or its silence, to a reply that waits for its commit.

pub mod answers;
pub mod awaiting_lease;
pub mod client_path;
pub mod debt;
pub mod filler_steps;
pub mod fillers;
pub mod hot_session;
pub mod inputs;
pub mod lead;
pub mod offers;
pub mod owed;
pub mod path;
pub mod pending;
pub mod player;
pub mod reply;
pub mod round_trips;
pub mod slow_time;
pub mod sweep;
pub mod unconfirmed;
pub mod whereabouts;
pub mod whole_states;
