//! `cargo surefoot play`: builds a game that is laid out as `new` makes one, and starts it.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const DEFAULT_BOTS: &str = "20";
const PROGRAMS: [&str; 3] = ["--release", "--manifest-path", "bin/Cargo.toml"];

/// Ends by becoming the server's `up`, so that Ctrl-C reaches it alone.
pub fn play(up_flags: &[String]) -> Result<()> {
    ensure!(
        Path::new("bin/Cargo.toml").exists() && Path::new("web/index.html").exists(),
        "run this in a directory that `cargo surefoot new` made"
    );
    eprintln!("Building the page and the server. The first time takes a few minutes.");
    let mut npm = Command::new("npm");
    run(npm.args(["install", "--no-audit", "--no-fund", "--silent"]).current_dir("web"))?;
    std::fs::copy(surefoot_web::build_wasm(".", &[])?, "web/game.wasm")?;
    run(Command::new("cargo").arg("build").args(PROGRAMS))?;

    let mut up = Command::new("cargo");
    up.args(["run", "--quiet"]).args(PROGRAMS).args(["--", "up", "--page", "web"]).args(up_flags);
    if !up_flags.iter().any(|flag| flag.starts_with("--bots")) {
        up.args(["--bots", DEFAULT_BOTS]);
    }
    Err(up.exec().into())
}

fn run(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let status = command.status().with_context(|| format!("cannot run {program}"))?;
    ensure!(status.success(), "{program} failed");
    Ok(())
}
