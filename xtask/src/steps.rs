//! Running scripts side by side, with one line for each and the whole output only of a failure.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Instant;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::web;

/// A shell script, which stops at the first command that fails.
pub struct Step {
    name: &'static str,
    command: Command,
}

impl Step {
    pub fn new(shell: &Shell, (name, script): (&'static str, &str)) -> Step {
        Step { name, command: cmd!(shell, "sh -e -c {script}").into() }
    }
}

/// What has been run so far.
pub struct Steps {
    pub logs: PathBuf,
    tally: Mutex<Tally>,
}

#[derive(Default)]
pub struct Tally {
    pub tests_passed: u64,
    /// The names of the steps that failed.
    pub failed: Vec<&'static str>,
}

impl Steps {
    /// Each step's output is kept in `target/test-logs`, which is emptied first.
    pub fn new(shell: &Shell) -> Result<Steps> {
        let logs = web::target_dir(shell).join("test-logs");
        shell.remove_path(&logs)?;
        Ok(Steps { logs: shell.create_dir(logs)?, tally: Mutex::default() })
    }

    /// Starts them in order, as many at once as there are cores. None may race a clock.
    pub fn run_together(&self, steps: Vec<Step>) {
        let queue = Mutex::new(steps.into_iter());
        let next = || queue.lock().expect("no step panics").next();
        std::thread::scope(|scope| {
            for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| std::iter::from_fn(next).for_each(|step| self.run(step)));
            }
        });
    }

    pub fn finish(self) -> Tally {
        self.tally.into_inner().expect("no step panics")
    }

    fn run(&self, step: Step) {
        let (name, started) = (step.name, Instant::now());
        let (passed, output) = self.execute(step).unwrap_or_else(|it| (false, format!("{it:#}")));
        let (seconds, tests) = (started.elapsed().as_secs_f64(), count_passed(&output));
        let mut tally = self.tally.lock().expect("no step panics");
        tally.tests_passed += tests;
        let tests = if tests > 0 { format!("{tests:>5} passed") } else { String::new() };
        eprintln!("{name:<44}{:<7}{seconds:>6.1} s{tests}", if passed { "ok" } else { "FAILED" });
        print_remarks(&output);
        if !passed {
            eprintln!("{output}");
            tally.failed.push(name);
        }
    }

    /// Returns whether it passed, and its output.
    fn execute(&self, Step { name, mut command }: Step) -> Result<(bool, String)> {
        let path = self.logs.join(name.replace(['/', ' '], "-")).with_extension("log");
        // A file and not a pipe, which a process that the script left behind would hold open.
        let log = File::create(&path)?;
        let status = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).status()?;
        Ok((status.success(), String::from_utf8_lossy(&fs::read(path)?).into_owned()))
    }
}

/// Shows what a check that passed has said about its own limits.
pub fn print_remarks(output: &str) {
    let is_remark =
        |line: &&str| ["known issue ", "not run: "].iter().any(|it| line.starts_with(it));
    output.lines().filter(is_remark).for_each(|line| eprintln!("    {line}"));
}

/// Adds up the summaries that `cargo test` prints.
fn count_passed(output: &str) -> u64 {
    let count = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["test", "result:", _, count, "passed;", ..] => count.parse().ok(),
        _ => None::<u64>,
    };
    output.lines().filter_map(count).sum()
}
