//! The backends of `cargo xtask trials world`. The lab runs one beside its players, with `--backend`.

mod doors;
mod plate;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use surefoot::server::AdminClient;

#[derive(Parser)]
enum Trial {
    /// Opens the door again and again, and keeps changing other facts.
    Doors(doors::Options),
    /// Has players of its own cross the plate, reads their events, and sends them commands.
    Plate(plate::Options),
}

/// The lab reports the last line.
fn main() -> ExitCode {
    let finding = run().inspect(|it| println!("{it}")).inspect_err(|why| println!("{why:#}"));
    ExitCode::from(u8::from(finding.is_err()))
}

fn run() -> Result<String> {
    let seconds = Duration::from_secs_f64(std::env::var("SUREFOOT_SECONDS")?.parse()?);
    let (cluster, end) = (AdminClient::from_env()?, Instant::now() + seconds);
    match Trial::parse() {
        Trial::Doors(options) => doors::run(&cluster, &options, end),
        Trial::Plate(options) => plate::run(&cluster, &options, end),
    }
}

/// Gives each moment at which something is due until `end`, once that has come, or at once if it is past.
fn every(period: Duration, end: Instant) -> impl Iterator<Item = Instant> {
    let moments = std::iter::successors(Some(Instant::now()), move |last| Some(*last + period));
    let wait = |due: &Instant| std::thread::sleep(due.saturating_duration_since(Instant::now()));
    moments.take_while(move |due| Instant::now().max(*due) < end).inspect(wait)
}

fn spread(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let at = |percent: usize| waits.get(waits.len().saturating_sub(1) * percent / 100);
    let [p50, p99, max] = [50, 99, 100].map(|it| at(it).map_or(0, Duration::as_millis));
    format!("p50 {p50} ms, p99 {p99}, max {max}")
}
