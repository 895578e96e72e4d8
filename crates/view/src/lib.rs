//! The logic of a view server, which tells each client who is near it. It holds no authority and
//! nothing that lasts, opens no socket and reads no clock. `docs/build/views.md` is its manual.
//!
//! ```text
//!  owners ── Frame ──▶ World ── Snapshot ──▶ Watchers ── View ──▶ client
//!            (Dealer) │                  └─▶ who is near a point
//!                     └─▶ History ──▶ who was near a point
//!  Sources ── FigureNews ──▶ Figures ── Snapshot ──▶ Watchers
//! ```

mod choice;
mod dealer;
mod division;
mod figures;
mod frame;
mod handles;
mod history;
mod mounts;
mod offers;
mod snapshot;
mod stream;
mod trail;
mod turns;
mod urgency;
mod watchers;
mod world;

pub use dealer::Dealer;
pub use division::{ViewServer, home_of};
pub use figures::{
    BadList, FigureList, FigureNews, Figures, LIST_LIFE, MAX_HELD_FIGURES, MAX_LIST_FIGURES,
    Revision, Sources,
};
pub use frame::{Crossings, Frame, Member, Part, ShardRead, divide};
pub use history::{History, Missing, Placed, Question, Rewound};
pub use offers::{Intake, OfferDrop, OfferDrops, OfferSettings, Offerer};
pub use snapshot::Snapshot;
pub use watchers::{Count, Counters, Kind, MAX_NEAREST, MIN_BYTES_PER_S, Settings, Watchers};
pub use world::World;
