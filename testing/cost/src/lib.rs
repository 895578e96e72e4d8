//! What an input costs in user space.
//!
//! A [`Rig`] runs a real crowd, relay and workers on one thread and a made-up clock. The replay bench
//! records all that one of those workers receives, and times a fresh worker on that tape.

mod floor;
mod lockstep;
mod replay;
mod rig;
mod server;
mod tape;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use surefoot_game::Playtest;

pub use crate::rig::Rig;
pub use crate::server::Plan;

#[derive(Parser)]
enum Command {
    /// Runs three servers under load, checks every state, and keeps all that the first receives.
    Record {
        tape: PathBuf,
        #[command(flatten)]
        plan: Plan,
    },
    /// Times a fresh worker on a tape, and prints a hash of all that it sends and writes.
    Play {
        tape: PathBuf,
        #[arg(long, hide = true)]
        lockstep: bool,
    },
    /// Times a leader's bare work, for as many players as the tape's worker leads.
    Floor {
        tape: PathBuf,
        #[arg(long, hide = true)]
        lockstep: bool,
    },
    /// Lets several builds of this program take turns, with the first one's floor. Pin it to one core.
    Compare {
        /// Each is `PROGRAM:TAPE`.
        #[arg(required = true)]
        builds: Vec<String>,
    },
}

/// The whole of the replay bench's program.
pub fn main<G: Playtest>() -> Result<()> {
    let run = || match Command::parse() {
        Command::Record { tape, plan } => replay::record::<G>(&tape, plan),
        Command::Play { tape, lockstep } => {
            lockstep::run(replay::Replay::<G>::open(&tape)?, lockstep)
        }
        Command::Floor { tape, lockstep } => {
            lockstep::run(floor::Floor::<G>::new(&tape::Reader::open(&tape)?.0), lockstep)
        }
        Command::Compare { builds } => lockstep::compare(&builds),
    };
    // As in a server, the worker is not on the main thread, and so has a heap of its own.
    std::thread::spawn(run).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
