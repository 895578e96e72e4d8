//! `cargo xtask test`: builds and lints everything at once, then runs the tests from one pool.
//!
//! Many tests hold real servers to limits of real time, so none of those starts while a compiler runs.
//! Tests on a simulated clock cannot mind, and take up the cores that the last builds leave idle.
//! `.config/nextest.toml` says how they share the cores.

use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Instant;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::steps::{Step, Steps, print_remarks};
use crate::{earlier, sdk, tools, web};

/// Every build of the workspace selects this, so that all have the same features and share their work.
const WORKSPACE: &str = "--workspace --features xtask/scripts";

/// A group of `.config/nextest.toml`.
const SIMULATED: &str = "group(simulated)";

/// What any test needs.
const FIRST_BUILDS: [(&str, &str); 2] = [
    ("workspace", "cargo build $WORKSPACE --all-targets"),
    ("cargo-nextest", tools::INSTALL_NEXTEST),
];
const DOC_TESTS: (&str, &str) = ("examples in the API docs", "cargo test $WORKSPACE --doc");

/// Steps that need only Rust and a C compiler, the longest first. Cargo locks a target directory,
/// so those that would wait for each other have their own in `$SDK`.
const BUILDS: [(&str, &str); 5] = [
    ("earlier releases", "$XTASK earlier-releases"),
    ("release server", "cargo build --release --package skyreach-bin --bin surefoot"),
    (
        "clippy and API docs",
        "export CARGO_TARGET_DIR=$SDK/lint
         cargo clippy $WORKSPACE --all-targets -- --deny warnings
         RUSTDOCFLAGS=--deny=warnings cargo doc --workspace --lib --no-deps --all-features",
    ),
    ("cargo-deny", tools::INSTALL_DENY),
    ("format", "cargo fmt --all --check"),
];

/// Steps that need the system's packages too.
const CHECKS: [(&str, &str); 3] = [
    ("instructions an input", "CARGO_TARGET_DIR=$SDK/cost $XTASK cost"),
    (
        "Python's lints and types",
        "python3 -m venv $SDK/python-lint
         PATH=$SDK/python-lint/bin:$PATH
         pip install --quiet ruff==0.17.9 mypy==2.5.0
         ruff check --no-cache --config .config/ruff.toml
         mypy --config-file .config/mypy.ini --cache-dir $SDK/python-lint/cache .",
    ),
    (
        "Go's lints",
        "case $(go env GOVERSION) in go1.?.* | go1.1?.* | go1.20.*)
             echo 'not run: go vet, which needs a Go that fetches newer ones: 1.21 or later'; exit
         esac
         for module in $(find testing -name go.mod); do go -C $(dirname $module) vet ./...; done",
    ),
];

/// Tests that fail for want of a privilege: nextest's filter, what they need, and a test for it.
const PRIVILEGED: [(&str, &str, &str); 7] = [
    (
        "binary_id(surefoot-host::tally) & test(/^upgrades::/)",
        "git's history",
        earlier::IS_IN_HISTORY,
    ),
    (
        "binary_id(xtask::promises)",
        "root and Go 1.23",
        "test $(id -u) = 0 && go -C testing/promises/players list",
    ),
    ("binary_id(xtask::reproductions)", "root", "test $(id -u) = 0"),
    (
        "package(surefoot-net) & (binary(xdp) | binary(drivers) | test(/^xdp::/))",
        "root",
        "test $(id -u) = 0",
    ),
    ("binary_id(skyreach-bin::lab) & test(/^(xdp|memif)::/)", "root", "test $(id -u) = 0"),
    (
        "binary_id(skyreach-bin::lab) & test(fleet::)",
        "namespaces",
        "unshare --map-root-user --net --mount true",
    ),
    (
        "binary_id(skyreach-bin::server) & test(name_has_a_new_address)",
        "namespaces",
        "unshare --map-root-user --mount true",
    ),
];

#[derive(clap::Args)]
pub struct Args {
    /// Runs only the tests that match this filter of nextest, such as 'binary(scripts)'.
    #[arg(long, short = 'E', default_value = "all()")]
    filter: String,
}

