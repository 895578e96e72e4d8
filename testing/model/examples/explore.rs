//! Checks the protocol within larger bounds than the tests can afford.
//!
//! `cargo run --release -p surefoot-model --example explore -- --claims 2 --restarts 2`

use std::time::Instant;

use clap::Parser;
use stateright::Checker;
use surefoot_model::{Bounds, Learners, Protocol, Sizes};

/// Visits every state within these bounds, on every core that it may use.
#[derive(Parser)]
struct Flags {
    /// Servers: 3 to 5.
    #[arg(long, default_value_t = 3)]
    servers: u8,
    /// Allow any number of followers up to three. That takes four servers.
    #[arg(long)]
    up_to_three: bool,
    /// Keep three followers while all members run, and check that any two crashes leave a proof.
    #[arg(long, conflicts_with = "up_to_three")]
    three: bool,
    /// Claims: at most 3.
    #[arg(long, default_value_t = 2)]
    claims: u8,
    /// Entries besides epoch entries: at most 4.
    #[arg(long, default_value_t = 1)]
    appends: u8,
    /// Changes of followers.
    #[arg(long, default_value_t = 1)]
    changes: u8,
    /// Restarts: at most 3.
    #[arg(long, default_value_t = 1)]
    restarts: u8,
    /// Leave out the operator's `resume`.
    #[arg(long)]
    no_resumes: bool,
    /// Let any follower be a learner.
    #[arg(long)]
    learners: bool,
    /// Make learners of the followers in the leader's zone.
    #[arg(long, conflicts_with = "learners")]
    zones: bool,
    /// Explore even the runs that others stand in for.
    #[arg(long)]
    no_shortcuts: bool,
}

fn main() -> Result<(), &'static str> {
    let Flags {
        servers,
        up_to_three,
        three,
        claims,
        appends,
        changes,
        restarts,
        no_resumes,
        learners,
        zones,
        no_shortcuts,
    } = Flags::parse();
    let bounds = Bounds {
        servers,
        sizes: match (three, up_to_three) {
            (true, _) => Sizes::Three,
            (_, true) => Sizes::UpToThree,
            _ => Sizes::UpToTwo,
        },
        claims,
        appends,
        changes,
        restarts,
        resumes: !no_resumes,
        learners: match (zones, learners) {
            (true, _) => Learners::ByZone,
            (_, true) => Learners::Any,
            _ => Learners::None,
        },
        shortcuts: !no_shortcuts,
    };
    let protocol =
        Protocol::new(bounds, None).map_err(|_| "a bound is out of range: see --help")?;
    let started = Instant::now();
    let checker = protocol.check();
    println!("{bounds:?}: {} states in {:.1?}", checker.unique_state_count(), started.elapsed());
    checker.assert_properties();
    Ok(())
}
