//! The `sim` command.

use std::ops::Range;

use surefoot_game::Playtest;

use crate::{Fixed, Simulator, trace};

/// Runs the whole cluster in the deterministic simulator.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The seeds to run: `A..B`, which leaves B out, or just one.
    #[arg(long, value_parser = parse_seeds, default_value = "0..1000")]
    pub seeds: Range<u64>,
    /// Run one seed at a time, and print the workers' logs down to this level. At `trace`, the
    /// record of all that clients send and receive goes to standard error.
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "debug")]
    pub trace: Option<tracing::Level>,
    /// Give up after this many seeds have failed.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    pub most_failures: u16,
    /// What not to leave to the seed. A replay needs the same.
    #[command(flatten)]
    pub fixed: Fixed,
}

/// Runs the seeds and prints what came of them. Returns whether all passed.
pub fn run<G: Playtest>(args: &Args) -> bool {
    let simulator = Simulator::<G>::new(args.fixed.clone());
    if let Some(level) = args.trace {
        let passes = |seed| {
            let outcome = trace::shown(level, || simulator.run(seed));
            println!("{outcome}");
            outcome.breach.is_none()
        };
        return args.seeds.clone().all(passes);
    }
    let summary = simulator.sweep(args.seeds.clone(), args.most_failures.into());
    let mut failures = summary.failures.values();
    if let Some(first) = failures.next() {
        println!("{first}To see more, repeat with --seeds {} --trace\n", first.seed);
    }
    failures.for_each(|failure| println!("{}", failure.verdict()));
    println!("{summary}");
    summary.failures.is_empty()
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| text.parse::<u64>().map_err(|error| format!("`{text}`: {error}"));
    let seeds = match text.split_once("..") {
        Some((from, to)) => number(from)?..number(to)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err("there is no seed in that range".into()) } else { Ok(seeds) }
}
