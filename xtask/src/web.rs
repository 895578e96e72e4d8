//! Building the games' pages, with whichever tools this machine can get, and testing them.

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

/// A game that has a page.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Game {
    /// Run and glide among floating islands.
    Skyreach,
    /// Block, push, shove and carry each other.
    Hockey,
}

impl Game {
    /// The page's directory.
    pub fn page(self) -> &'static str {
        match self {
            Game::Skyreach => "web",
            Game::Hockey => "games/hockey/web",
        }
    }

    fn wasm_package(self) -> &'static str {
        match self {
            Game::Skyreach => "skyreach-wasm",
            Game::Hockey => "hockey-client",
        }
    }
}

/// Builds every page.
pub fn build(shell: &Shell) -> Result<()> {
    [Game::Skyreach, Game::Hockey].into_iter().try_for_each(|game| build_page(shell, game))
}

/// Fills a page's `node_modules`, and builds its `game.wasm`.
pub fn build_page(shell: &Shell, game: Game) -> Result<()> {
    install_modules(shell, game.page()).context("it needs Node, for its modules")?;
    let wasm = compile(shell, game.wasm_package()).context("it needs Rust's wasm32 target")?;
    Ok(shell.copy_file(wasm, Path::new(game.page()).join("game.wasm"))?)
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

fn install_modules(shell: &Shell, page: &str) -> Result<()> {
    install_node(shell)?;
    if !passes(shell, &format!("npm --prefix {page} ls")) {
        cmd!(shell, "npm --prefix {page} ci --no-audit --no-fund").run()?;
    }
    Ok(())
}

/// Returns the file that it built.
fn compile(shell: &Shell, package: &str) -> Result<PathBuf> {
    let build = ["build", "--release", "--package", package, "--target", WASM];
    let has_target = format!("test -d \"$(rustc --print target-libdir --target {WASM})\"");
    let mut dir = target_dir(shell);
    if passes(shell, &has_target) || cmd!(shell, "rustup target add {WASM}").run().is_ok() {
        cmd!(shell, "cargo {build...}").run()?;
    } else {
        eprintln!("rustup cannot add {WASM}. Building it from Debian's source of Rust instead.");
        dir.push("debian");
        compile_with_debian(shell, &build, &dir)?;
    }
    Ok(dir.join(WASM).join(format!("release/{}.wasm", package.replace('-', "_"))))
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
