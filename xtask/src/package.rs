//! `cargo xtask package`: everything that a studio installs, as it would be published.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::web;

/// Fills `directory` with each crate's archive, the same unpacked, and the npm and Unity packages.
pub fn run(shell: &Shell, directory: &Path) -> Result<()> {
    let directory = shell.create_dir(directory)?.canonicalize()?;
    // Cargo would take the unpacked crates for stray members of our workspace.
    ensure!(!directory.starts_with(shell.current_dir()), "name a directory outside the repository");
    let (mut names, version) = published(shell)?;
    let target = web::target_dir(shell);
    let package = ["package", "--quiet", "--allow-dirty", "--no-verify", "--target-dir"];
    let chosen = names.iter().map(|name| format!("--package={name}"));
    cmd!(shell, "cargo {package...} {target} {chosen...}").quiet().run()?;
    // A lock file of its own could be made only once `surefoot` is in a registry.
    let bevy = ["--manifest-path=sdk/bevy/Cargo.toml", "--exclude-lockfile"];
    cmd!(shell, "cargo {package...} {target} {bevy...}").quiet().run()?;
    names.push("bevy_surefoot".into());

    for name in &names {
        let archive = target.join(format!("package/{name}-{version}.crate"));
        let unpacked = directory.join(format!("{name}-{version}"));
        shell.copy_file(&archive, &directory)?;
        shell.remove_path(&unpacked)?;
        // With the archive's fixed times, Cargo would not see that a file has changed.
        cmd!(shell, "tar --extract --touch --file {archive} --directory {directory}")
            .quiet()
            .run()?;
        let manifest = shell.read_file(unpacked.join("Cargo.toml"))?;
        shell.write_file(unpacked.join("Cargo.toml"), with_paths(manifest, &names, &version))?;
        shell.copy_file("Cargo.lock", &unpacked)?;
    }
    for file in ["Cargo.lock", "LICENSE-APACHE", "LICENSE-MIT"] {
        shell.copy_file(file, &directory)?;
    }
    web::install_node(shell)?;
    let pack = cmd!(shell, "npm pack --silent --pack-destination {directory} ./sdk/js ./sdk/unity");
    pack.quiet().ignore_stdout().run()?;

    let directory = directory.display();
    println!(
        "Packaged {} crates and 2 npm packages in {directory}. To start a game:\n",
        names.len()
    );
    println!("    cargo install --locked --path {directory}/cargo-surefoot-{version}");
    println!("    cargo surefoot new my-game");
    Ok(())
}

/// The names of the workspace's crates that may be published, and the version that they share.
fn published(shell: &Shell) -> Result<(Vec<String>, String)> {
    let metadata = cmd!(shell, "cargo metadata --no-deps --format-version=1").quiet().read()?;
    let metadata: Value = serde_json::from_str(&metadata)?;
    let packages = metadata["packages"].as_array().context("Cargo lists no packages")?;
    let names = packages.iter().filter(|it| it["publish"].is_null());
    let names = names.filter_map(|it| Some(it["name"].as_str()?.into())).collect();
    Ok((names, env!("CARGO_PKG_VERSION").into()))
}

/// Has an unpacked crate find the others beside it, since they are in no registry.
fn with_paths(manifest: String, names: &[String], version: &str) -> String {
    names.iter().fold(manifest, |manifest, name| {
        let heading = format!("dependencies.{name}]\n");
        manifest.replace(&heading, &format!("{heading}path = \"../{name}-{version}\"\n"))
    })
}
