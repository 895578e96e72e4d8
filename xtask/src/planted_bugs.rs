//! Shows that the simulator can fail: plants each known bug in a scratch copy, and hunts for it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

const PATCHES: &str = "testing/sim/planted-bugs";
/// Begins the line of a patch that gives the simulator the options which that bug needs.
const OPTIONS: &str = "Options: ";
const SCRATCH: &str = "target/planted-bugs";

#[derive(clap::Args)]
pub struct Args {
    /// Plant only the bugs whose names contain this.
    #[arg(default_value = "")]
    only: String,
    /// The seeds in which each bug must be found. All of them must pass without it.
    #[arg(long, default_value = "0..20000")]
    seeds: String,
}

pub fn run(shell: &Shell, args: &Args) -> Result<()> {
    let name = |patch: &Path| patch.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let mut patches = shell.read_dir(PATCHES)?;
    patches.retain(|patch| name(patch).contains(&args.only));
    ensure!(!patches.is_empty(), "no patch in {PATCHES} has `{}` in its name", args.only);
    let tree = copy_sources(shell)?;
    let mut missed = 0;
    for patch in &patches {
        let apply = || cmd!(shell, "git apply --unidiff-zero --directory {tree} {patch}").quiet();
        apply().run().with_context(|| format!("{} no longer applies", patch.display()))?;
        let text = shell.read_file(patch)?;
        let options = text.lines().find_map(|line| line.strip_prefix(OPTIONS)).unwrap_or_default();
        let catch = first_failure(shell, &tree, &args.seeds, options)?;
        apply().arg("--reverse").run()?;
        missed += usize::from(catch.is_none());
        println!("{}: {}", name(patch), catch.as_deref().unwrap_or("NOT FOUND"));
    }
    ensure!(missed == 0, "{missed} of {} bugs were not found", patches.len());
    Ok(())
}

fn copy_sources(shell: &Shell) -> Result<PathBuf> {
    let tree = Path::new(SCRATCH).join("tree");
    shell.remove_path(&tree)?;
    for file in cmd!(shell, "git ls-files --cached --others --exclude-standard").read()?.lines() {
        if shell.path_exists(file) {
            shell.write_file(tree.join(file), shell.read_binary_file(file)?)?;
        }
    }
    Ok(tree)
}

/// The simulator's verdict on the lowest seed that fails.
fn first_failure(shell: &Shell, tree: &Path, seeds: &str, options: &str) -> Result<Option<String>> {
    let manifest = tree.join("Cargo.toml");
    let build = cmd!(shell, "cargo build --quiet --release -p surefoot-sim --example simulate")
        .args(["--target-dir", SCRATCH, "--manifest-path"])
        .arg(manifest);
    build.env("RUSTFLAGS", "--allow warnings").quiet().run()?;
    let simulate = Path::new(SCRATCH).join("release/examples/simulate");
    let hunt = cmd!(shell, "{simulate} --seeds {seeds} --most-failures 1")
        .args(options.split_whitespace());
    let printed = hunt.ignore_status().read()?;
    Ok(printed.lines().find(|line| line.starts_with("seed ")).map(str::to_owned))
}
