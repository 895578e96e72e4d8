//! `cargo surefoot play`: builds a game that is laid out as `new` makes one, and starts it.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const DEFAULT_BOTS: &str = "20";
/// The game's `Cargo.toml` says what the profile `quick` is. If it does not, that is `release`.
const PROGRAMS: [&str; 3] = [
    "--manifest-path=bin/Cargo.toml",
    "--profile=quick",
    "--config=profile.quick.inherits='release'",
];

/// Builds the page and the programs side by side.
pub fn build() -> Result<()> {
    ensure!(
        Path::new("bin/Cargo.toml").exists() && Path::new("web/index.html").exists(),
        "run this in a directory that `cargo surefoot new` made"
    );
    eprintln!("Building the page and the server. The first time takes a few minutes.");
    let programs = Command::new("cargo").arg("build").args(PROGRAMS).spawn();
    let mut programs = programs.context("cannot run cargo")?;
    if let Err(error) = build_page() {
        programs.kill().and_then(|()| programs.wait())?;
        return Err(error);
    }
    ensure!(programs.wait()?.success(), "the server did not build");
    Ok(())
}

fn build_page() -> Result<()> {
    std::fs::copy(surefoot_web::build_wasm(".", &[])?, "web/game.wasm")?;
    let mut npm = Command::new("npm");
    // `install` would keep the client of an earlier SDK that has the same version and path.
    npm.args(["update", "surefoot-client", "--no-audit", "--no-fund", "--silent"]);
    npm.current_dir("web");
    ensure!(npm.status().context("cannot run npm")?.success(), "npm failed");
    Ok(())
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

pub fn patch(flags: &[String]) -> Result<()> {
    build()?;
    Err(server("patch").args(flags).exec().into())
}

/// One of the commands of the game's server.
fn server(name: &str) -> Command {
    let mut command = Command::new("cargo");
    command.args(["run", "--quiet"]).args(PROGRAMS).args(["--", name]);
    command
}
