//! Shows that the simulator can fail: plants the known bugs in a scratch copy, and hunts for each.

mod switches;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Cmd, Shell, cmd};

use self::switches::{SWITCH, Variant};

const PATCHES: &str = "testing/sim/planted-bugs";
const TREE: &str = "target/planted-bugs/tree";
const TARGET: &str = "target/planted-bugs";
/// A hunt ends once this many seeds have broken other promises than the bug's own.
const MOST_OTHER_FAILURES: usize = 50;
const QUIET_BUILD: [(&str, &str); 2] =
    [("CARGO_PROFILE_RELEASE_DEBUG", "false"), ("RUSTFLAGS", "--allow warnings")];

#[derive(clap::Args)]
pub struct Args {
    /// Hunt only the bugs whose names contain one of these.
    only: Vec<String>,
    /// How many seeds to try for each bug, from the one that its patch names.
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
}

struct Bug {
    name: String,
    patch: PathBuf,
    text: String,
}

impl Bug {
    /// One of the lines at the top of the patch.
    fn field(&self, name: &str) -> Option<&str> {
        self.text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }
}

pub fn run(shell: &Shell, args: &Args) -> Result<()> {
    let mut sources = read_sources(shell)?;
    let (mut variants, mut bugs) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for patch in shell.read_dir(PATCHES)? {
        let name = patch.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let bug = Bug { name, text: shell.read_file(&patch)?, patch };
        let planted = variants_of(shell, &bug).map(|files| {
            files.into_iter().for_each(|(file, it)| variants.entry(file).or_default().extend(it));
        });
        if args.only.is_empty() || args.only.iter().any(|it| bug.name.contains(it)) {
            bugs.push((bug, planted));
        }
    }
    ensure!(!bugs.is_empty(), "no patch in {PATCHES} has such a name");
    for (file, variants) in variants {
        let source = switches::insert(&shell.read_file(&file)?, &variants)?;
        sources.insert(file, Some(source.into_bytes()));
    }
    write_tree(shell, sources)?;
    cargo(shell, "build").args(["-p", "surefoot-sim", "--example", "simulate"]).run()?;

    let (count, mut missed) = (bugs.len(), 0);
    for (bug, planted) in bugs {
        // A bug that seeds seldom meet names one of the node's tests.
        let catch = planted.and_then(|()| match bug.field("Test") {
            Some(test) => run_test(shell, &bug, test),
            None => hunt(shell, &bug, args.seeds),
        });
        missed += usize::from(catch.is_err());
        println!("{}: {}", bug.name, catch.unwrap_or_else(|why| format!("MISSED: {why:#}")));
    }
    ensure!(missed == 0, "{missed} of {count} bugs were not found");
    Ok(())
}

/// The functions that the bug changes, in each of its files.
fn variants_of(shell: &Shell, bug: &Bug) -> Result<Vec<(String, Vec<Variant>)>> {
    let files = Vec::from_iter(bug.text.lines().filter_map(|line| line.strip_prefix("+++ b/")));
    let patched = Path::new(TARGET).join("patched");
    for file in &files {
        shell.write_file(patched.join(file), shell.read_file(file)?)?;
    }
    let patch = &bug.patch;
    let apply = cmd!(shell, "git apply --unidiff-zero --directory {patched} {patch}").quiet();
    apply.run().context("it no longer applies")?;
    let compare = |file: &str| {
        let (sound, buggy) = (shell.read_file(file)?, shell.read_file(patched.join(file))?);
        Ok((file.into(), switches::compare(&bug.name, &sound, &buggy)?))
    };
    files.into_iter().map(compare).collect()
}

/// A file that git knows of, and that has been deleted, has no bytes.
fn read_sources(shell: &Shell) -> Result<BTreeMap<String, Option<Vec<u8>>>> {
    let files = cmd!(shell, "git ls-files --cached --others --exclude-standard").read()?;
    Ok(files.lines().map(|file| (file.into(), shell.read_binary_file(file).ok())).collect())
}

