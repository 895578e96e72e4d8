//! Surefoot across a C ABI, both ways: the client for C and C++ engines, and rules written in C.
//! `docs/build/engines.md` is the guide, and `include/surefoot.h` is generated from this crate.
//!
//! All that trusts a C pointer is in `boundary`. The rest is safe Rust.

#[allow(unsafe_code, reason = "C hands over raw pointers, and callbacks that Rust cannot check")]
mod boundary;
mod erased;
mod foreign;
mod handle;
mod types;

pub use boundary::client::*;
pub use boundary::game::*;
pub use boundary::rules::{
    SUREFOOT_ABI_VERSION, SUREFOOT_BOT_BYTES, SUREFOOT_MAX_BODIES, SUREFOOT_ONE, SurefootBody,
    SurefootClip, SurefootClock, SurefootContact, SurefootFactHead, SurefootMaySee, SurefootNear,
    SurefootNearBody, SurefootPresence, SurefootRiding, SurefootRules, SurefootSavedBody,
    SurefootSeat, SurefootTouch,
};
pub use erased::SurefootGame;
pub use foreign::{ANY_INPUT, Foreign, Hosted, SMALL_INPUT, host};
pub use handle::SurefootClient;
pub use types::*;