pub fn run(shell: &Shell, args: &Args) -> Result<ExitCode> {
    let started = Instant::now();
    tools::install_rust_parts(shell)?;
    let _studio = sdk::set_up_environment(shell)?;
    shell.set_var("WORKSPACE", WORKSPACE);
    let steps = Steps::new(shell)?;
    let filter = leave_out_privileged(shell, &args.filter);
    let simulated = Pool::new(shell, &steps, "simulated", &format!("({filter}) & {SIMULATED}"));
    let timed = Pool::new(shell, &steps, "timed", &format!("({filter}) - {SIMULATED}"));
    let simulated = build(shell, &steps, simulated)?;
    steps.run_together(vec![Step::new(shell, ("licences", tools::CHECK_LICENCES))]);
    // Otherwise a server's first `fsync` may wait while the builds' gigabytes are written out.
    cmd!(shell, "sync").quiet().run()?;
    let built = started.elapsed().as_secs();

    let outcomes = [simulated, timed.run()?];
    let (logs, mut tally) = (steps.logs.clone(), steps.finish());
    if outcomes.iter().any(|it| !it.is_content && it.failures == 0) {
        tally.failed.push("nextest");
    }
    let (tests, failures) =
        outcomes.iter().fold((0, 0), |sum, it| (sum.0 + it.tests, sum.1 + it.failures));
    if tests == 0 {
        tally.failed.push("finding a test that matches the filter");
    }
    let (all, logs) = (started.elapsed().as_secs(), logs.display());
    println!(
        "\nBuilding and simulating took {built} s, and the other tests {} s. All output is in {logs}.",
        all - built
    );
    tally.failed.iter().for_each(|name| println!("This step failed: {name}"));
    let failed = failures + tally.failed.len() as u64;
    println!("{} passed, {failed} failed", tally.tests_passed + tests - failures);
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The system's packages are installed meanwhile, in the foreground, where `sudo` can ask.
fn build(shell: &Shell, steps: &Steps, simulated: Pool) -> Result<Outcome> {
    let prepare = |lists: &[&[(&'static str, &str)]]| {
        Vec::from_iter(lists.concat().into_iter().map(|step| Step::new(shell, step)))
    };
    eprintln!("Building everything. The first time takes some minutes.");
    std::thread::scope(|scope| {
        let (first, doc_tests) = (prepare(&[&FIRST_BUILDS]), prepare(&[&[DOC_TESTS]]));
        let simulating = scope.spawn(|| {
            steps.run_together(first);
            scope.spawn(|| steps.run_together(doc_tests));
            simulated.run()
        });
        let early = prepare(&[&BUILDS, &sdk::BUILDS]);
        scope.spawn(|| steps.run_together(early));
        tools::install_system_parts(shell)?;
        let late = prepare(&[&sdk::BUILDS_WITH_PACKAGES, &CHECKS]);
        scope.spawn(|| steps.run_together(late));
        let _quiet = shell.push_env("CARGO_TERM_QUIET", "true");
        web::build(shell)?;
        simulating.join().expect("running nextest does not panic")
    })
}

fn leave_out_privileged(shell: &Shell, filter: &str) -> String {
    let mut filter = format!("({filter})");
    for (tests, need, has_it) in PRIVILEGED {
        if !tools::passes(shell, has_it) {
            eprintln!("not run: the tests that need {need}: {tests}");
            filter += &format!(" - ({tests})");
        }
    }
    filter
}

/// One run of nextest.
struct Pool {
    nextest: Command,
    /// Where nextest writes its report, wherever Cargo's target directory is, and where that is kept.
    written: PathBuf,
    kept: PathBuf,
}

struct Outcome {
    is_content: bool,
    tests: u64,
    failures: u64,
}

impl Pool {
    fn new(shell: &Shell, steps: &Steps, name: &str, filter: &str) -> Pool {
        let nextest = cmd!(
            shell,
            "cargo nextest run --status-level slow --no-tests pass --filterset {filter}"
        );
        Pool {
            nextest: nextest.args(WORKSPACE.split(' ')).into(),
            written: shell.current_dir().join("target/nextest/default/junit.xml"),
            kept: steps.logs.join(format!("{name}.xml")),
        }
    }

    fn run(mut self) -> Result<Outcome> {
        let shell = Shell::new()?;
        shell.remove_path(&self.written)?;
        let is_content = self.nextest.status()?.success();
        let (tests, failures) = match shell.copy_file(&self.written, &self.kept) {
            Ok(()) => read_report(&shell.read_file(&self.kept)?)?,
            Err(_) => (0, 0),
        };
        Ok(Outcome { is_content, tests, failures })
    }
}

/// Shows the tests' remarks, and returns how many tests ran and how many of them failed.
fn read_report(junit: &str) -> Result<(u64, u64)> {
    let report = roxmltree::Document::parse(junit)?;
    let outputs = report.descendants().filter(|it| it.tag_name().name().starts_with("system-"));
    outputs.filter_map(|it| it.text()).for_each(print_remarks);
    let count = |name| -> Result<u64> {
        Ok(report.root_element().attribute(name).context("the report has no totals")?.parse()?)
    };
    Ok((count("tests")?, count("failures")? + count("errors")?))
}
