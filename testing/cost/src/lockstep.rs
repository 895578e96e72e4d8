//! Timing in slices, so that several builds can take turns on one core and meet the same noise.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// A slice is so much of the made-up clock. That is several ticks, so the cache is mostly its own.
pub const SLICE_MS: u64 = 50;

pub trait Bench {
    fn slices(&self) -> u64;
    fn run_slice(&mut self) -> Result<Slice>;
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Slice {
    pub inputs: usize,
    /// The thread's CPU time.
    pub took: Duration,
    pub to_players: usize,
    pub to_peers: usize,
    pub to_disk: usize,
    /// Of all that has been sent and written so far. A change that only saves time leaves it alone.
    pub hash: u32,
}

/// In lockstep, each slice waits for a line, and is answered by one.
pub fn run(mut bench: impl Bench, is_in_lockstep: bool) -> Result<()> {
    if !is_in_lockstep {
        let slices = Result::<Vec<_>>::from_iter((0..bench.slices()).map(|_| bench.run_slice()))?;
        println!("{}", summary(&slices));
        return Ok(());
    }
    for line in std::io::stdin().lines().take(bench.slices() as usize) {
        line?;
        println!("{}", serde_json::to_string(&bench.run_slice()?)?);
    }
    Ok(())
}

pub fn compare(builds: &[String]) -> Result<()> {
    let turns = builds.iter().map(|it| ("play", it)).chain([("floor", &builds[0])]);
    let mut runs = Vec::new();
    for (verb, build) in turns {
        let (program, tape) = build.split_once(':').context("name a build as PROGRAM:TAPE")?;
        let mut command = Command::new(program);
        command.args([verb, tape, "--lockstep"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        runs.push((command.spawn().with_context(|| format!("starting {program}"))?, Vec::new()));
    }
    while runs
        .iter_mut()
        .all(|(child, slices)| take_turn(child).map(|it| slices.push(it)).is_some())
    {}
    for (child, _) in &mut runs {
        ensure!(child.wait()?.success(), "a build has failed");
    }
    let (first, floor) = (&runs[0].1, &runs[builds.len()].1);
    for (name, (_, slices)) in builds.iter().map(String::as_str).chain(["floor"]).zip(&runs) {
        let ratios = slices.chunks(1).zip(first.chunks(1)).map(|(own, its)| cost(own) / cost(its));
        let mut ratios = Vec::from_iter(ratios);
        ratios.sort_by(f64::total_cmp);
        let median = ratios.get(ratios.len() / 2).context("the tape has no timed slice")?;
        let [of_first, of_floor] = [first, floor].map(|other| cost(slices) / cost(other));
        println!(
            "{name}: {of_first:.3} of the first (median slice {median:.3}), {of_floor:.2} floors"
        );
        println!("    {}", summary(slices));
    }
    Ok(())
}

/// `None` once the child has ended.
fn take_turn(child: &mut Child) -> Option<Slice> {
    let mut line = String::new();
    child.stdin.as_mut()?.write_all(b"\n").ok()?;
    BufReader::new(child.stdout.as_mut()?).read_line(&mut line).ok()?;
    serde_json::from_str(&line).ok()
}

fn for_each_input(slices: &[Slice], amount: impl Fn(&Slice) -> usize) -> f64 {
    let inputs: usize = slices.iter().map(|it| it.inputs).sum();
    slices.iter().map(amount).sum::<usize>() as f64 / inputs as f64
}

fn cost(slices: &[Slice]) -> f64 {
    for_each_input(slices, |it| it.took.as_nanos() as usize)
}

fn summary(slices: &[Slice]) -> String {
    format!(
        "{:.0} ns an input; bytes to players {:.2}, peers {:.2}, disk {:.2}; hash {:08x}",
        cost(slices),
        for_each_input(slices, |it| it.to_players),
        for_each_input(slices, |it| it.to_peers),
        for_each_input(slices, |it| it.to_disk),
        slices.last().map_or(0, |it| it.hash),
    )
}
