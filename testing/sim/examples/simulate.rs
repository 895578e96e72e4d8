//! `surefoot-lab sim` without the rest of the lab, so that a planted bug is quick to build.

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: surefoot_sim::Args,
    /// Plays Puck, which has a world time, facts and events, in place of Skyreach.
    #[arg(long)]
    puck: bool,
    /// Plays the game with the largest inputs and states.
    #[arg(long, conflicts_with = "puck")]
    heavy: bool,
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command { args, heavy: true, .. } => surefoot_sim::run::<heavy::Heavy>(&args),
        Command { args, puck: true, .. } => surefoot_sim::run::<puck::Puck>(&args),
        Command { args, .. } => surefoot_sim::run::<skyreach::Skyreach>(&args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
