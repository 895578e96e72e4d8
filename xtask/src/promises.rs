//! Builds the programs, and runs the check in testing/promises on them.

use std::env;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::tools::{install_missing, passes};

/// Debian packages, each with a shell test for whether the machine has what it provides.
const PACKAGES: [(&str, &str); 11] = [
    ("python3", "command -v python3"),
    ("golang-go", "command -v go"),
    ("gcc", "command -v cc"),
    ("etcd-server", "command -v etcd"),
    ("etcd-client", "command -v etcdctl"),
    ("postgresql", "ls /usr/lib/postgresql/*/bin/postgres"),
    ("nftables", "command -v nft"),
    ("iproute2", "command -v ip && command -v tc"),
    ("util-linux", "command -v unshare && command -v setpriv && command -v fsfreeze"),
    ("e2fsprogs", "command -v mkfs.ext4"),
    ("procps", "command -v ps"),
];

#[derive(clap::Args)]
pub struct Args {
    /// Flags for testing/promises/check.py: --schedule NAME, --all or --forge; --seed N or
    /// --seeds A..B; --jobs N; --strict.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    flags: Vec<String>,
}

pub fn run(shell: &Shell, Args { flags }: &Args) -> Result<()> {
    install_missing(shell, &PACKAGES)?;
    // From 1.21 on, Go fetches the release that a module asks for.
    ensure!(
        passes(shell, "cd testing/promises/players && go list"),
        "this system's Go is too old: install 1.23 or later, from https://go.dev/dl"
    );
    cmd!(shell, "cargo build --quiet --release -p surefoot-host -p surefoot-c").quiet().run()?;

    let target =
        shell.current_dir().join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
    // Its own workspace takes the versions of this one.
    shell.copy_file("Cargo.lock", "testing/promises/small")?;
    let small = "--manifest-path=testing/promises/small/Cargo.toml";
    cmd!(shell, "cargo build --quiet --release {small} --target-dir {target}").quiet().run()?;
    let (programs, kept) = (target.join("release"), target.join("promises"));
    let runner = if passes(shell, "test $(id -u) = 0") { "env" } else { "sudo" };
    let path = format!("PATH={}:/usr/sbin:/sbin", env::var("PATH")?);
    // sudo would drop these.
    let sizes = ["SCALE", "LOAD"].map(|name| Some(format!("{name}={}", env::var(name).ok()?)));
    let sizes = sizes.into_iter().flatten();
    let check = cmd!(shell, "{runner} env {path} {sizes...} python3 testing/promises/check.py");
    let check = check.arg(programs).arg("--keep").arg(&kept).args(flags);
    let status = std::process::Command::from(check).status()?;
    if !status.success() {
        eprintln!("The logs and the record of each failed run are in {}", kept.display());
        std::process::exit(status.code().unwrap_or(2));
    }
    Ok(())
}
