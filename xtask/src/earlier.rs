//! The programs of earlier releases, built from git's history, for `sdk/host/tests/tally/upgrades.rs`.

use std::path::Path;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{tools, web};

/// The releases from which the changelog has an upgrade.
const COMMITS: [&str; 2] = ["04a29ea8", "5205a21d"];
/// A shallow clone lacks them.
pub const IS_IN_HISTORY: &str =
    "git cat-file -e 04a29ea8^{commit} && git cat-file -e 5205a21d^{commit}";

/// Leaves each release's server, C library and C sources in `target/earlier/COMMIT`, unless they are there.
pub fn build(shell: &Shell) -> Result<()> {
    if !tools::passes(shell, IS_IN_HISTORY) {
        eprintln!("not run: the builds of earlier releases, which need git's whole history");
        return Ok(());
    }
    let all = web::target_dir(shell).join("earlier");
    for commit in COMMITS.into_iter().filter(|it| !all.join(it).exists()) {
        build_one(shell, commit, &all)?;
    }
    Ok(shell.remove_path(all.join("build"))?)
}

fn build_one(shell: &Shell, commit: &str, all: &Path) -> Result<()> {
    // Outside the repository, so that neither Cargo nor a linter takes it for a part of that.
    let scratch = shell.create_temp_dir()?;
    let (source, build, draft) = (scratch.path(), all.join("build"), all.join("unfinished"));
    cmd!(shell, "git archive --output={source}/source.tar {commit}").run()?;
    let _inside = shell.push_dir(source);
    cmd!(shell, "tar --extract --touch --file=source.tar").run()?;
    // Without the variable, rustup goes by that release's own `rust-toolchain.toml`.
    cmd!(shell, "cargo build --locked --package surefoot-host --package surefoot-c --lib --bin surefoot-host")
        .env_remove("RUSTUP_TOOLCHAIN")
        .envs([("CARGO_TARGET_DIR", build.as_os_str()), ("CARGO_INCREMENTAL", "0".as_ref())])
        .run()?;
    shell.remove_path(&draft)?;
    shell.create_dir(&draft)?;
    let programs = ["surefoot-host", "libsurefoot_c.so"].map(|it| build.join("debug").join(it));
    cmd!(shell, "cp -r {programs...} sdk/c/include sdk/examples {draft}").run()?;
    Ok(std::fs::rename(draft, all.join(commit))?)
}
