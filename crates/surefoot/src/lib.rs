//! Surefoot runs the authoritative movement of every player in one world, on a cluster that plays
//! on through a crash. This is the only Surefoot crate that a game depends on.
//!
//! Start by implementing [`Game`]: a state, an input, and a deterministic step from one state to
//! the next. [`Playtest`] adds bots, and [`assert_deterministic`] tests the two together.
//! `docs/tutorial.md` builds a whole game.
//!
//! The rules need no feature. Each program turns on the module of the same name:
//!
//! | Feature | For | Start at |
//! | --- | --- | --- |
//! | `client` | the game that players run, natively or as wasm | `client::Client` |
//! | `server` | the server and its command line, on Linux | `server::main` |
//! | `lab` | load tests, faults and the simulator, on Linux | `lab::main` |
//! | `c` | handing the client to an engine in C or C++ | `c::export_game!` |

pub use surefoot_game::{
    Appearance, BLOCK_BYTES, Blocks, Coder, Digest, Era, Field, Game, Identity, Layout, Loaded,
    MAX_COMMAND_BYTES, MAX_INPUT_BYTES, MAX_STATE_BYTES, MAX_VIEW_RANGE_MM, Mismatch, Movement,
    Playtest, Pod, Presence, SessionId, TICK, Tick, Time, Zeroable, assert_deterministic, bytemuck,
    fixed,
};

#[cfg(feature = "c")]
#[doc(inline)]
pub use surefoot_c as c;
#[cfg(feature = "client")]
#[doc(inline)]
pub use surefoot_client as client;
#[cfg(feature = "lab")]
#[doc(inline)]
pub use surefoot_lab as lab;
#[cfg(feature = "server")]
#[doc(inline)]
pub use surefoot_server as server;
