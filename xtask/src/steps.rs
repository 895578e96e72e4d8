//! Running checks, with one line for each and the whole output only of a failure.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::web;

/// What has been run so far.
pub struct Steps {
    started: Instant,
    logs: PathBuf,
    tests_passed: u64,
    pub failed: Vec<String>,
}

/// How one step went.
struct Outcome {
    passed: bool,
    seconds: f64,
    output: String,
}

impl Steps {
    /// Each step's output is kept in this directory of `target`, which is emptied first.
    pub fn new(shell: &Shell, logs: &str) -> Result<Steps> {
        let logs = web::target_dir(shell).join(logs);
        shell.remove_path(&logs)?;
        let logs = shell.create_dir(logs)?;
        Ok(Steps { started: Instant::now(), logs, tests_passed: 0, failed: Vec::new() })
    }

    /// Returns whether the step passed.
    pub fn run(&mut self, name: &str, command: Command) -> Result<bool> {
        eprint!("{name:<44}");
        let outcome = self.execute(name, command)?;
        Ok(self.record(name, &outcome))
    }

    /// For steps that neither depend on each other nor race a clock.
    pub fn run_together<'a>(
        &mut self,
        steps: impl Iterator<Item = (&'a str, Command)>,
    ) -> Result<()> {
        let outcomes = std::thread::scope(|scope| {
            let this = &*self;
            let start = |(name, command)| scope.spawn(move || (name, this.execute(name, command)));
            let threads: Vec<_> = steps.map(start).collect();
            eprintln!(
                "Running {} steps at once. The first time takes some minutes.",
                threads.len()
            );
            Vec::from_iter(threads.into_iter().map(|it| it.join().expect("a step does not panic")))
        });
        for (name, outcome) in outcomes {
            eprint!("{name:<44}");
            self.record(name, &outcome?);
        }
        Ok(())
    }

    /// Fails if any step did.
    pub fn finish(self) -> Result<()> {
        let Steps { started, logs, tests_passed, failed } = self;
        let (seconds, logs) = (started.elapsed().as_secs(), logs.display());
        println!("\n{tests_passed} tests passed in {seconds} s. All output is in {logs}.");
        ensure!(failed.is_empty(), "these failed: {}", failed.join(", "));
        Ok(())
    }

    fn execute(&self, name: &str, mut command: Command) -> Result<Outcome> {
        let path = self.logs.join(name.replace(['/', ' '], "-")).with_extension("log");
        // A file and not a pipe, which a server left behind by a failed test would hold open.
        let log = File::create(&path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let started = Instant::now();
        let passed = command.status().with_context(|| format!("cannot run {name}"))?.success();
        let seconds = started.elapsed().as_secs_f64();
        let output = String::from_utf8_lossy(&fs::read(path)?).into_owned();
        Ok(Outcome { passed, seconds, output })
    }

    fn record(&mut self, name: &str, &Outcome { passed, seconds, ref output }: &Outcome) -> bool {
        let tests = count_passed(output);
        self.tests_passed += tests;
        let tests = if tests > 0 { format!("{tests:>5} passed") } else { String::new() };
        eprintln!("{:<7}{seconds:>6.1} s{tests}", if passed { "ok" } else { "FAILED" });
        let is_remark =
            |line: &&str| ["known issue ", "not run: "].iter().any(|it| line.starts_with(it));
        output.lines().filter(is_remark).for_each(|line| eprintln!("    {line}"));
        if !passed {
            eprintln!("{output}");
            self.failed.push(name.into());
        }
        passed
    }
}

/// A shell script, which stops at the first command that fails.
pub fn command(shell: &Shell, script: &str) -> Command {
    cmd!(shell, "sh -e -c {script}").into()
}

/// Adds up the summaries that Rust's and Node's test runners print.
fn count_passed(output: &str) -> u64 {
    let count = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["test", "result:", _, count, "passed;", ..] | [_, "pass", count] => count.parse().ok(),
        _ => None::<u64>,
    };
    output.lines().filter_map(count).sum()
}
