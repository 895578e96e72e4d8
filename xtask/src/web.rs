//! Building the page in `web/`, with whichever tools this machine can get, and testing it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::tools::{HAS_CHROMIUM, install_missing, install_packages, passes};

const WASM: &str = "wasm32-unknown-unknown";
/// Where Debian's `rust-web-src` puts the standard library.
const DEBIAN_SOURCE: &str = "/usr/lib/rustlib/src/rust/library";

pub fn target_dir(shell: &Shell) -> PathBuf {
    shell.current_dir().join(shell.var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// Fills `web/node_modules`, and builds `web/game.wasm`.
pub fn build(shell: &Shell) -> Result<()> {
    install_modules(shell).context("it needs Node, for three.js")?;
    let wasm = compile(shell).context("it needs Rust's wasm32 target")?;
    Ok(shell.copy_file(wasm, "web/game.wasm")?)
}

/// The same bytes as a native build, and play through a kill in Chromium.
pub fn test(shell: &Shell) -> Result<()> {
    install_missing(shell, &[("chromium", HAS_CHROMIUM)])?;
    build(shell)?;
    cmd!(shell, "cargo build --workspace --all-targets").run()?;
    Ok(cmd!(shell, "npm --prefix web test").run()?)
}

pub fn install_node(shell: &Shell) -> Result<()> {
    if passes(shell, "npm --version") {
        Ok(())
    } else {
        install_packages(shell, &["nodejs", "npm"])
    }
}

fn install_modules(shell: &Shell) -> Result<()> {
    install_node(shell)?;
    if !passes(shell, "npm --prefix web ls") {
        cmd!(shell, "npm --prefix web ci --no-audit --no-fund").run()?;
    }
    Ok(())
}

/// Returns the file that it built.
fn compile(shell: &Shell) -> Result<PathBuf> {
    let build = ["build", "--release", "--package", "skyreach-wasm", "--target", WASM];
    let has_target = format!("test -d \"$(rustc --print target-libdir --target {WASM})\"");
    let mut dir = target_dir(shell);
    if passes(shell, &has_target) || cmd!(shell, "rustup target add {WASM}").run().is_ok() {
        cmd!(shell, "cargo {build...}").run()?;
    } else {
        eprintln!("rustup cannot add {WASM}. Building it from Debian's source of Rust instead.");
        dir.push("debian");
        compile_with_debian(shell, &build, &dir)?;
    }
    Ok(dir.join(WASM).join("release/skyreach_wasm.wasm"))
}

/// Debian ships a recent compiler and the standard library's source, but no wasm build of it.
fn compile_with_debian(shell: &Shell, build: &[&str], dir: &Path) -> Result<()> {
    if !passes(shell, "dpkg -s rustc-web cargo-web rust-web-src") {
        install_packages(shell, &["rustc-web", "cargo-web", "rust-web-src"])?;
    }
    let libraries = PathBuf::from(cmd!(shell, "rustc --print target-libdir").read()?);
    cmd!(shell, "/usr/bin/cargo {build...} --target-dir {dir} -Zbuild-std=std,panic_abort")
        .env("RUSTC", "/usr/bin/rustc")
        .env("RUSTC_BOOTSTRAP", "1")
        .env("__CARGO_TESTS_ONLY_SRC_ROOT", DEBIAN_SOURCE)
        .env("CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER", libraries.join("../bin/rust-lld"))
        .run()?;
    Ok(())
}
