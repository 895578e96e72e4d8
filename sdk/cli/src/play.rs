//! `cargo surefoot play`: builds a game that is laid out as `new` makes one, and starts it.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

const DEFAULT_BOTS: &str = "20";
/// The game's `Cargo.toml` says what the profile `quick` is. If it does not, that is `release`.
const PROGRAMS: [&str; 3] = [
    "--manifest-path=bin/Cargo.toml",
    "--profile=quick",
    "--config=profile.quick.inherits='release'",
];

pub fn build() -> Result<()> {
    give_to_the_page(&compile()?)
}

/// A running `up` serves it from then on.
fn give_to_the_page(wasm: &Path) -> Result<()> {
    std::fs::copy(wasm, "web/game.wasm").map(drop).context("cannot write web/game.wasm")
}

/// Builds the page and the programs side by side, and returns the page's wasm.
fn compile() -> Result<PathBuf> {
    ensure!(
        Path::new("bin/Cargo.toml").exists() && Path::new("web/index.html").exists(),
        "run this in a directory that `cargo surefoot new` made"
    );
    eprintln!("Building the page and the server. The first time takes a few minutes.");
    let programs = Command::new("cargo").arg("build").args(PROGRAMS).spawn();
    let mut programs = programs.context("cannot run cargo")?;
    let wasm = compile_page();
    if wasm.is_err() {
        programs.kill()?;
    }
    let (has_built, wasm) = (programs.wait()?.success(), wasm?);
    ensure!(has_built, "the server did not build");
    Ok(wasm)
}

fn compile_page() -> Result<PathBuf> {
    let wasm = surefoot_web::build_wasm(".", &[])?;
    let mut npm = Command::new("npm");
    // `install` would keep the client of an earlier SDK that has the same version and path.
    npm.args(["update", "surefoot-client", "--no-audit", "--no-fund", "--silent"]);
    npm.current_dir("web");
    ensure!(npm.status().context("cannot run npm")?.success(), "npm failed");
    Ok(wasm)
}

/// Ends by becoming the server's `up`, so that Ctrl-C reaches it alone.
pub fn play(up_flags: &[String]) -> Result<()> {
    build()?;
    let mut up = server("up");
    up.args(["--page", "web"]).args(up_flags);
    if !up_flags.iter().any(|flag| flag.starts_with("--bots")) {
        up.args(["--bots", DEFAULT_BOTS]);
    }
    let mut programs = std::fs::read_dir("bin/src/bin").into_iter().flatten().flatten();
    if programs.any(|it| it.file_name().to_string_lossy().ends_with("-backend.rs")) {
        up.arg("--backend");
    }
    Err(up.exec().into())
}

/// The page keeps the cluster's rules until the cluster has the new ones.
pub fn patch(flags: &[String]) -> Result<()> {
    let wasm = compile()?;
    let status = server("patch").args(flags).status().context("cannot run cargo")?;
    if !status.success() {
        std::process::exit(status.code().unwrap_or(1));
    }
    let changes_nothing = flags.iter().any(|it| ["--dry-run", "--help", "-h"].contains(&&**it));
    if changes_nothing { Ok(()) } else { give_to_the_page(&wasm) }
}

/// One of the commands of the game's server.
fn server(name: &str) -> Command {
    let mut command = Command::new("cargo");
    command.args(["run", "--quiet"]).args(PROGRAMS).args(["--", name]);
    command
}
