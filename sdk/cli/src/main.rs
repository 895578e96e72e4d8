//! `cargo surefoot`: starts a game, plays it in a browser, and builds its server to ship.

mod new;
mod play;
mod release;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// Cargo passes the subcommand's own name first.
#[derive(Parser)]
#[command(bin_name = "cargo")]
enum Cargo {
    /// Starts a game on Surefoot, and plays it in a browser.
    #[command(subcommand, version)]
    Surefoot(Task),
}

#[derive(Subcommand)]
enum Task {
    /// Makes a directory with a whole game: rules, a server, bots, a client and a page.
    New {
        /// The directory to make. Its name is the game's.
        path: PathBuf,
        /// Where `cargo xtask package` put Surefoot. By default, where this program came from.
        #[arg(long, value_name = "DIR")]
        packages: Option<PathBuf>,
    },
    /// Builds the server to ship, and its lab, in target/pgo: guided by a profile of short trials.
    Release(release::Args),
    /// Builds the page and the programs of the game in this directory, in target/quick.
    Build,
    /// Builds the game in this directory, starts a cluster with bots, and prints where to play.
    Play {
        /// Flags for the server's `up`, such as --bots 500, or --fresh to erase the saved world.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        up_flags: Vec<String>,
    },
    /// Builds the game in this directory, and moves the cluster that `play` is running to it.
    Patch {
        /// Flags for the server's `patch`, such as --dry-run.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        flags: Vec<String>,
    },
}

fn main() -> Result<()> {
    match Cargo::parse() {
        Cargo::Surefoot(Task::New { path, packages }) => new::create(&path, packages),
        Cargo::Surefoot(Task::Release(args)) => release::build(&args),
        Cargo::Surefoot(Task::Build) => play::build(),
        Cargo::Surefoot(Task::Play { up_flags }) => play::play(&up_flags),
        Cargo::Surefoot(Task::Patch { flags }) => play::patch(&flags),
    }
}
