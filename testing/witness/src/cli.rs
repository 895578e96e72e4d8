//! The command line.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use surefoot_game::Playtest;

use crate::api::Api;
use crate::campaign::Campaign;
use crate::judge::judge;
use crate::lab_record;
use crate::play::{self, Cast};
use crate::record::{Fault, MS, Record, SECOND, now_us};

/// A second opinion on the promises. Exits with 0 if they were kept, 1 if not, 2 if it could not run.
#[derive(Parser)]
#[command(name = "surefoot-witness")]
enum Cli {
    /// Starts clusters on this machine, breaks them under load, and judges what clients saw
    Campaign(Campaign),
    /// Plays against a running cluster, which someone else breaks, and writes a record
    Record(Recording),
    /// Judges a record, or the directory that `surefoot-lab --record` wrote (for safety only)
    Check(Check),
}

#[derive(clap::Args)]
struct Recording {
    /// Where the record goes: about 350 bytes an input
    out: PathBuf,
    /// The HTTP addresses of several servers
    #[arg(long, env = "SUREFOOT_CLUSTER", value_delimiter = ',', required = true)]
    cluster: Vec<String>,
    /// A file with the `admin` secret
    #[arg(long, env = "SUREFOOT_SECRETS")]
    secrets: PathBuf,
    /// How many sessions, each with a new random ID
    #[arg(long, default_value_t = 220)]
    witnesses: usize,
    /// How long to play. The cluster must be serving again by then, for the read-back
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// When to begin, in seconds since 1970 [default: now]
    #[arg(long)]
    start_at: Option<u64>,
    /// Send half of them through the relays that the servers name
    #[arg(long)]
    relays: bool,
}

#[derive(clap::Args)]
struct Check {
    record: PathBuf,
    /// A single fault, in seconds since 1970. With no server, as for a relay, it excuses everyone for 3 s
    #[arg(long, value_name = "AT[:SERVER]", value_parser = single_fault)]
    fault: Vec<Fault>,
    /// A time of more than a single crash, in which only safety is judged
    #[arg(long, value_name = "FROM:TO", value_parser = beyond)]
    beyond: Vec<Fault>,
    /// When an operator accepted a loss
    #[arg(long, value_name = "AT", value_parser = moment_us)]
    loss_accepted: Option<u64>,
    /// The network's round trip, which the 20 ms leave out
    #[arg(long, default_value_t = 0)]
    path_ms: u64,
    /// Report T1, T2, T4 and R1 but do not fail for them
    #[arg(long)]
    busy: bool,
}

/// The whole of `surefoot-witness`, for one game.
pub fn main<G: Playtest>() -> ExitCode {
    surefoot_service::signals::handle().expect("a new process can handle signals");
    let outcome = match Cli::parse() {
        Cli::Campaign(campaign) => campaign.run::<G>(),
        Cli::Record(recording) => recording.run::<G>().map(|()| true),
        Cli::Check(check) => check.run::<G>(),
    };
    outcome.map(|passed| ExitCode::from(u8::from(!passed))).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

impl Recording {
    fn run<G: Playtest>(self) -> Result<()> {
        Record::default().write(&self.out)?;
        let api = Api::new(self.cluster, &self.secrets)?;
        let seed = getrandom::u64()?;
        let cast = Cast::draw(&api, self.witnesses, self.seconds * SECOND, &[], self.relays, seed)?;
        let start_us = self.start_at.map_or(0, |s| s * SECOND).max(now_us());
        play::record::<G>(&api, &cast, start_us)?.write(&self.out)
    }
}

impl Check {
    fn run<G: Playtest>(self) -> Result<bool> {
        let path = &self.record;
        let record = if path.is_dir() { lab_record::read(path) } else { Record::read(path) };
        let mut record = record.with_context(|| format!("cannot read {}", path.display()))?;
        record.faults.extend(self.fault.into_iter().chain(self.beyond));
        record.loss_accepted_us = self.loss_accepted.or(record.loss_accepted_us);
        let verdict = judge::<G>(&record, self.path_ms * MS);
        let passed = verdict.passed(self.busy);
        println!("{verdict}{}", if passed { "PASSED" } else { "FAILED" });
        Ok(passed)
    }
}

fn moment_us(text: &str) -> Result<u64> {
    Ok((text.parse::<f64>()? * SECOND as f64) as u64)
}

fn single_fault(text: &str) -> Result<Fault> {
    Ok(match text.split_once(':') {
        Some((at, id)) => Fault::Server { at_us: moment_us(at)?, id: id.parse()? },
        None => Fault::Other { at_us: moment_us(text)? },
    })
}

fn beyond(text: &str) -> Result<Fault> {
    let (from, to) = text.split_once(':').context("expected FROM:TO")?;
    Ok(Fault::Beyond { from_us: moment_us(from)?, to_us: moment_us(to)? })
}
