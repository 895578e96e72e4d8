//! `surefoot-lab`: load, faults and verdicts for a cluster of real processes. `docs/test/lab.md` is
//! its manual.
//!
//! The players and the judge are [`surefoot_load`]'s. This crate gives them sockets, threads
//! and a cluster, and breaks the cluster from outside. A game gets its own lab with a `main`
//! that calls [`main`], built beside its server.

mod capacity;
mod cli;
mod cores;
mod findings;
mod fleet;
mod floor;
mod generator;
mod load;
mod patch;
mod rig;
mod search;
mod stalls;
mod trace;
mod trial;
mod unseen;
mod wait;

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use surefoot_game::{Playtest, SessionId};
use surefoot_server::config::read_world;
use surefoot_service::signals;

use cli::Command;
use rig::Sandbox;

/// The global allocator for a lab's program. It asks for huge pages: a generator touches a dozen
/// pages for each input, and without them spends a tenth of its time translating addresses.
pub use surefoot_server::Allocator;

/// Runs the command line. The exit code is 0 for passed, 1 for failed, 2 for could not run.
pub fn main<G: Playtest>() -> ExitCode {
    exit_code(|| run::<G>(Command::parse()))
}

/// The same for the trial of a patch from the game `Old` to `New`. Its program is `NAME-lab`, beside
/// `New`'s server `NAME`. `level` gives the new world's file, in which the migration panics on the
/// first of any two players, and loops on the second.
pub fn patch_main<Old: Playtest, New: Playtest>(
    level: fn(Option<(SessionId, SessionId)>) -> Vec<u8>,
) -> ExitCode {
    exit_code(|| patch::run::<Old, New>(&patch::Options::parse(), level))
}

fn exit_code(run: impl FnOnce() -> Result<bool>) -> ExitCode {
    match signals::handle().map_err(Into::into).and_then(|()| run()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run<G: Playtest>(command: Command) -> Result<bool> {
    match command {
        Command::Trial(mut trial) => {
            if trial.cluster.fleet.io == cli::Io::Sockets && trial.play.has_contact::<G>() {
                trial.play.views.get_or_insert(1);
            }
            let scenario = trial.play.read_scenario()?;
            let sandbox = Sandbox::enter()?;
            wait::catch_signals()?;
            trial.output.prepare()?;
            let findings = trial::run::<G>(&sandbox, &trial.cluster, &trial.play, scenario)?;
            findings.publish(&trial.output)
        }
        Command::Load(load) => {
            wait::catch_signals()?;
            load.output.prepare()?;
            load::run::<G>(&load)?.publish(&load.output)
        }
        Command::Fleet(fleet) => {
            wait::catch_signals()?;
            fleet::run::<G>(&fleet)
        }
        Command::Merge(merge) => load::merge(&merge)?.publish(&merge.output),
        Command::Capacity(capacity) => {
            Sandbox::enter()?;
            wait::catch_signals()?;
            capacity::run(&capacity)
        }
        Command::Floor(floor) => floor::run(&floor),
        Command::Check { record, world } => check::<G>(&record, &read_world(world.as_deref())?),
        Command::Determinism => {
            let hash = std::panic::catch_unwind(surefoot_game::assert_deterministic::<G>);
            Ok(hash.inspect(|hash| println!("every replay matched; hash {hash:016x}")).is_ok())
        }
        Command::Sim(sim) => Ok(surefoot_sim::run::<G>(&sim)),
    }
}

fn check<G: Playtest>(record: &Path, world_file: &[u8]) -> Result<bool> {
    let found = surefoot_check::check_directory::<G>(record, world_file)?;
    found.violations.iter().for_each(|violation| println!("{violation}"));
    println!(
        "{} violations in {} states; {} states could not be replayed",
        found.violation_count, found.states_checked, found.states_undecided
    );
    found.undecided.iter().for_each(|(why, count)| println!("  {count}: {why:?}"));
    anyhow::ensure!(found.states_checked + found.violation_count > 0, "the record holds no state");
    Ok(found.violation_count + found.honest_states_undecided == 0)
}