/// Leaves a file that has not changed as it is, so that it is not built again.
fn write_tree(shell: &Shell, sources: BTreeMap<String, Option<Vec<u8>>>) -> Result<()> {
    for (file, bytes) in sources {
        let copy = Path::new(TREE).join(file);
        match bytes {
            Some(bytes) if shell.read_binary_file(&copy).is_ok_and(|old| old == bytes) => {}
            Some(bytes) => shell.write_file(copy, bytes)?,
            None => shell.remove_path(copy)?,
        }
    }
    Ok(())
}

fn cargo<'a>(shell: &'a Shell, verb: &str) -> Cmd<'a> {
    cmd!(shell, "cargo {verb} --quiet --release --target-dir {TARGET}")
        .args(["--manifest-path", &format!("{TREE}/Cargo.toml")])
        .envs(QUIET_BUILD)
        .quiet()
}

/// The simulator's verdict on a seed that breaks the bug's promise, and passes without the bug.
fn hunt(shell: &Shell, bug: &Bug, seeds: u64) -> Result<String> {
    let promise = bug.field("Breaks").context("it has no line `Breaks: PROMISE`")?;
    let first = bug.field("Seed").map_or(Ok(0), str::parse).context("its seed is no number")?;
    let (mut from, end, mut others) = (first, first + seeds, Vec::new());
    while from < end && others.len() < MOST_OTHER_FAILURES {
        // The named seed goes alone, since a bug can make the checker search for minutes in others.
        let until = if from == first { first + 1 } else { end };
        let Some((seed, verdict)) = first_failure(shell, bug, &bug.name, from, until)? else {
            from = until;
            continue;
        };
        if verdict.starts_with(&format!("seed {seed} broke {promise} at ")) {
            let innocent = first_failure(shell, bug, "", seed, seed + 1)?;
            ensure!(innocent.is_none(), "seed {seed} fails without the bug too");
            return Ok(verdict);
        }
        from = seed + 1;
        others.push(verdict);
    }
    anyhow::bail!("no seed broke {promise}. Other failures:\n  {}", others.join("\n  "))
}

/// The lowest seed in `from..end` that fails with the switch set so, and the verdict on it.
fn first_failure(
    shell: &Shell,
    bug: &Bug,
    switch: &str,
    from: u64,
    end: u64,
) -> Result<Option<(u64, String)>> {
    let hunt = cmd!(shell, "{TARGET}/release/examples/simulate --most-failures 1")
        .args(["--seeds", &format!("{from}..{end}")])
        .args(bug.field("Options").unwrap_or("").split_whitespace());
    let printed = hunt.env(SWITCH, switch).ignore_status().ignore_stderr().read()?;
    ensure!(printed.contains("seeds that failed"), "the simulator did not run to its end");
    let seed = |line: &str| line.strip_prefix("seed ")?.split(' ').next()?.parse().ok();
    Ok(printed.lines().find_map(|line| Some((seed(line)?, line.to_owned()))))
}

fn run_test(shell: &Shell, bug: &Bug, test: &str) -> Result<String> {
    let target = if test.contains("::tests::") { "--lib" } else { "--test=behaviour" };
    let printed = |switch: &str| {
        let run = cargo(shell, "test").args(["-p", "surefoot-node", target, "--", "--exact", test]);
        // The tests are short, so a quick build counts for more than a quick program.
        let run = run.env("CARGO_PROFILE_RELEASE_OPT_LEVEL", "1").env(SWITCH, switch);
        run.ignore_status().ignore_stderr().read()
    };
    ensure!(printed("")?.contains("1 passed"), "{test} is gone, or fails without the bug too");
    ensure!(printed(&bug.name)?.contains("1 failed"), "{test} did not fail");
    Ok(format!("{test} failed"))
}
