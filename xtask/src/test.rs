//! `cargo xtask test`: every check, with one line for each and the whole output only of a failure.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::steps::{Steps, command};
use crate::{tools, web};

/// The quickest come first.
const LINTS: [(&str, &str); 3] = [
    ("format", "cargo fmt --all --check"),
    ("licences", "cargo deny check licenses sources"),
    ("clippy", "cargo clippy --workspace --all-targets -- --deny warnings"),
];
/// Tests that fail for want of a privilege: the suite, a filter, what they need, and a test for it.
const PRIVILEGED: [(&str, &str, &str, &str); 4] = [
    ("crates/net/tests/xdp", "_", "root", "test $(id -u) = 0"),
    ("testing/end-to-end/lab", "xdp::", "root", "test $(id -u) = 0"),
    (
        "testing/end-to-end/lab",
        "fleet::",
        "namespaces",
        "unshare --map-root-user --net --mount true",
    ),
    (
        "testing/end-to-end/server",
        "name_has_a_new_address",
        "namespaces",
        "unshare --map-root-user --mount true",
    ),
];
const BUILD: &str = "cargo test --workspace --no-run";

pub fn run(shell: &Shell) -> Result<()> {
    tools::install(shell)?;
    let mut steps = Steps::new(shell, "test-logs")?;
    for (name, line) in LINTS {
        steps.run(name, command(shell, line))?;
    }
    if steps.run("build", command(shell, BUILD))? {
        for suite in suites(shell)? {
            let mut program = Command::new(&suite.program);
            program.current_dir(&suite.package).env("CARGO_MANIFEST_DIR", &suite.package);
            for (name, filter, need, has_it) in PRIVILEGED {
                if name == suite.name && !tools::passes(shell, has_it) {
                    eprintln!("not run: the tests of {name} that need {need}");
                    program.args(["--skip", filter]);
                }
            }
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
    steps.finish()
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
