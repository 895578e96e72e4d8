//! `cargo xtask test`: every check, with one line for each and the whole output only of a failure.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::{tools, web};

/// The quickest come first.
const LINTS: [(&str, &str); 3] = [
    ("format", "cargo fmt --all --check"),
    ("licences", "cargo deny check licenses sources"),
    ("clippy", "cargo clippy --workspace --all-targets -- --deny warnings"),
];
const BUILD: &str = "cargo test --workspace --no-run";

pub fn run(shell: &Shell) -> Result<()> {
    let started = Instant::now();
    tools::install(shell)?;
    let logs = web::target_dir(shell).join("test-logs");
    shell.remove_path(&logs)?;
    let mut steps = Steps { logs: shell.create_dir(logs)?, tests_passed: 0, failed: Vec::new() };
    for (name, line) in LINTS {
        steps.run(name, command(shell, line))?;
    }
    if steps.run("build", command(shell, BUILD))? {
        for suite in suites(shell)? {
            let mut program = Command::new(&suite.program);
            program.current_dir(&suite.package).env("CARGO_MANIFEST_DIR", &suite.package);
            steps.run(&suite.name, program)?;
        }
        steps.run("examples in the API docs", command(shell, "cargo test --workspace --doc"))?;
        steps.run("instructions an input", command(shell, "cargo xtask cost"))?;
        // Its output is not hidden, because it may have to ask for root to install a browser.
        let _quiet = shell.push_env("CARGO_TERM_QUIET", "true");
        match web::prepare_tests(shell) {
            Ok(()) => _ = steps.run("web", command(shell, "npm --prefix web test"))?,
            Err(error) => steps.failed.push(format!("building the page ({error:#})")),
        }
    }
    let Steps { logs, tests_passed, failed } = steps;
    let (seconds, logs) = (started.elapsed().as_secs(), logs.display());
    println!("\n{tests_passed} tests passed in {seconds} s. All output is in {logs}.");
    ensure!(failed.is_empty(), "these failed: {}", failed.join(", "));
    Ok(())
}

/// What has been run so far.
struct Steps {
    logs: PathBuf,
    tests_passed: u64,
    failed: Vec<String>,
}

impl Steps {
    /// Returns whether the step passed.
    fn run(&mut self, name: &str, mut command: Command) -> Result<bool> {
        eprint!("{name:<44}");
        let path = self.logs.join(name.replace(['/', ' '], "-")).with_extension("log");
        // A file and not a pipe, which a server left behind by a failed test would hold open.
        let log = File::create(&path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let started = Instant::now();
        let passed = command.status().with_context(|| format!("cannot run {name}"))?.success();
        let seconds = started.elapsed().as_secs_f64();
        let output = String::from_utf8_lossy(&fs::read(path)?).into_owned();
        let tests = count_passed(&output);
        self.tests_passed += tests;
        let tests = if tests > 0 { format!("{tests:>5} passed") } else { String::new() };
        eprintln!("{:<7}{seconds:>6.1} s{tests}", if passed { "ok" } else { "FAILED" });
        if !passed {
            eprintln!("{output}");
            self.failed.push(name.into());
        }
        Ok(passed)
    }
}

fn command(shell: &Shell, line: &str) -> Command {
    cmd!(shell, "sh -c {line}").into()
}

/// Adds up the summaries that Rust's and Node's test runners print.
fn count_passed(output: &str) -> u64 {
    let count = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["test", "result:", _, count, "passed;", ..] | [_, "pass", count] => count.parse().ok(),
        _ => None::<u64>,
    };
    output.lines().filter_map(count).sum()
}

/// One test program.
struct Suite {
    name: String,
    program: PathBuf,
    /// Its package's directory, in which Cargo would run it.
    package: PathBuf,
}

/// The test programs that Cargo has built, except those with no test.
fn suites(shell: &Shell) -> Result<Vec<Suite>> {
    let build = format!("{BUILD} --quiet --message-format json");
    let messages = cmd!(shell, "sh -c {build}").read()?;
    let root = shell.current_dir();
    let suite = |artifact: &Value| {
        let program = artifact["executable"].as_str()?.into();
        let package = Path::new(artifact["manifest_path"].as_str()?).parent()?.into();
        let source = Path::new(artifact["target"]["src_path"].as_str()?).canonicalize().ok()?;
        let source = source.strip_prefix(&root).unwrap_or(&source).to_str()?;
        let name = ["/main.rs", "/lib.rs", ".rs"].iter().find_map(|it| source.strip_suffix(it));
        Some(Suite { name: name.unwrap_or(source).into(), program, package })
    };
    let mut suites = Vec::new();
    for line in messages.lines() {
        let message: Value = serde_json::from_str(line)?;
        if message["profile"]["test"] != true {
            continue;
        }
        let suite = suite(&message).with_context(|| format!("cannot read Cargo's {line}"))?;
        if !shell.cmd(&suite.program).args(["--list", "--format=terse"]).read()?.is_empty() {
            suites.push(suite);
        }
    }
    suites.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(suites)
}
