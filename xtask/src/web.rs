//! Building the games' pages, and testing them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::tools::{HAS_CHROMIUM, install_missing, install_packages, passes};

const WASM: &str = "wasm32-unknown-unknown";

pub fn target_dir(shell: &Shell) -> PathBuf {
    shell.current_dir().join(shell.var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// A game that has a page.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Game {
    /// Run and glide among floating islands.
    Skyreach,
    /// The same, but players block each other.
    SolidSkyreach,
    /// Block, push, shove and carry each other.
    Hockey,
}

impl Game {
    /// The page's directory.
    pub fn page(self) -> &'static str {
        match self {
            Game::Skyreach => "web",
            Game::SolidSkyreach => "games/skyreach/solid/page",
            Game::Hockey => "games/hockey/web",
        }
    }

    /// Its package, and any flags for cargo.
    fn wasm_package(self) -> (&'static str, Option<&'static str>) {
        match self {
            Game::Skyreach => ("skyreach-wasm", None),
            Game::SolidSkyreach => ("skyreach-wasm", Some("--features=solid")),
            Game::Hockey => ("hockey-client", None),
        }
    }
}

/// Builds every page.
pub fn build(shell: &Shell) -> Result<()> {
    [Game::SolidSkyreach, Game::Skyreach, Game::Hockey]
        .into_iter()
        .try_for_each(|game| build_page(shell, game))
}

/// Fills a page's `node_modules`, and builds its `game.wasm`.
pub fn build_page(shell: &Shell, game: Game) -> Result<()> {
    let sources = if matches!(game, Game::SolidSkyreach) { Game::Skyreach } else { game }.page();
    install_modules(shell, sources).context("it needs Node, for its modules")?;
    if sources != game.page() {
        let (page, sources) = (shell.create_dir(game.page())?, shell.current_dir().join(sources));
        let files = ["index.html", "style.css", "src", "node_modules"].map(|it| sources.join(it));
        cmd!(shell, "ln --symbolic --relative --force {files...} {page}").run()?;
    }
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
fn compile(shell: &Shell, (package, flags): (&str, Option<&str>)) -> Result<PathBuf> {
    if !passes(shell, &format!("test -d \"$(rustc --print target-libdir --target {WASM})\"")) {
        cmd!(shell, "rustup target add {WASM}").run()?;
    }
    cmd!(shell, "cargo build --release --package {package} {flags...} --target {WASM}").run()?;
    Ok(target_dir(shell).join(WASM).join(format!("release/{}.wasm", package.replace('-', "_"))))
}
