//! `cargo xtask cost`: the instructions that one input takes, which no busy machine can distort.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use xshell::{Shell, cmd};

use crate::tools::{install_packages, passes};
use crate::web::target_dir;

const FIGURES: &str = "testing/cost/examples/input_cost.json";
/// Each side's name, and the function of the bench in which it does its work.
const SIDES: [(&str, &str); 2] = [("servers", "timed_servers"), ("generator", "timed_players")];
const SESSIONS: u64 = 4_000;
const TIMED_MS: u64 = 500;
const INPUTS: u64 = SESSIONS * TIMED_MS / 10;
/// Counts of one build differ by less than 1%.
const ALLOWED_RATIO: f64 = 1.03;

#[derive(clap::Args)]
pub struct Args {
    /// Makes these counts the committed figures.
    #[arg(long, conflicts_with = "delay_ms")]
    record: bool,
    /// Holds the players' packets back for this long. The counts are then only printed.
    #[arg(long)]
    delay_ms: Option<u64>,
}

pub fn run(shell: &Shell, args: &Args) -> Result<()> {
    if !passes(shell, "command -v valgrind") {
        install_packages(shell, &["valgrind"])?;
    }
    cmd!(shell, "cargo build --release -p surefoot-cost --example input_cost").run()?;
    let (out, delay_ms) = (&target_dir(shell).join("release"), args.delay_ms.unwrap_or(0));
    let counts = std::thread::scope(|scope| {
        let runs = SIDES.map(|(_, function)| scope.spawn(move || count(out, function, delay_ms)));
        runs.map(|run| run.join().expect("counting does not panic"))
    });
    let mut measured = json!({ "compiler": compiler(shell)? });
    for ((side, _), count) in SIDES.into_iter().zip(counts) {
        measured[side] = count?.into();
        println!("{side}: {} instructions an input", measured[side]);
    }
    if args.record {
        Ok(shell.write_file(FIGURES, format!("{measured:#}\n"))?)
    } else if args.delay_ms.is_none() {
        judge(&measured, &serde_json::from_str(&shell.read_file(FIGURES)?)?)
    } else {
        Ok(())
    }
}

/// Leaves a profile for `callgrind_annotate` in `out`.
fn count(out: &Path, function: &str, delay_ms: u64) -> Result<u64> {
    let (shell, bench) = (Shell::new()?, out.join("examples/input_cost"));
    let profile = out.join(function).with_extension("callgrind");
    cmd!(
        shell,
        "valgrind --quiet --tool=callgrind --instr-atstart=no --callgrind-out-file={profile}"
    )
    .arg(format!("--toggle-collect=*{function}*"))
    .arg(bench)
    .args([SESSIONS, TIMED_MS, delay_ms].map(|it| it.to_string()))
    .quiet()
    .ignore_stdout()
    .run()?;
    let profile = shell.read_file(profile)?;
    let total = profile.lines().find_map(|line| line.strip_prefix("totals: "));
    let total: u64 = total.context("callgrind wrote no total")?.trim().parse()?;
    ensure!(total >= INPUTS, "callgrind did not find `{function}`");
    Ok(total / INPUTS)
}

fn compiler(shell: &Shell) -> Result<String> {
    let version = cmd!(shell, "rustc --version").read()?;
    let release = version.split(' ').nth(1).context("rustc gave no version")?;
    Ok(format!("{release} {}", cmd!(shell, "rustc --print host-tuple").read()?))
}

fn judge(measured: &Value, committed: &Value) -> Result<()> {
    if measured["compiler"] != committed["compiler"] {
        println!("Not judged: the figures in {FIGURES} are for Rust {}.", committed["compiler"]);
        return Ok(());
    }
    for (side, _) in SIDES {
        let figures = measured[side].as_f64().zip(committed[side].as_f64());
        let ratio = figures.map(|(now, before)| now / before).context("a figure is missing")?;
        println!("{side}: {ratio:.3} of the committed figure");
        ensure!(
            ratio <= ALLOWED_RATIO,
            "an input has become dearer for the {side}. If that is meant, run `cargo xtask cost --record`"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rise_of_more_than_three_percent_on_either_side_fails() {
        let figures =
            |servers: u64, generator: u64| json!({ "servers": servers, "generator": generator });
        assert!(judge(&figures(1_029, 500), &figures(1_000, 1_000)).is_ok());
        assert!(judge(&figures(1_031, 500), &figures(1_000, 1_000)).is_err());
        assert!(judge(&figures(500, 1_031), &figures(1_000, 1_000)).is_err());
    }
}
