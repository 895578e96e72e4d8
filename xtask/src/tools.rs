//! What the tests need beyond Rust, and how to get it.

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

/// Debian packages, each with a shell test for whether the machine has what it provides.
const PACKAGES: [(&str, &str); 13] = [
    ("etcd-server", "command -v etcd"),
    ("postgresql", "command -v postgres || ls /usr/lib/postgresql/*/bin/postgres"),
    ("patroni", "command -v patroni"),
    // Patroni needs this library for etcd, but its package accepts that of any coordinator.
    ("python3-etcd", "/usr/bin/python3 -c 'import etcd'"),
    ("nftables", "command -v nft"),
    ("iproute2", "command -v ip"),
    ("util-linux", "command -v unshare && command -v setpriv && command -v fsfreeze"),
    ("e2fsprogs", "command -v mkfs.ext4"),
    ("g++", "command -v cc && command -v c++"),
    ("prometheus", "command -v prometheus && command -v promtool"),
    ("systemd", "command -v systemd-analyze"),
    ("valgrind", "command -v valgrind"),
    ("libfaketime", "find /usr/lib* -maxdepth 3 -name libfaketimeMT.so.1 | grep ."),
];

/// A later release may need a newer compiler than the one in rust-toolchain.toml.
const CARGO_DENY: &str = "0.22.3";

/// Installs whatever is missing.
pub fn install(shell: &Shell) -> Result<()> {
    install_missing(shell, &PACKAGES)?;
    install_components(shell)?;
    if !passes(shell, "cargo deny --version") {
        // It runs for a second; an optimised build of it takes minutes.
        cmd!(shell, "cargo install --quiet --locked --debug cargo-deny@{CARGO_DENY}").run()?;
    }
    Ok(())
}

pub fn install_missing(shell: &Shell, packages: &[(&str, &str)]) -> Result<()> {
    let missing: Vec<_> =
        packages.iter().filter(|(_, test)| !passes(shell, test)).map(|(name, _)| *name).collect();
    if missing.is_empty() { Ok(()) } else { install_packages(shell, &missing) }
}

pub fn install_components(shell: &Shell) -> Result<()> {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if !passes(shell, &format!("cargo {subcommand} --version")) {
            cmd!(shell, "rustup component add {component}").run()?;
        }
    }
    Ok(())
}

pub fn install_packages(shell: &Shell, packages: &[&str]) -> Result<()> {
    let names = packages.join(" ");
    ensure!(passes(shell, "command -v apt-get"), "install your system's equivalents of: {names}");
    let is_root = passes(shell, "test $(id -u) = 0");
    if !is_root {
        eprintln!("Installing needs root: apt-get install {names}");
        ensure!(passes(shell, "command -v sudo"), "run that as root, then try again");
    }
    let runner = if is_root { "env" } else { "sudo" };
    let apt = ["DEBIAN_FRONTEND=noninteractive", "apt-get", "--yes", "--quiet=2"];
    cmd!(shell, "{runner} {apt...} update").run()?;
    cmd!(shell, "{runner} {apt...} install --no-install-recommends {packages...}")
        .ignore_stdout()
        .run()?;
    Ok(())
}

pub fn passes(shell: &Shell, test: &str) -> bool {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {test}");
    cmd!(shell, "sh -c {script}").quiet().ignore_stdout().ignore_stderr().run().is_ok()
}
