//! Shows that the simulator can fail: plants each known bug in a scratch copy, and hunts for it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

const PATCHES: &str = "testing/sim/planted-bugs";
/// Begins the line of a patch that names one of the node's tests, for a bug that seeds seldom meet.
const TEST: &str = "Test: ";
const SCRATCH: &str = "target/planted-bugs";
/// A hunt ends once this many seeds have broken other promises than the bug's own.
const MOST_OTHER_FAILURES: usize = 50;
/// Each bug needs a build, and few seeds. So a quick build counts for more than a quick program.
const QUICK_BUILD: [(&str, &str); 5] = [
    ("CARGO_PROFILE_RELEASE_INCREMENTAL", "true"),
    ("CARGO_PROFILE_RELEASE_LTO", "off"),
    ("CARGO_PROFILE_RELEASE_DEBUG", "false"),
    ("CARGO_PROFILE_RELEASE_OPT_LEVEL", "1"),
    ("RUSTFLAGS", "--allow warnings"),
];

#[derive(clap::Args)]
pub struct Args {
    /// Plant only the bugs whose names contain this.
    #[arg(default_value = "")]
    only: String,
    /// How many seeds to try for each bug, from the one that its patch names.
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
}

/// What the lines at the top of a patch say.
struct Header {
    /// `Breaks:` the promise that the simulator must name.
    promise: String,
    /// `Seed:` the one that last found the bug. The hunt starts there.
    seed: u64,
    /// `Options:` what the simulator needs to find this bug.
    options: Vec<String>,
}

impl Header {
    fn parse(patch: &str) -> Result<Header> {
        let field = |name| patch.lines().find_map(|line| line.strip_prefix(name));
        Ok(Header {
            promise: field("Breaks: ").context("it has no line `Breaks: PROMISE`")?.into(),
            seed: field("Seed: ").map_or(Ok(0), str::parse).context("its seed is no number")?,
            options: field("Options: ").unwrap_or("").split_whitespace().map(Into::into).collect(),
        })
    }
}

pub fn run(shell: &Shell, args: &Args) -> Result<()> {
    let name = |patch: &Path| patch.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let mut patches = shell.read_dir(PATCHES)?;
    patches.retain(|patch| name(patch).contains(&args.only));
    ensure!(!patches.is_empty(), "no patch in {PATCHES} has `{}` in its name", args.only);
    let tree = copy_sources(shell)?;
    let sound = Path::new(SCRATCH).join("without-a-bug");
    shell.copy_file(build(shell, &tree)?, &sound)?;
    let mut missed = 0;
    for patch in &patches {
        let catch = match shell.read_file(patch)?.lines().find_map(|it| it.strip_prefix(TEST)) {
            Some(test) => plant_and_test(shell, &tree, patch, test),
            None => plant_and_hunt(shell, &tree, patch, &sound, args.seeds),
        };
        missed += usize::from(catch.is_err());
        println!("{}: {}", name(patch), catch.unwrap_or_else(|why| format!("MISSED: {why:#}")));
    }
    ensure!(missed == 0, "{missed} of {} bugs were not found", patches.len());
    Ok(())
}

/// The simulator's verdict on a seed that breaks the bug's promise, and passes without the bug.
fn plant_and_hunt(
    shell: &Shell,
    tree: &Path,
    patch: &Path,
    sound: &Path,
    seeds: u64,
) -> Result<String> {
    let header = Header::parse(&shell.read_file(patch)?)?;
    let buggy = while_planted(shell, tree, patch, || build(shell, tree))?;
    let (end, mut others) = (header.seed + seeds, Vec::new());
    let mut from = header.seed;
    while from < end && others.len() < MOST_OTHER_FAILURES {
        let Some((seed, verdict)) = first_failure(shell, &buggy, from, end, &header)? else {
            break;
        };
        if verdict.starts_with(&format!("seed {seed} broke {} at ", header.promise)) {
            let innocent = first_failure(shell, sound, seed, seed + 1, &header)?;
            ensure!(innocent.is_none(), "seed {seed} fails without the bug too");
            return Ok(verdict);
        }
        from = seed + 1;
        others.push(verdict);
    }
    anyhow::bail!("no seed broke {}. Other failures:\n  {}", header.promise, others.join("\n  "))
}

/// The test has to pass without the bug, but that is for the test suite to show.
fn plant_and_test(shell: &Shell, tree: &Path, patch: &Path, test: &str) -> Result<String> {
    let target = if test.contains("::tests::") { "--lib" } else { "--test=behaviour" };
    let run = cmd!(shell, "cargo test --release -p surefoot-node {target}")
        .args(["--target-dir", SCRATCH, "--manifest-path"])
        .arg(tree.join("Cargo.toml"))
        .args(["--", "--exact", test])
        .envs(QUICK_BUILD);
    let printed =
        while_planted(shell, tree, patch, || Ok(run.ignore_status().ignore_stderr().read()?))?;
    ensure!(printed.contains("running 1 test"), "it does not compile, or {test} is gone");
    ensure!(printed.contains(&format!("test {test} ... FAILED")), "{test} did not fail");
    Ok(format!("{test} failed"))
}

fn while_planted<T>(
    shell: &Shell,
    tree: &Path,
    patch: &Path,
    act: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let apply = cmd!(shell, "git apply --unidiff-zero --directory {tree} {patch}").quiet();
    apply.run().context("it no longer applies")?;
    let outcome = act();
    // A patch without context, if reversed, would put a deleted line back wherever its number says.
    copy_sources(shell)?;
    outcome
}

/// Leaves a file that has not changed as it is, so that it is not built again.
fn copy_sources(shell: &Shell) -> Result<PathBuf> {
    let tree = Path::new(SCRATCH).join("tree");
    for file in cmd!(shell, "git ls-files --cached --others --exclude-standard").read()?.lines() {
        let copy = tree.join(file);
        match shell.read_binary_file(file) {
            Ok(bytes) if shell.read_binary_file(&copy).is_ok_and(|old| old == bytes) => {}
            Ok(bytes) => shell.write_file(copy, bytes)?,
            Err(_) => shell.remove_path(copy)?,
        }
    }
    Ok(tree)
}

fn build(shell: &Shell, tree: &Path) -> Result<PathBuf> {
    let build = cmd!(shell, "cargo build --quiet --release -p surefoot-sim --example simulate")
        .args(["--target-dir", SCRATCH, "--manifest-path"])
        .arg(tree.join("Cargo.toml"));
    build.envs(QUICK_BUILD).quiet().run()?;
    Ok(Path::new(SCRATCH).join("release/examples/simulate"))
}

/// The lowest seed in `from..end` that fails, and the verdict on it.
fn first_failure(
    shell: &Shell,
    simulate: &Path,
    from: u64,
    end: u64,
    header: &Header,
) -> Result<Option<(u64, String)>> {
    let (seeds, options) = (format!("{from}..{end}"), &header.options);
    let hunt = cmd!(shell, "{simulate} --seeds {seeds} --most-failures 1 {options...}");
    let printed = hunt.ignore_status().ignore_stderr().read()?;
    ensure!(printed.contains("seeds that failed"), "the simulator did not run to its end");
    let seed = |line: &str| line.strip_prefix("seed ")?.split(' ').next()?.parse().ok();
    Ok(printed.lines().find_map(|line| Some((seed(line)?, line.to_owned()))))
}
