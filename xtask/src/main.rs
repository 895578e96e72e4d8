//! The project's chores. `cargo xtask --help` lists them.

mod book;
mod cost;
mod earlier;
mod failover;
mod package;
mod planted_bugs;
mod play;
mod plots;
mod promises;
mod sdk;
mod steps;
mod test;
mod tools;
mod trials;
mod web;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use xshell::{Shell, cmd};

/// Surefoot's chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Builds what it needs, starts a cluster with bots, and prints where to play.
    Play {
        /// What to play. It must come before the other flags.
        #[arg(long, value_enum, default_value = "skyreach")]
        game: web::Game,
        /// Flags for `surefoot up`, such as --bots 500.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        up_flags: Vec<String>,
    },
    /// Runs only the browser's tests.
    TestWeb,
    /// Installs what the tests need, builds and lints everything, and runs every test.
    Test(test::Args),
    /// Packages the crates, the npm package and the Unity package, ready to start a game from.
    Package {
        /// Where to put them, outside the repository.
        directory: PathBuf,
    },
    /// Only installs what the tests need, so that `cargo nextest run` works.
    Install,
    /// Builds the earlier releases that the tests of upgrades run, in target/earlier.
    EarlierReleases,
    /// Plants known bugs in a scratch copy, and shows which seed of the simulator finds each.
    PlantedBugs(planted_bugs::Args),
    /// Runs a suite of full-size trials on real processes, and prints one line for each.
    Trials(trials::Args),
    /// Records clients while real servers fail, and holds the record against every promise.
    Promises(promises::Args),
    /// Counts the instructions that an input takes, and fails if they have risen by over 3%.
    Cost(cost::Args),
    /// Builds the server to ship, and its lab, in target/pgo: guided by a profile of short trials.
    Pgo {
        /// Flags for `cargo surefoot release`, such as --scenario FILE.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        flags: Vec<String>,
    },
    /// Draws the plots of the README and of reports/ from the committed data.
    Plots,
    /// Kills a server under a few players, and draws the README's moving picture from their record.
    Failover(failover::Args),
    /// Builds the documents as a book, in target/book/html.
    Book,
}

fn main() -> Result<ExitCode> {
    let shell = Shell::new()?;
    shell.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").canonicalize()?);
    match Task::parse() {
        Task::Play { game, up_flags } => play::play(&shell, game, &up_flags),
        Task::TestWeb => web::test(&shell),
        Task::Test(args) => return test::run(&shell, &args),
        Task::Package { directory } => package::run(&shell, &std::path::absolute(directory)?),
        Task::Plots => plots::run(&shell),
        Task::Failover(args) => failover::draw(&shell, args),
        Task::Book => book::build(&shell),
        Task::Cost(args) => cost::run(&shell, &args),
        Task::Pgo { flags } => pgo(&shell, &flags),
        Task::Install => tools::install(&shell).and_then(|()| earlier::build(&shell)),
        Task::EarlierReleases => earlier::build(&shell),
        Task::PlantedBugs(args) => planted_bugs::run(&shell, &args),
        Task::Trials(args) => trials::run(&shell, &args),
        Task::Promises(args) => promises::run(&shell, &args),
    }?;
    Ok(ExitCode::SUCCESS)
}

/// Builds Skyreach, unless the flags name another package. Their paths count from where the user is.
fn pgo(shell: &Shell, flags: &[String]) -> Result<()> {
    let root = shell.current_dir();
    let _back = shell.push_dir(std::env::current_dir()?);
    cmd!(shell, "cargo run --manifest-path {root}/sdk/cli/Cargo.toml -- surefoot release")
        .arg("--manifest-path")
        .arg(root.join("games/skyreach/bin/Cargo.toml"))
        .args(flags)
        .run()
        .map_err(Into::into)
}
