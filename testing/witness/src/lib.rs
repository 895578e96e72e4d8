//! A second opinion on the promises, written from the documents alone.
//!
//! Real clients play beside a load and write down what they send and get back ([`Record`]), while
//! servers are broken ([`Schedule`]). Then the record is judged ([`judge`]). It shares no code with
//! the lab, its checker or the server: only the client, the wire format and the game's rules.

mod api;
mod campaign;
mod cli;
mod judge;
mod lab_record;
mod play;
mod record;
mod rig;
mod schedule;

pub use cli::main;
pub use judge::{Promise, Verdict, judge};
pub use record::{Event, Fault, Input, Mark, Record, State};
pub use rig::{Size, run};
pub use schedule::Schedule;
