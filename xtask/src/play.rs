//! `cargo xtask play`: from a fresh clone to a game in a browser.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::web::{self, Game};

/// So that the page shows a crowd.
const VIEWS: [(&str, &str); 2] =
    [("SUREFOOT_VIEW_NEAREST", "250"), ("SUREFOOT_VIEW_BUDGET", "11500")];

/// Ends by becoming `surefoot up`, so that Ctrl-C reaches it alone.
pub fn play(shell: &Shell, game: Game, up_flags: &[String]) -> Result<()> {
    let (package, server, bots) = match game {
        Game::Skyreach => ("skyreach-bin", "surefoot", "400"),
        Game::SolidSkyreach => ("solid-skyreach-bin", "solid-skyreach", "400"),
        Game::Hockey => ("hockey-bin", "hockey", "20"),
    };
    eprintln!("Building the server. The first time takes a few minutes.");
    cmd!(shell, "cargo build --release --package {package}").run()?;
    let program = web::target_dir(shell).join("release").join(server);
    let mut up = Command::new(&program);
    // `up` names itself in its hints, and the short path is the easier one to read.
    up.arg0(program.strip_prefix(shell.current_dir()).unwrap_or(&program));
    up.current_dir(shell.current_dir()).arg("up").args(up_flags);
    if !up_flags.iter().any(|flag| flag.starts_with("--bots")) {
        up.args(["--bots", bots]);
    }
    up.envs(VIEWS.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
    match web::build_page(shell, game) {
        Ok(()) => _ = up.args(["--page", game.page()]),
        Err(error) => {
            eprintln!("\nThe game's page cannot be built here: {error:#}.");
            eprintln!("The cluster, its bots and the dashboard work without it. Starting them.\n");
            // On a terminal, the live figures are about to replace this.
            std::thread::sleep(std::time::Duration::from_secs(6));
        }
    }
    Err(up.exec().into())
}
