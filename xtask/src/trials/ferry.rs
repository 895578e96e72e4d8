//! The trial in which browsers ride the ferry, on the page that `cargo surefoot new` writes.

use std::path::Path;

use anyhow::Result;
use xshell::{Shell, cmd};

const TEMPLATE: &str = "sdk/cli/template";

/// Builds that page from the repository's own crates, which is much quicker than from packages.
pub fn build_page(shell: &Shell, page: &Path) -> Result<()> {
    let root = shell.current_dir();
    let fill = |text: String| {
        text.replace("{{name}}", "puck")
            .replace(r#"version = "{{version}}", "#, "")
            .replace(
                "{{packages}}/surefoot-{{version}}",
                &format!("{}/crates/surefoot", root.display()),
            )
            .replace(r#"members = ["bin"]"#, "")
            .replace("pub mod level;", "pub mod level;\npub mod page;")
    };
    for file in
        "manifest.toml src/level.rs src/lib.rs src/page.rs src/shot.rs web/index.html web/main.js"
            .split(' ')
    {
        let text = fill(shell.read_file(Path::new(TEMPLATE).join(file))?);
        shell.write_file(page.join(file.replace("manifest", "Cargo")), text)?;
    }
    shell.copy_file("Cargo.lock", page)?;
    let package = shell.create_dir(page.join("web/node_modules/surefoot-client"))?;
    cmd!(shell, "cp -r sdk/js/src {package}").quiet().run()?;
    cmd!(shell, "npm --prefix web install --no-audit --no-fund --silent").quiet().run()?;
    let _inside = shell.push_dir(page);
    let target = "wasm32-unknown-unknown";
    cmd!(shell, "rustup target add {target}").quiet().ignore_stderr().run()?;
    cmd!(
        shell,
        "cargo rustc --quiet --release --crate-type=cdylib --target={target} --target-dir=target"
    )
    .quiet()
    .run()?;
    Ok(shell.copy_file(format!("target/{target}/release/puck.wasm"), "web/game.wasm")?)
}

/// Says whether it passed, and what was measured. The screenshots are left beside the page.
pub fn ride(root: &Path, server: &Path, page: &Path) -> Result<(bool, String)> {
    let (shell, script) = (Shell::new()?, root.join("sdk/tests/ferry-trial.js"));
    let ride = cmd!(shell, "node --test-reporter=tap {script} {server} {page}/web {page}/..");
    let output = ride.ignore_status().output()?;
    let printed = String::from_utf8_lossy(&output.stdout);
    let measured = printed.lines().filter_map(|line| line.trim().strip_prefix("# at "));
    Ok(match output.status.success() {
        true => (true, Vec::from_iter(measured).join("; ")),
        false => (false, printed.into()),
    })
}
