//! Surefoot runs the authoritative movement of every player in one world, on a cluster that plays
//! on through a crash. This is the only Surefoot crate that a game depends on.
//!
//! Start by implementing [`Game`]: a state, an input, and a deterministic step from one state to
//! the next. [`Playtest`] adds bots, and [`assert_deterministic`] tests the two together.
//! `cargo surefoot new` starts a whole game, and `docs/start/tutorial.md` explains it.
//!
//! The rules need no feature. Each program turns on the module of the same name:
//!
//! | Feature | For | Start at |
//! | --- | --- | --- |
//! | `player` | the game that players run, with its sockets and its neighbours | `player::UdpPlayer` |
//! | `client` | the parts of that, for a program that arranges them itself | `client::Client` |
//! | `web` | the game in a browser, and the test that wasm steps alike | `web::Page` |
//! | `server` | the server and its command line, on Linux | `server::main` |
//! | `lab` | load tests, faults and the simulator, on Linux | `lab::main` |
//! | `c` | handing the client to an engine in C or C++ | `c::export_game!` |

pub use surefoot_game::{
    Appearance, BLOCK_BYTES, Blocks, Body, Coder, Contact, Digest, Era, Events, EventsLayout,
    Field, Game, Identity, Layout, Loaded, MAX_BODIES, MAX_COMMAND_BYTES, MAX_EVENT_BYTES,
    MAX_FACT_BYTES, MAX_FACT_SLOTS, MAX_INPUT_BYTES, MAX_STATE_BYTES, MAX_VIEW_RANGE_MM, Mismatch,
    Movement, Near, NearBody, OfferName, OfferedBody, Outfit, Playtest, Pod, Presence, Region,
    Riding, Seat, SessionId, Surroundings, SurroundingsLayout, TICK, Tick, Time, Touch, WorldTime,
    Zeroable, assert_deterministic, assert_same_in, bytemuck, decode, fixed, play_script,
};

#[cfg(feature = "c")]
#[doc(inline)]
pub use surefoot_c as c;
#[cfg(feature = "server")]
#[doc(inline)]
pub use surefoot_cli as server;
#[cfg(feature = "client")]
#[doc(inline)]
pub use surefoot_client as client;
#[cfg(feature = "lab")]
#[doc(inline)]
pub use surefoot_lab as lab;
#[cfg(feature = "player")]
#[doc(inline)]
pub use surefoot_player as player;
#[cfg(feature = "web")]
#[doc(inline)]
pub use surefoot_web as web;
