//! `surefoot-lab sim` without the rest of the lab, so that a planted bug is quick to build.

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: surefoot_sim::Args,
}

fn main() -> ExitCode {
    let passed = surefoot_sim::run::<skyreach::Skyreach>(&Command::parse().args);
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
